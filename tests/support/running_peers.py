"""Waits for the peers of a running mesh, kills them and adds to them."""

import contextlib
import signal

from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.monitoring.status import fetch_status
from burstmesh.storage.reader import read_steps
from tests.support.meshes import wait_until
from tests.support.runs import run_cli


def get_status(peer):
    with contextlib.suppress(InputError):
        return fetch_status(peer.directory)


def wait_for_status(peer, predicate):
    wait_until(lambda: (status := get_status(peer)) and predicate(status))


def wait_for_progress(*peers):
    step = max(len(read_steps(peer.directory)) for peer in peers) + 3
    for peer in peers:
        wait_for_status(peer, lambda status: status.step >= step and status.is_current)


def kill_peer(peer):
    peer.send_signal(signal.SIGKILL)
    assert peer.wait_for_exit() == -signal.SIGKILL


def start_joiner(mesh, peer_argument):
    """Start a lab that has made its own key, as the documentation describes."""
    directory, first = mesh.directory.parent / "joiner", mesh.peers[0].directory
    name = peer_argument.partition("=")[0]
    run_cli("keygen", name, "--dir", directory)
    options = ["--founders", first / "founders.toml", "--members", first / "members.toml"]
    run_cli("init", first / "run.toml", "--dir", directory, "--peer", peer_argument, *options)
    joiner = LocalPeer(directory / name, [], ["--workers", "1"])
    mesh.peers.append(joiner)
    joiner.start()
    return joiner
