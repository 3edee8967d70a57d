"""Calls a custom model's factory in other processes, as workers and later commands will."""

import os
import signal
import subprocess
import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from burstmesh.config.fingerprint import find_differing_keys
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory import get_factory_fields
from burstmesh.model.factory_import import has_declared_inputs, has_legacy_stages
from burstmesh.model.isolation import isolate_process
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats
from burstmesh.model.weights_sample import WeightsSample, are_samples_close, sample_weights
from burstmesh.parent_death import set_parent_death_signal

_HASH_SEEDS = (0, 1)
_LOGIT_TOLERANCE = 1e-4
_REQUIREMENT = (
    "the model must not depend on the order of a set, on hash(), on an unseeded generator, "
    "on uninitialized memory (torch.empty) or on a variable that model.environment omits"
)
_SEED_HINT = (
    ". To continue this run, set PYTHONHASHSEED=0, which defines its function; if a module was "
    "edited after this process had imported it, start a new process"
)

_checked_runs: set[RunConfig] = set()
"""The runs whose function in this process is known to be that of PYTHONHASHSEED=0."""


class _Request(msgspec.Struct):
    run: RunConfig
    is_first_start: bool = False
    """Whether `fields` and `logits` are needed. The logits take the memory of all parameters."""
    hashes_weights: bool = False
    """Whether `weights_hash` and `weights_sample` are needed too."""
    parent_pid: int = msgspec.field(default_factory=os.getpid)


class _FactoryDescription(msgspec.Struct):
    function_digest: str
    fields: dict[str, str]
    logits: list[float]
    """These depend on the CPU type, so they cannot be among the fingerprint's `fields`."""
    weights_hash: str = ""
    weights_sample: WeightsSample = []


def check_factory_is_reproducible(run: RunConfig) -> _FactoryDescription | None:
    """Refuse a factory whose fingerprint or function depends on the process.

    Return a new process's description, or None if `run` needs no comparison.
    """
    if not run.model.factory or has_legacy_stages(run):
        return None
    hashes_weights = run.numerics_version >= 6 and not run.model.init_from
    request = _Request(run, is_first_start=True, hashes_weights=hashes_weights)
    results = [_probe_factory(request, seed) for seed in _HASH_SEEDS]  # Each holds the whole model.
    # A call with storage can change a factory's own state, so the first one must give the weights.
    # Up to numerics version 5, runs began with the result of the call after this one.
    expected = _describe_factory(_Request(run, is_first_start=not hashes_weights))
    if hashes_weights:
        expected.fields, expected.logits = get_factory_fields(run), results[0].logits
    for result in results:
        if keys := find_differing_keys(expected.fields, result.fields):
            raise InputError(
                f"model.factory = {run.model.factory!r}: {keys[0]} differs between "
                "processes; create the layers in a fixed order, and not by iterating over a set"
            )
        if not _are_logits_close(expected.logits, result.logits):
            raise InputError(
                f"model.factory = {run.model.factory!r}: the logits differ between processes; "
                f"{_REQUIREMENT}"
            )
    for result in results:
        _compare_functions(run, expected, result, hint="")
    if results[0].weights_hash != results[1].weights_hash:
        raise InputError(
            f"model.factory = {run.model.factory!r}: the initial weights differ between "
            f"processes; {_REQUIREMENT}"
        )
    _checked_runs.add(run)
    return results[0]


def check_initial_weights(
    run: RunConfig, layout: Layout, weights: Floats, expected: _FactoryDescription | None
) -> None:
    """Compare this process's `weights` with the result of `check_factory_is_reproducible`."""
    if not (expected and expected.weights_sample):
        return
    if are_samples_close(expected.weights_sample, sample := sample_weights(layout, weights)):
        return
    from burstmesh.model.pytorch.custom_weights import describe_initial_weights

    # A call without storage advances a NumPy generator too, and this process has made more calls.
    # So if each call gives other weights, only their logits are comparable.
    _, next_sample, logits = describe_initial_weights(run)
    if are_samples_close(sample, next_sample) or not _are_logits_close(expected.logits, logits):
        raise InputError(
            f"model.factory = {run.model.factory!r}: the initial weights differ between "
            f"processes; {_REQUIREMENT}. If the factory changes a module-level tensor or "
            "generator, clone or create that in each call"
        )


