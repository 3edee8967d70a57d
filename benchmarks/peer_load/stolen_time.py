"""Takes a share of one core from all other threads, in slices like those of a hypervisor.

python -m benchmarks.peer_load.stolen_time CORE SHARE
"""

import os
import random
import sys
import time

MEAN_SLICE_S = 0.003


def steal_time(core, share):
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    generator, started_at = random.Random(core), time.monotonic() - time.thread_time() / share
    while True:
        stop_s = time.thread_time() + generator.expovariate(1 / MEAN_SLICE_S)
        while time.thread_time() < stop_s:
            pass
        time.sleep(max(0.0, started_at + stop_s / share - time.monotonic()))


if __name__ == "__main__":
    steal_time(int(sys.argv[1]), float(sys.argv[2]))
