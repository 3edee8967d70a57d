"""Where a peer keeps the files that a reboot must delete, and that no backup includes."""

import contextlib
import os
from pathlib import Path

from burstmesh.training.record import hash_bytes


def get_user_directory(user_id: int | None = None) -> Path:
    return Path(f"/dev/shm/burstmesh-{os.geteuid() if user_id is None else user_id}")


def get_vote_digest_path(peer_directory: Path, user_id: int | None = None) -> Path:
    path_hash = hash_bytes(os.fsencode(peer_directory.resolve())).hex()[:32]
    return get_user_directory(user_id) / path_hash


def find_digest_directory(peer_directory: Path, user_id: int | None = None) -> Path | None:
    """Return that of `peer_directory`, if it exists and no other user can have written it."""
    user_id = os.geteuid() if user_id is None else user_id
    path = get_vote_digest_path(peer_directory, user_id)
    with contextlib.suppress(OSError):
        if path.parent.lstat().st_uid == user_id and path.is_dir():
            return path
    return None
