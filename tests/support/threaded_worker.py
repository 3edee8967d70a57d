"""A worker whose attempts alternate between one thread and the most that its plan allows.

Usage: python -P threaded_worker.py REPORT_DIRECTORY ...

It writes its `max_threads` and the number of its helper threads to a file in REPORT_DIRECTORY.
"""

import itertools
import os
import sys
from pathlib import Path

from burstmesh.kernels.selected import kernels
from burstmesh.worker.__main__ import main
from burstmesh.worker.compute_thread import ComputeThread


def install_thread_changes(report_path: Path) -> None:
    notify_job, indices = ComputeThread.notify_job, itertools.count()

    def notify_job_with_new_count(compute: ComputeThread) -> None:
        if compute._latest:
            max_threads = compute._executor.plan.max_threads
            compute._latest.job.thread_count = max_threads if next(indices) % 4 else 1
        notify_job(compute)
        if compute._thread_count > 1:
            helper_bytes = compute._executor.sizes.helper_bytes
            count = kernels.set_threads(compute._thread.ident, compute._thread_count, helper_bytes)
            report_path.with_suffix(".new").write_text(f"{compute._thread_count} {count:.0f}")
            report_path.with_suffix(".new").rename(report_path)

    ComputeThread.notify_job = notify_job_with_new_count


if __name__ == "__main__":
    install_thread_changes(Path(sys.argv[1], f"{os.getpid()}.txt"))
    del sys.argv[1:]
    main()
