"""Peer directories that commit 123f9b9 wrote, most of which no later version can write.

| Directory | Members | Last step | History |
|---|---|---|---|
| grown | a, b, c | 8 | a founded it alone and amended step 4; steps 5 and 7 added b and c |
| backup | a | 2 | A copy of grown/a |
| fork | a, b, c | 9 | A fork of grown after step 8, which amended step 9 |
| shrunk | a | 8 | Step 4 removed b |
| pending-addition | a | 2 | a has approved the addition of b |
| pending-removal | a, b | 3 | Both have approved the removal of b |
| discarded | a | 2 | Steps 3 to 8 were discarded; no approval has their amendment of step 5 |

Never regenerate the archive.
"""

import tarfile
from pathlib import Path

from burstmesh.config.members import load_members
from burstmesh.local.mesh import LocalMesh, LocalPeer
from tests.support.stored_runs import write_vote_digest

ARCHIVE_PATH = Path(__file__).parents[1] / "peer/member-histories.tar.xz"
STORED_ROOT = "/tmp/member-histories"
STORED_PORTS = (9701, 9702, 9703)


def reserve_address() -> str:
    """The fixture `keep_ports_reserved` holds the port until the test ends."""
    return f"127.0.0.1:{LocalMesh._reserve_port(None)}"


def extract_histories(
    directory: Path, archive_path: Path = ARCHIVE_PATH
) -> dict[str, list[LocalPeer]]:
    """Return the peers of each history, with free ports."""
    with tarfile.open(archive_path) as archive:
        archive.extraction_filter = lambda member, path: member
        archive.extractall(directory)
    replacements = {f"127.0.0.1:{port}": reserve_address() for port in STORED_PORTS}
    replacements[STORED_ROOT] = str(directory)
    histories = {}
    for peer_directory in sorted(directory.glob("*/?")):
        for name in ("run.toml", "peer.toml", "members.toml"):
            text = (peer_directory / name).read_text()
            for old, new in replacements.items():
                text = text.replace(old, new)
            (peer_directory / name).write_text(text)
        # Equal files would make parallel tests share one member's files in /dev/shm.
        with open(peer_directory / "founders.toml", "a") as file:
            file.write(f"# {directory}\n")
        if len(load_members(peer_directory / "members.toml")) == 1:
            write_vote_digest(peer_directory)
        peer = LocalPeer(peer_directory, [], ["--workers", str(int(peer_directory.name == "a"))])
        histories.setdefault(peer_directory.parent.name, []).append(peer)
    return histories
