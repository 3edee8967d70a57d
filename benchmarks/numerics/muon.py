"""Times a peer's step with Muon and the delay. BURSTMESH_MAX_ISA selects the kernels.

    python -m benchmarks.numerics.muon [--precision int8] [--gather-s 0 5] [--clipped]

The chunks arrive evenly during `--gather-s`. `latency_s` is from the last one to the record.
`weights_s` is until the first and the last chunk of the next weights.
`max_lag_ms` is the event thread's longest delay.
"""

import argparse
import asyncio
import json
import resource
import time

import numpy as np
from msgspec.structs import replace

from burstmesh.kernels.selected import ISA
from burstmesh.mesh.replication import verified_state
from burstmesh.mesh.replication.evaluation import Evaluator
from burstmesh.model.architecture import build_layout
from burstmesh.net.runtime import run_process
from burstmesh.training.codec import pack
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState
from tests.support.numerics import create_run

MODELS = {
    "gpt2-355m": {"width": 1024, "heads": 16, "kv_heads": 16, "ffn_width": 4096},
    "llama-350m": {"family": "llama", "width": 1024, "heads": 16, "kv_heads": 4, "ffn_width": 3072},
    "llama-1.3b": {"family": "llama", "width": 2048, "heads": 16, "kv_heads": 4, "ffn_width": 6400},
}
TICK_S = 0.01


async def record_lags(lags_s):
    while True:
        start_time = time.perf_counter()
        await asyncio.sleep(TICK_S)
        lags_s.append(time.perf_counter() - start_time - TICK_S)


async def time_step(verified, packed_chunks, gather_s):
    layout, digests = verified.state.layout, tuple(packed_chunks)
    evaluator = Evaluator(verified, packed_chunks)
    lag_task = asyncio.create_task(record_lags(lags_s := [0.0]))
    start_time, start_cpu_s = time.perf_counter(), time.process_time()
    for use in layout.gradient_chunks[1:]:
        arrival_time = start_time + gather_s * use.index / len(digests)
        await asyncio.sleep(max(0, arrival_time - time.perf_counter()))
        if use.index == (indices := layout.chunk_gradient_indices[use.chunk.index])[-1]:
            evaluator.measure_chunk(use.chunk, tuple(digests[index] for index in indices))
    previewed, applied = (asyncio.get_running_loop().create_future() for _ in range(2))
    start_time, weight_times = time.perf_counter(), []
    evaluator.evaluate_gradient(
        digests, lambda *_: weight_times.append(time.perf_counter()), previewed.set_result
    )
    verified.apply_transition(await previewed, lambda: applied.set_result(None))
    latency_s = time.perf_counter() - start_time
    await applied
    lag_task.cancel()
    return {
        "latency_s": round(latency_s, 2),
        "weights_s": [round(weight_times[index] - start_time, 2) for index in (0, -1)],
        "apply_s": round(time.perf_counter() - start_time - latency_s, 2),
        "cpu_s": round(time.process_time() - start_cpu_s, 2),
        "max_lag_ms": round(1000 * max(lags_s)),
    }


async def measure_steps(runtime, options):
    clip_norm = 1e-9 if options.clipped else 1e9
    settings = {"clip_norm": clip_norm, "muon_precision": options.precision}
    run = create_run(sequences=2048, name="muon", gradient_delay=1, **settings)
    shape = {"layers": options.layers, "vocab_size": 50257, **MODELS[options.model]}
    run = replace(run, model=replace(run.model, **shape))
    layout, generator = build_layout(run.model), np.random.default_rng(0)
    state = TrainingState(run, layout, np.full(layout.size, 0.02, np.float32))
    state.first_moment[:] = state.second_moment[:] = 0  # Maps the pages.
    verified = verified_state.VerifiedState(runtime, state, print)
    gradient = [pack(generator.integers(-30, 30, use.size)) for use in layout.gradient_chunks]
    packed_chunks = {hash_bytes(packed): packed for packed in gradient}
    for gather_s in options.gather_s * options.repeats:
        figures = await time_step(verified, packed_chunks, gather_s)
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(json.dumps({"isa": ISA, "gather_s": gather_s, **figures, "peak_mib": peak_mib}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODELS, default="gpt2-355m")
    parser.add_argument("--precision", choices=["bf16", "int8"], default="bf16")
    parser.add_argument("--clipped", action="store_true")
    parser.add_argument("--threads", type=int, default=verified_state.DIRECTION_QUEUE_COUNT)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--gather-s", type=float, nargs="+", default=[0, 5])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    verified_state.DIRECTION_QUEUE_COUNT = options.threads
    run_process(lambda runtime: measure_steps(runtime, options))
