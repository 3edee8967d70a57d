"""Calls a custom model's factory in other processes, as workers and later commands will."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from burstmesh.config.fingerprint import find_differing_keys
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory import get_factory_fields, has_legacy_stages

_HASH_SEEDS = (1, 2)
_LOGIT_TOLERANCE = 1e-4


class _FactoryDescription(msgspec.Struct):
    fields: dict[str, str]
    logits: list[float]
    """These depend on the CPU type, so they cannot be among the fingerprint's `fields`."""


def check_factory_is_reproducible(run: RunConfig) -> None:
    """Refuse a factory whose fingerprint or function depends on the process."""
    if not run.model.factory or has_legacy_stages(run):
        return
    with ThreadPoolExecutor(len(_HASH_SEEDS)) as threads:
        results = list(threads.map(lambda seed: _probe_factory(run, seed), _HASH_SEEDS))
    expected = _describe_factory(run)
    for result in results:
        if keys := find_differing_keys(expected.fields, result.fields):
            raise InputError(
                f"model.factory = {run.model.factory!r}: {keys[0]} differs between "
                "processes; create the layers in a fixed order, and not by iterating over a set"
            )
        if len(result.logits) != len(expected.logits) or (
            np.linalg.norm(np.subtract(result.logits, expected.logits))
            > _LOGIT_TOLERANCE * np.linalg.norm(expected.logits)
        ):
            raise InputError(
                f"model.factory = {run.model.factory!r}: the logits differ between processes; the "
                "model must not depend on the order of a set, on hash() or on an unseeded generator"
            )


def _describe_factory(run: RunConfig) -> _FactoryDescription:
    from burstmesh.model.pytorch.custom_weights import sample_initial_logits

    return _FactoryDescription(get_factory_fields(run), sample_initial_logits(run))


def _probe_factory(run: RunConfig, hash_seed: int) -> _FactoryDescription:
    variables = {"PYTHONHASHSEED": str(hash_seed), "PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run(
        [sys.executable, "-P", "-m", __name__],
        input=msgspec.json.encode(run),
        env=os.environ | variables,
        capture_output=True,
        check=False,
    )
    if result.returncode:
        reason = result.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise InputError(
            f"model.factory = {run.model.factory!r} failed in a new process "
            f"with status {result.returncode}: {reason}"
        )
    return msgspec.json.decode(result.stdout, type=_FactoryDescription)


def _print_factory_fields() -> None:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # The factory may print.
        run = msgspec.json.decode(sys.stdin.buffer.read(), type=RunConfig)
        output.write(msgspec.json.encode(_describe_factory(run)))


if __name__ == "__main__":
    _print_factory_fields()
