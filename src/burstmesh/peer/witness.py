"""The location of a peer's vote witness, on a file system that a reboot clears."""

import logging
import os
from pathlib import Path

from burstmesh.storage.files import DiskDirectory
from burstmesh.training.record import hash_bytes

logger = logging.getLogger(__name__)


def get_witness_path(peer_directory: Path) -> Path:
    path_hash = hash_bytes(os.fsencode(peer_directory.resolve())).hex()[:32]
    return Path(f"/dev/shm/burstmesh-{os.getuid()}", path_hash)


def open_witness_directory(peer_directory: Path) -> DiskDirectory | None:
    """Return the directory, or None if no private one can be had; every start then recovers."""
    path = get_witness_path(peer_directory)
    try:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        if path.parent.lstat().st_uid != os.getuid():
            raise PermissionError(f"{path.parent} belongs to another user")
        path.mkdir(exist_ok=True)
        return DiskDirectory(path)
    except OSError as error:
        logger.warning("every restart of this peer needs recovery, since %s", error)
        return None
