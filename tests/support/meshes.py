"""Meshes of real processes under a fault schedule, checked against the reference run."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from burstmesh.local.mesh import LocalPeer
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.history import History, find_violations, load_history
from burstmesh.testbed.worker_faults import STANDARD_FAULTS
from tests.support.runs import CLI_COMMAND, run_cli

STANDARD_TABLE = {
    key: value for key, value in msgspec.to_builtins(STANDARD_FAULTS).items() if value
}


def wait_until(predicate: Callable[[], object], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"the condition was false for {timeout_s} s"
        time.sleep(0.05)


@contextlib.contextmanager
def run_peers(
    peers: Sequence[LocalPeer], until_step: int, other_peers: Sequence[LocalPeer] = ()
) -> Iterator[None]:
    """Run `peers` and `other_peers` up to `until_step`, and enter once `peers` have that step."""
    commands = {peer: peer.command for peer in (*peers, *other_peers)}
    try:
        for peer, command in commands.items():
            peer.command = [*command, "--until-step", str(until_step)]
            peer.start()
        wait_until(lambda: all(not p.check_exit() and p.has_step(until_step) for p in peers))
        yield
    finally:
        for peer, command in commands.items():
            peer.command = command
            peer.send_signal(signal.SIGTERM)
        for peer in commands:
            peer.wait_for_exit()


def write_reference(run_path: Path, *options: object) -> Path:
    directory = run_path.parent / "reference"
    run_cli("reference", run_path, "--dir", directory, "--processes", 1, *options)
    return directory


def run_schedule(
    run_path: Path,
    directory: Path,
    schedule: dict[str, Any],
    *options: object,
    timeout_s: float = 600,
) -> History:
    """Run `local` under `schedule`. Assert that every fault happened and every promise held."""
    schedule_path = directory / "faults.toml"
    schedule_path.write_text(tomli_w.dumps(schedule))
    mesh = directory / "mesh"
    command = [*CLI_COMMAND, "local", run_path, "--dir", mesh, "--faults", schedule_path, *options]
    subprocess.run(list(map(str, command)), check=True, timeout=timeout_s)
    history = load_history(mesh)
    last_step = max(len(read_steps(path)) for path in mesh.glob("peer-*"))
    reference = write_reference(run_path, "--until-step", last_step)
    violations = find_violations(history, mesh, reference)
    assert not violations, violations
    assert len(history.faults) == len(schedule["faults"])
    assert [record.fault for record in history.faults if not record.has_happened] == []
    for peer_directory in mesh.glob("peer-*"):
        shutil.rmtree(get_vote_digest_path(peer_directory), ignore_errors=True)
    return history
