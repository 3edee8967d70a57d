"""`burstmesh peer`, with thread names that the kernel reports, and the load of a large pool."""

import contextlib
import threading
import time
from pathlib import Path

from burstmesh.cli.main import main

POOL_INTERVAL_S, POOL_CPU_S = 0.1, 0.02
"""The reports and reconciliations of 200 workers hold the GIL for a fifth of the time."""


def hold_gil_periodically():
    while True:
        stop_s = time.thread_time() + POOL_CPU_S
        while time.thread_time() < stop_s:
            sum(range(1000))
        time.sleep(POOL_INTERVAL_S - POOL_CPU_S)


def export_thread_names():
    run_thread = threading.Thread.run

    def run_named_thread(thread):
        Path("/proc/thread-self/comm").write_text(thread.name)
        run_thread(thread)

    threading.Thread.run = run_named_thread


def disable_audits():
    """No synthetic member repeats a shard, and a real repetition would find the sums wrong."""
    with contextlib.suppress(ImportError):
        from burstmesh.mesh.outliers import OutlierDetector

        OutlierDetector.find_outliers = lambda *_: {}
    with contextlib.suppress(ImportError):  # These are the audits of commit c352daf4.
        from burstmesh.pool.audits.auditor import Auditor, NormHistory

        NormHistory.has_reference = lambda *_: True
        NormHistory.awaits_reference = lambda *_: False
        for name in ("_choose_samples", "_choose_overdue_audits", "_update_outliers"):
            setattr(Auditor, name, lambda *_: None)


if __name__ == "__main__":
    export_thread_names()
    disable_audits()
    threading.Thread(target=hold_gil_periodically, name="pool_load", daemon=True).start()
    main()
