"""Counts the wrong steps until a simulated pool excludes a host (journal/audits-off-the-step.md).

Usage, from the repository's root: python -m benchmarks.faulty_hosts SEED_COUNT FAULT...
"""

import logging
import random
import sys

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
    faulty_machine = generator.choice(simulated.machines)
    for worker in simulated.list_workers(faulty_machine):
        inject_fault(worker.compute, fault, generator)
    faulty_name, wrong_count = faulty_machine.name, 0
    for step_count in range(1, MAX_STEP_COUNT + 1):
        wrong_count += simulated.run_unchecked_step(COMMIT_S)
        if excluded_names := simulated.get_excluded_hosts():
            assert excluded_names == [faulty_name]
            return step_count, wrong_count
    return None, wrong_count


if __name__ == "__main__":
    logging.disable(logging.ERROR)
    for name in sys.argv[2:]:
        results = [measure_fault(name, seed) for seed in range(int(sys.argv[1]))]
        mean_count = sum(wrong_count for _, wrong_count in results) / len(results)
        print(f"{name}: {mean_count:.2f} wrong steps a run; {results}", flush=True)
