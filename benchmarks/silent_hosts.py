"""The peer's longest reconciliation when half of a simulated pool's hosts fall silent.

python -m benchmarks.silent_hosts WORKER_COUNT WORKERS_PER_HOST
"""

import json
import sys
import time

from burstmesh.pool.reconciler import Reconciler
from tests.support.pool_simulation import SHARD_S, SimulatedPool


def measure_reconciliations(worker_count: int, workers_per_host: int) -> dict[str, float]:
    durations_s: list[float] = []
    reconcile = Reconciler._reconcile

    def time_reconciliation(reconciler: Reconciler) -> None:
        started_at = time.thread_time()
        reconcile(reconciler)
        durations_s.append(time.thread_time() - started_at)

    Reconciler._reconcile = time_reconciliation  # type: ignore[method-assign, assignment]
    profile = {"workers_per_machine": workers_per_host}
    simulated = SimulatedPool(worker_count * 3 // 4, workers=worker_count, profile=profile)
    simulated.start_step()
    simulated.advance_time(0.6 * SHARD_S)
    healthy_s, healthy_count = max(durations_s), len(durations_s)
    silent_machines = set(simulated.launcher.machines[::2])
    for worker in simulated.launcher.workers.values():
        if worker.machine in silent_machines:
            worker.process.pause()
    step_s = simulated.finish_step()
    return {
        "healthy_max_cpu_s": round(healthy_s, 2),
        "silent_max_cpu_s": round(max(durations_s[healthy_count:]), 2),
        "silent_total_cpu_s": round(sum(durations_s[healthy_count:]), 2),
        "step_s": round(step_s, 1),
    }


if __name__ == "__main__":
    print(json.dumps(measure_reconciliations(*map(int, sys.argv[1:]))))
