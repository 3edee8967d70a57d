"""Times fixed point, the codec and the optimizer on one core, in CPU nanoseconds a value.

    python -m benchmarks.numerics.speed [--precision full]

The state has 34M values, so the optimizer's passes read from memory, as a peer's do.
"""

import argparse
import json
import time

import numpy as np

from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.training import optimizer
from burstmesh.training.codec import add_packed, check_packed
from burstmesh.training.fixed_point import finish_chunk, quantize_gradient
from burstmesh.training.state import TrainingState
from tests.support.numerics import create_run

GRADIENT_RMS = 1e-4
SHARD_COUNT = 112


def measure_speeds(precision: str) -> dict[str, float]:
    run = create_run(sequences=SHARD_COUNT, precision=precision)
    layout = Layout([[TensorSpec("matrix", (66_560, 512))]])
    random = np.random.default_rng(0)
    state = TrainingState(run, layout, random.standard_normal(layout.size, np.float32))
    state.step = 100
    state.first_moment[:] = GRADIENT_RMS
    state.second_moment[:] = GRADIENT_RMS**2
    state.derive_exponents()
    gradient_chunk = layout.gradient_chunks[1]
    size = gradient_chunk.size
    # Row scales vary, so that widths vary between blocks as they do in training.
    gradient = random.laplace(size=(size // 512, 512)) * random.lognormal(0, 0.7, (size // 512, 1))
    gradient = (gradient * GRADIENT_RMS / np.sqrt(4 * SHARD_COUNT)).astype(np.float32).reshape(-1)
    exponents = state.get_exponents(layout.chunks[0])

    def quantize_shard(addend=b"", scale=1):
        values = gradient if scale == 1 else gradient * np.float32(scale)
        return quantize_gradient(run, 101, 0, gradient_chunk, values, exponents, addend)

    def copy_for_each_chunk(packed):
        return [bytes(bytearray(packed)) for _ in layout.chunks]

    terms = [copy_for_each_chunk(quantize_shard(scale=2)) for _ in range(8)]
    complete = copy_for_each_chunk(quantize_shard(scale=10))
    finished = copy_for_each_chunk(finish_chunk(run, 101, gradient_chunk, complete[0]))
    update = optimizer.plan_update(state, [0.25])
    functions = {
        "quantize_gradient": lambda c: quantize_shard(),
        "quantize_gradient with addend": lambda c: quantize_shard(terms[0][c.index]),
        "check_packed": lambda c: check_packed(complete[c.index], size),
        "add_packed of 2": lambda c: add_packed([term[c.index] for term in terms[:2]], size),
        "add_packed of 8": lambda c: add_packed([term[c.index] for term in terms], size),
        "finish_chunk": lambda c: finish_chunk(run, 101, gradient_chunk, complete[c.index]),
        "measure_chunk": lambda c: optimizer.measure_chunk(state, c, [finished[c.index]]),
        "preview_chunk": lambda c: optimizer.preview_chunk(state, update, c, [finished[c.index]]),
        "apply_chunk": lambda c: optimizer.apply_chunk(state, update, c, [finished[c.index]]),
        "hash_chunk": state.hash_chunk,
        "build_weights": state.build_weights,
        "reading the three arrays": lambda c: [a.view(np.int32).max() for a in state.get_arrays(c)],
    }
    speeds = {}
    for name, function in functions.items():
        durations = []
        for _ in range(5):
            start = time.process_time()
            for chunk in layout.chunks:
                function(chunk)
            durations.append((time.process_time() - start) * 1e9 / layout.size)
        speeds[name] = round(float(np.median(durations)), 3)
        print(f"{name:32}{speeds[name]:7.3f}  ({min(durations):.3f} to {max(durations):.3f})")
    return speeds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--precision", choices=["mixed", "full"], default="mixed")
    print(json.dumps(measure_speeds(parser.parse_args().precision)))
