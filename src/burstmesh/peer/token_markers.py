"""One empty file in /dev/shm for each token that is neither used nor withdrawn.

No backup includes them, so a restored invitations.toml revives no token. An unused token without
its marker is suspended until its operator resumes it.
"""

import contextlib
import os
from pathlib import Path

from burstmesh.data.files import report_errors
from burstmesh.directory.invitations import Invitation
from burstmesh.net.identity import get_certificate_digest
from burstmesh.peer.vote_digest import create_private_directory, get_user_directory

_DIRECTORY_NAME = "tokens"


def create_marker(invitation: Invitation) -> None:
    with report_errors(str(path := _get_marker_path(invitation))):
        create_private_directory(get_user_directory())
        path.parent.mkdir(exist_ok=True)
        path.touch()


def remove_marker(invitation: Invitation) -> None:
    if get_directory_inode():
        with report_errors(str(path := _get_marker_path(invitation))):
            path.unlink(missing_ok=True)


def is_suspended(invitation: Invitation) -> bool:
    has_marker = get_directory_inode() and os.path.exists(_get_marker_path(invitation))
    return not (has_marker or invitation.redemption or invitation.is_expired)


def get_directory_inode() -> int | None:
    """Return None if the markers' directory is missing, or another user can have written it."""
    with contextlib.suppress(OSError):
        if get_user_directory().lstat().st_uid == os.getuid():
            return (get_user_directory() / _DIRECTORY_NAME).stat().st_ino
    return None


def _get_marker_path(invitation: Invitation) -> Path:
    name = get_certificate_digest(invitation.guest_certificate)
    return get_user_directory() / _DIRECTORY_NAME / name
