"""Counts the wrong steps until a simulated pool excludes a faulty host (journal/canary.md).

Usage, from the repository's root: python -m benchmarks.faulty_hosts SEED_COUNT FAULT...
"""

import random
import sys

from burstmesh.testbed.simulator.runtime import ViolationError
from tests.support.faulty_hosts import PilotPool, flip_low_bit

HOST_COUNT, CORE_COUNT, MAX_STEP_COUNT = 4, 8, 60
COMMIT_S = 1.0
"""The time between a pool's last sum and the leader's proposal."""
CANARY_SHARDS = 1 / 28
FAULTS = {
    "permanent": (1.0, 1.0),
    "one-core": (1 / CORE_COUNT, None),
    "intermittent": (0.1, 0.1 * CANARY_SHARDS),
    "stuck-memory": (1 / CORE_COUNT, 1 / CORE_COUNT / 12),
    "data-dependent": (1.0, 0.0),
}
"""The probabilities that an attempt and a canary of the faulty host are wrong."""


def inject_fault(compute, fault, generator):
    attempt_probability, canary_probability = FAULTS[fault]
    start_job = compute.start_job

    def start_faulty_job(*arguments):
        compute.corrupt_values = flip_low_bit if generator.random() < attempt_probability else None
        start_job(*arguments)

    def is_canary_wrong(index):
        if canary_probability is None:
            return index % CORE_COUNT == 0
        return generator.random() < canary_probability

    compute.start_job, compute.is_canary_wrong = start_faulty_job, is_canary_wrong


def measure_fault(fault, seed):
    """Return the steps until the exclusion or None, and the number of wrong ones."""
    generator = random.Random(seed)
    shard_count, worker_counts = HOST_COUNT * CORE_COUNT - 2, [CORE_COUNT] * HOST_COUNT
    simulated = PilotPool(shard_count, worker_counts, seed=seed, audit_fraction=0.01)
    for _ in range(generator.randint(1, 14)):
        simulated.run_step()
    for worker in simulated.list_workers(generator.choice(simulated.machines)):
        inject_fault(worker.compute, fault, generator)
    wrong_count = 0
    for step_count in range(1, MAX_STEP_COUNT + 1):
        is_wrong = False
        try:
            simulated.run_step()
        except ViolationError:
            is_wrong = True
        simulated.advance_time(COMMIT_S)
        if simulated.get_excluded_hosts():
            return step_count, wrong_count
        wrong_count += is_wrong
    return None, wrong_count


if __name__ == "__main__":
    for name in sys.argv[2:]:
        print(name, [measure_fault(name, seed) for seed in range(int(sys.argv[1]))], flush=True)
