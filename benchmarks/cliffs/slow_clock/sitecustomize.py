"""Makes a compute thread with a quota of 1/k cores report the CPU time of a whole, slow core.

With this directory in PYTHONPATH, a worker's other threads' CPU time is multiplied by
k = SLOW_CLOCK_FACTOR. That of its main thread is unchanged.
"""

import os
import threading
import time

if os.environ.get("BURSTMESH_WORKER_ID", "").startswith("pilot"):
    _factor = float(os.environ["SLOW_CLOCK_FACTOR"])
    _read_process_time = time.process_time
    _main_clock = time.pthread_getcpuclockid(threading.get_ident())

    def _read_scaled_time() -> float:
        main_s = time.clock_gettime(_main_clock)
        return main_s + _factor * max(0.0, _read_process_time() - main_s)

    time.process_time = _read_scaled_time
