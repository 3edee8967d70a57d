"""Calls a custom model's factory in other processes, as workers and later commands will."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec

from burstmesh.config.fingerprint import find_differing_keys
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory import get_factory_fields, has_legacy_stages

_HASH_SEEDS = (1, 2)


def check_factory_is_reproducible(run: RunConfig) -> None:
    """Refuse a factory whose fingerprint depends on the process. Workers would only exit."""
    if not run.model.factory or has_legacy_stages(run):
        return
    with ThreadPoolExecutor(len(_HASH_SEEDS)) as threads:
        results = list(threads.map(lambda seed: _probe_factory(run, seed), _HASH_SEEDS))
    for fields in results:
        if keys := find_differing_keys(get_factory_fields(run), fields):
            raise InputError(
                f"model.factory = {run.model.factory!r}: {', '.join(keys)} differs between "
                "processes; create the layers in a fixed order, and not by iterating over a set"
            )


def _probe_factory(run: RunConfig, hash_seed: int) -> dict[str, str]:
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
    return msgspec.json.decode(result.stdout, type=dict[str, str])


def _print_factory_fields() -> None:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # The factory may print.
        run = msgspec.json.decode(sys.stdin.buffer.read(), type=RunConfig)
        output.write(msgspec.json.encode(get_factory_fields(run)))


if __name__ == "__main__":
    _print_factory_fields()