def _are_logits_close(expected: list[float], actual: list[float]) -> bool:
    return len(actual) == len(expected) and not (
        np.linalg.norm(np.subtract(actual, expected)) > _LOGIT_TOLERANCE * np.linalg.norm(expected)
    )


def check_factory_function(run: RunConfig, probe_module: str = __name__) -> None:
    """Raise InputError unless this process builds the run's function: that of PYTHONHASHSEED=0.

    Call it before computing. `probe_module` is the main module of the process that has that seed.
    """
    if not run.model.factory or has_legacy_stages(run):
        return
    if run in _checked_runs:
        return
    # The other process ends before this one builds the model, so both fit in a worker's cap.
    expected = _probe_factory(_Request(run), 0, probe_module)
    _compare_functions(run, expected, _describe_factory(_Request(run)))
    _checked_runs.add(run)


def check_worker_environment(run: RunConfig, environment: Mapping[str, str]) -> None:
    """Refuse a factory that needs a variable of this process which `environment` lacks."""
    if not run.model.factory or has_legacy_stages(run) or has_declared_inputs(run):
        return
    with ThreadPoolExecutor(2) as threads:
        expected, actual = (
            threads.submit(_probe_factory, _Request(run), 0, environment=variables)
            for variables in (os.environ, environment)
        )
    if expected.exception():  # The check of the first start names the cause.
        return
    if (error := actual.exception()) or actual.result() != expected.result():
        # A model that differs between any two processes is also left to that check.
        if not error and _probe_factory(_Request(run), 0) != expected.result():
            return
        problem = error or f"model.factory = {run.model.factory!r} gives other results"
        raise InputError(
            f"{problem} without the environment variables that workers do not inherit; "
            "name those that the model reads in BURSTMESH_PASS_ENVIRONMENT"
        )


def _compare_functions(
    run: RunConfig, first: _FactoryDescription, second: _FactoryDescription, hint: str = _SEED_HINT
) -> None:
    if first.function_digest != second.function_digest:
        raise InputError(
            f"model.factory = {run.model.factory!r}: the stages' results differ between "
            f"processes; {_REQUIREMENT}{hint}"
        )


def _describe_factory(request: _Request) -> _FactoryDescription:
    from burstmesh.model.pytorch.custom_digest import hash_function
    from burstmesh.model.pytorch.custom_weights import (
        describe_initial_weights,
        sample_initial_logits,
    )

    run = request.run
    if not request.is_first_start:
        return _FactoryDescription(hash_function(run), {}, [])
    fields = get_factory_fields(run)
    if request.hashes_weights:
        weights_hash, sample, logits = describe_initial_weights(run)
    else:
        weights_hash, sample, logits = "", [], sample_initial_logits(run)
    return _FactoryDescription(hash_function(run), fields, logits, weights_hash, sample)


def _probe_factory(
    request: _Request,
    hash_seed: int,
    probe_module: str = __name__,
    environment: Mapping[str, str] = os.environ,
) -> _FactoryDescription:
    variables = {"PYTHONHASHSEED": str(hash_seed), "PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run(
        [sys.executable, "-P", "-m", probe_module],
        input=msgspec.json.encode(request),
        env={**environment, **variables},
        capture_output=True,
        check=False,
    )
    if result.returncode:
        reason = result.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        if result.returncode == 2 and reason.startswith("error: "):
            raise InputError(reason.removeprefix("error: "))
        raise InputError(
            f"model.factory = {request.run.model.factory!r} failed in a new process "
            f"with status {result.returncode}: {reason}"
        )
    return msgspec.json.decode(result.stdout, type=_FactoryDescription)


def print_description(is_parent_isolated: bool = False) -> None:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # The factory may print.
        request = msgspec.json.decode(sys.stdin.buffer.read(), type=_Request)
        set_parent_death_signal(signal.SIGKILL, request.parent_pid)
        isolate_process(request.run, refuses_hidden_variables=not is_parent_isolated)
        output.write(msgspec.json.encode(_describe_factory(request)))


if __name__ == "__main__":
    print_description()
