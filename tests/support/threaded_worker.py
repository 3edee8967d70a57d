"""A worker whose attempts alternate between one thread and the most that its plan allows.

Usage: python -P threaded_worker.py REPORT_DIRECTORY ...

It writes its `max_threads` and the number of its helper threads to a file in REPORT_DIRECTORY.
"""

import itertools
import os
import sys
import time
from pathlib import Path

from burstmesh.kernels.selected import kernels
from burstmesh.worker.__main__ import main
from burstmesh.worker.compute_thread import ComputeThread

MIN_THREADED_CPU_S = 0.02
"""Only a kernel starts helpers, so a spare that has computed next to nothing may have none."""


def install_thread_changes(report_path: Path) -> None:
    notify_job, indices = ComputeThread.notify_job, itertools.count()
    previous_cpu_s = threaded_cpu_s = 0.0

    def notify_job_with_new_count(compute: ComputeThread) -> None:
        nonlocal previous_cpu_s, threaded_cpu_s
        cpu_s = time.clock_gettime(time.pthread_getcpuclockid(compute._thread.ident))
        threaded_cpu_s += (cpu_s - previous_cpu_s) * (compute._thread_count > 1)
        previous_cpu_s = cpu_s
        if compute._latest:
            max_threads = compute._executor.plan.max_threads
            compute._latest.job.thread_count = max_threads if next(indices) % 4 else 1
        notify_job(compute)
        if compute._thread_count > 1:
            helper_bytes = compute._executor.sizes.helper_bytes
            count = kernels.set_threads(compute._thread.ident, compute._thread_count, helper_bytes)
            if not count and threaded_cpu_s < MIN_THREADED_CPU_S:
                return
            report_path.with_suffix(".new").write_text(f"{compute._thread_count} {count:.0f}")
            report_path.with_suffix(".new").rename(report_path)

    ComputeThread.notify_job = notify_job_with_new_count


if __name__ == "__main__":
    install_thread_changes(Path(sys.argv[1], f"{os.getpid()}.txt"))
    del sys.argv[1:]
    main()
