"""Peer directories as the releases with numerics version 2 wrote them."""

import re
import subprocess
from pathlib import Path

from burstmesh.peer.vote_digest import create_digest_directory, get_vote_digest_path
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.frames import read_frame
from burstmesh.storage.reader import read_steps
from burstmesh.storage.votes import SEQUENCE, VOTE_DIGEST_FILE_NAME, VOTE_FILE_NAMES
from tests.support.meshes import wait_until
from tests.support.runs import CLI_COMMAND, run_cli


def remove_version_3_keys(peer_directory: Path) -> None:
    for path in (peer_directory / "run.toml", peer_directory / "founders.toml"):
        path.write_text(re.sub(r"(numerics_version|pad_token_id) = \d+\n", "", path.read_text()))


def create_version_2_peer(run_path: Path, directory: Path) -> Path:
    """Return the directory of a single peer named "a", which has not started yet."""
    run_cli("init", run_path, "--dir", directory, "--peer", "a=127.0.0.1:1")
    remove_version_3_keys(directory / "a")
    (directory / "a/peer.toml").write_text('name = "a"\n')  # Without `listen`, any free port.
    return directory / "a"


def write_vote_digest(peer_directory: Path) -> None:
    """Give a copied fixture the digest that its peer has left on a machine that still runs."""
    path = create_digest_directory(get_vote_digest_path(peer_directory), peer_directory.resolve())
    data = DiskDirectory(peer_directory / "data")
    frames = filter(None, (read_frame(data, name) for name in VOTE_FILE_NAMES))
    latest = max(frames, key=lambda frame: SEQUENCE.unpack_from(frame.payload))
    (path / VOTE_DIGEST_FILE_NAME).write_bytes(2 * latest.digest)


def run_peer(directory: Path, last_step: int) -> str:
    """Run the peer until it has logged `last_step`, and return its output."""
    command = [*CLI_COMMAND, "peer", str(directory), "--workers", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as peer:
        try:
            wait_until(lambda: peer.poll() is not None or len(read_steps(directory)) == last_step)
        finally:
            peer.terminate()
        return peer.communicate()[1]
