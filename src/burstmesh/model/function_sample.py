"""A sample of a custom model's function, which processes on different machines can compare."""

import functools
import math
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.model.factory_import import has_legacy_stages
from burstmesh.model.stage_sample import RESULTS_PER_STAGE, StageSample

FunctionSample = tuple[StageSample, ...]
"""For each stage: its output, and its gradients for each of `OUTPUT_GRADIENT_SCALES`."""

_MAX_HANDSHAKE_VALUES = 3000
"""These take at most 30 KiB of a handshake's 64 KiB."""


def get_function_sample(run: RunConfig) -> FunctionSample:
    """Return this process's sample, with tolerances. It is empty if `run` needs no comparison."""
    if not run.model.factory or has_legacy_stages(run):
        return ()
    return compute_sample_once(replace(run, amendments=()))


@functools.lru_cache(maxsize=16)
def compute_sample_once(run: RunConfig) -> FunctionSample:
    from burstmesh.model.pytorch.custom_sample import sample_stages

    return sample_stages(run, needs_tolerances=True)


def describe_function_change(
    run: RunConfig,
    expected: FunctionSample,
    actual: FunctionSample | None = None,
    is_worker: bool = False,
) -> str | None:
    """Name the first stage of `actual`, by default this process's, that differs from `expected`."""
    if not expected:
        return None
    if actual is None:
        from burstmesh.model.pytorch.custom_sample import sample_stages

        actual = sample_stages(run, needs_tolerances=False, uses_new_thread=is_worker)
    for index, (first, second) in enumerate(zip(expected, actual, strict=True)):
        stage_index, is_gradient = divmod(index, RESULTS_PER_STAGE)
        if is_gradient and not (first.values and second.values):
            continue  # Such as after a failed allocation. Training would report any other error.
        is_comparable = len(first.values) == len(second.values)
        if not is_comparable or math.dist(first.values, second.values) > first.tolerance:
            return (
                f"stage {stage_index} of model.factory = {run.model.factory!r} computes another "
                f"{'gradient' if is_gradient else 'function'} from the same source; "
                "compare the environment variables, files and thread-local state that it reads"
            )
    return None


def encode_handshake_sample(run: RunConfig) -> bytes:
    """Return what a member sends to others. It is empty if `run` needs no comparison."""
    values = [stage.values for stage in _get_handshake_sample(run)]
    return msgspec.msgpack.encode(values) if values else b""


def compare_handshake_sample(run: RunConfig, remote_sample: bytes) -> str | None:
    """Describe how another member's `encode_handshake_sample` differs from this one's."""
    if not (expected := _get_handshake_sample(run)):
        return None
    with suppress(msgspec.DecodeError):
        values = msgspec.msgpack.decode(remote_sample, type=list[tuple[float, ...]])
        if len(values) == len(expected):
            return describe_function_change(run, expected, tuple(map(StageSample, values)))
    return "the sample of model.factory is missing or malformed"


def _get_handshake_sample(run: RunConfig) -> FunctionSample:
    """A model with many stages gets fewer values for each."""
    stages = get_function_sample(run)[:_MAX_HANDSHAKE_VALUES]
    return tuple(
        replace(stage, values=stage.values[: _MAX_HANDSHAKE_VALUES // len(stages)])
        for stage in stages
    )
