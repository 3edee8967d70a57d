"""Times a peer's passes over the state of a 355M model, in wall seconds, for each thread count.

    python -m benchmarks.numerics.peer_passes [--queues 1 2 4] [--repeats 3]

"unverified" is one thread that checks no input, as `burstmesh reference` runs. All variants must
give the same checksum.
"""

import argparse
import asyncio
import json
import time

import numpy as np

from burstmesh.mesh.replication import verified_state
from burstmesh.mesh.replication.evaluation import Evaluator
from burstmesh.model.layout import BLOCK_SIZE, Layout, TensorSpec
from burstmesh.net.runtime import run_process
from burstmesh.storage.snapshots import SnapshotHeader
from burstmesh.training.codec import pack
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from tests.support.numerics import create_run

LAYOUT = Layout([[TensorSpec("matrix", (346_624, 1024))]])


def reset_state(state):
    state.weights[:], state.first_moment[:], state.second_moment[:] = 0.02, 1e-4, 1e-8
    state.step, state.clip_factor = 100, 1.0
    state.derive_exponents()


def create_gradient():
    """Return distinct finished chunks of about 8 bits a value."""
    generator = np.random.default_rng(0)
    return [pack(np.zeros(BLOCK_SIZE, np.int64))] + [
        pack(generator.integers(-100, 100, chunk.size)) for chunk in LAYOUT.chunks
    ]


def time_unverified(state, gradient):
    times = [time.perf_counter()]
    transition = Transition(state, gradient)
    times.append(time.perf_counter())
    for chunk in LAYOUT.chunks:
        transition.preview_chunk(chunk)
    times.append(time.perf_counter())
    transition.apply()
    return [*times, time.perf_counter()], transition


async def time_verified(runtime, state, gradient):
    verified = verified_state.VerifiedState(runtime, state, print)
    digests = tuple(map(hash_bytes, gradient))
    evaluator = Evaluator(verified, dict(zip(digests, gradient, strict=True)))
    applied, times = asyncio.get_running_loop().create_future(), [time.perf_counter()]

    def handle_weights(chunk, _):
        if chunk.index == 0:
            times.append(time.perf_counter())

    def apply_transition(transition):
        times.append(time.perf_counter())
        verified.apply_transition(transition, lambda: applied.set_result(transition))

    evaluator.evaluate_gradient(digests, handle_weights, apply_transition)
    transition = await applied
    return [*times, time.perf_counter()], transition


async def measure_passes(runtime, queue_counts, repeat_count):
    state = TrainingState(create_run(sequences=2048), LAYOUT, np.zeros(LAYOUT.size, np.float32))
    gradient, checksums = create_gradient(), set()
    for _ in range(repeat_count):
        for queue_count in ["unverified", *queue_counts]:
            reset_state(state)
            if queue_count == "unverified":
                times, transition = time_unverified(state, gradient)
            else:
                verified_state.QUEUE_COUNT = queue_count
                times, transition = await time_verified(runtime, state, gradient)
            header = SnapshotHeader.from_transition(transition)
            assert tuple(map(state.hash_chunk, LAYOUT.chunks)) == header.chunk_hashes
            checksums.add(header.checksum)
            assert len(checksums) == 1
            names, durations_s = ("measure_s", "preview_s", "apply_s"), np.diff(times).round(2)
            print(json.dumps({"queues": queue_count, **dict(zip(names, durations_s, strict=True))}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queues", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    run_process(lambda runtime: measure_passes(runtime, options.queues, options.repeats))
