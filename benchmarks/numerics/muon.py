"""Times a peer's step with Muon at 355M parameters. BURSTMESH_MAX_ISA selects the kernels.

    python -m benchmarks.numerics.muon [--layers 24] [--gather-s 0 5] [--repeats 3]

The chunks arrive evenly during `--gather-s`. `latency_s` is from the last one to the record.
"""

import argparse
import asyncio
import json
import resource
import time

import numpy as np
from msgspec.structs import replace

from burstmesh.kernels.selected import ISA
from burstmesh.mesh.replication.evaluation import Evaluator
from burstmesh.mesh.replication.verified_state import VerifiedState
from burstmesh.model.architecture import build_layout
from burstmesh.net.runtime import run_process
from burstmesh.training.codec import pack
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState
from tests.support.numerics import create_run

SHAPE = {"width": 1024, "heads": 16, "kv_heads": 16, "ffn_width": 4096, "vocab_size": 50257}


async def time_step(verified, packed_chunks, gather_s):
    layout, digests = verified.state.layout, tuple(packed_chunks)
    evaluator = Evaluator(verified, packed_chunks)
    start_time, start_cpu_s = time.perf_counter(), time.process_time()
    for use in layout.gradient_chunks[1:]:
        arrival_time = start_time + gather_s * use.index / len(digests)
        await asyncio.sleep(max(0, arrival_time - time.perf_counter()))
        if use.index == (indices := layout.chunk_gradient_indices[use.chunk.index])[-1]:
            evaluator.measure_chunk(use.chunk, tuple(digests[index] for index in indices))
    previewed, applied = (asyncio.get_running_loop().create_future() for _ in range(2))
    start_time = time.perf_counter()
    evaluator.evaluate_gradient(digests, lambda *_: None, previewed.set_result)
    verified.apply_transition(await previewed, lambda: applied.set_result(None))
    latency_s = time.perf_counter() - start_time
    await applied
    return {"latency_s": round(latency_s, 2), "cpu_s": round(time.process_time() - start_cpu_s, 2)}


async def measure_steps(runtime, options):
    run = create_run(sequences=2048, name=options.optimizer)
    run = replace(run, model=replace(run.model, layers=options.layers, **SHAPE))
    layout, generator = build_layout(run.model), np.random.default_rng(0)
    state = TrainingState(run, layout, np.full(layout.size, 0.02, np.float32))
    state.first_moment[:] = state.second_moment[:] = 0  # Maps the pages.
    verified = VerifiedState(runtime, state, print)
    gradient = [pack(generator.integers(-30, 30, use.size)) for use in layout.gradient_chunks]
    packed_chunks = {hash_bytes(packed): packed for packed in gradient}
    for gather_s in options.gather_s * options.repeats:
        figures = await time_step(verified, packed_chunks, gather_s)
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(json.dumps({"isa": ISA, "gather_s": gather_s, **figures, "peak_mib": peak_mib}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--optimizer", choices=["muon", "adamw"], default="muon")
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--gather-s", type=float, nargs="+", default=[0, 5])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    run_process(lambda runtime: measure_steps(runtime, options))
