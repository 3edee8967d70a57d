"""One empty file in /dev/shm for each token that is not withdrawn. It names the key that used it.

No backup includes them, so a restored invitations.toml revives no token and no key. An invitation
without its marker is suspended until its operator resumes it. A further link names the lab's latest
decision on the members, so that an `invite` can tell it from one in a backup. Another one names its
staged upgrade in the same way.
"""

import contextlib
import hashlib
import os
import stat
from functools import partial
from pathlib import Path

from burstmesh.config.approvals import MemberApproval
from burstmesh.data.files import report_errors
from burstmesh.directory.approval_files import load_own_member
from burstmesh.directory.creation import CREATION_ID_FILE_NAME
from burstmesh.directory.invitations import Invitation
from burstmesh.directory.upgrades import UpgradeFile
from burstmesh.net.identity import get_certificate_digest
from burstmesh.peer.directory_owner import call_for_users
from burstmesh.peer.vote_digest import create_private_directory, get_user_directory

_DIRECTORY_NAME = "tokens"


def create_marker(invitation: Invitation) -> None:
    with report_errors(str(path := _get_marker_path(invitation))):
        create_private_directory(get_user_directory())
        path.parent.mkdir(exist_ok=True)
        path.touch()


def remove_marker(invitation: Invitation, keeps_current: bool = False) -> None:
    """Also remove those of the token's other states, which a backup may hold."""
    path = _get_marker_path(invitation)
    _remove_token_markers(path.stem, path if keeps_current else None)


def replace_marker(
    peer_directory: Path, name: str, invitation: Invitation | None, owner_id: int | None = None
) -> None:
    """Remove those of the latest token for `name`, which a restored directory may not know."""
    link_name = _get_link_name(peer_directory, name)
    call_for_users(partial(_replace_token_link, link_name, invitation), owner_id)


def _replace_token_link(link_name: str, invitation: Invitation | None) -> None:
    link = get_user_directory() / _DIRECTORY_NAME / link_name
    with report_errors(str(link)):
        if get_directory_inode() and link.is_symlink():
            _remove_token_markers(os.readlink(link))
            link.unlink()
        if invitation:
            create_marker(invitation)
            link.symlink_to(_get_marker_path(invitation).stem)


def mark_latest_approval(
    peer_directory: Path, approval: MemberApproval, owner_id: int | None = None
) -> None:
    link_name = _get_link_name(peer_directory, "")
    call_for_users(partial(_replace_approval_link, link_name, approval), owner_id)


def _replace_approval_link(link_name: str, approval: MemberApproval) -> None:
    """A missing link proves nothing, so a failure to create it is no error."""
    link = _get_approval_link(link_name)
    with contextlib.suppress(OSError):
        create_private_directory(get_user_directory())
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(str(approval.sequence))


def is_latest_approval(
    peer_directory: Path, approval: MemberApproval, owner_id: int | None = None
) -> bool:
    """Return False if the lab may have decided again after a backup of `approval`."""
    read_sequence = partial(_read_approval_sequence, _get_link_name(peer_directory, ""))
    return max(call_for_users(read_sequence, owner_id)) == approval.sequence


def _read_approval_sequence(link_name: str) -> int:
    with contextlib.suppress(OSError, ValueError):
        if get_user_directory().lstat().st_uid == os.geteuid():
            return int(os.readlink(_get_approval_link(link_name)))
    return -1


def mark_staged_upgrade(peer_directory: Path, upgrades: UpgradeFile) -> None:
    """A missing link only suspends the upgrade, so a failure to create it is no error."""
    with contextlib.suppress(OSError):
        (link := _open_upgrade_link(peer_directory)).unlink(missing_ok=True)
        if upgrades.staged:
            link.symlink_to(str(upgrades.sequence))


def is_latest_upgrade(peer_directory: Path, upgrades: UpgradeFile) -> bool:
    """Return False if the lab may have withdrawn the staged upgrade after a backup of it."""
    with contextlib.suppress(OSError):
        if upgrades.staged:
            return os.readlink(_open_upgrade_link(peer_directory)) == str(upgrades.sequence)
    return False


def _open_upgrade_link(peer_directory: Path) -> Path:
    """Create the link's directory. Root uses that of the user who owns `peer_directory`."""
    user_id = os.getuid() or peer_directory.stat().st_uid
    directory = get_user_directory(user_id)
    with contextlib.suppress(FileExistsError):
        directory.mkdir(mode=0o700)
        os.lchown(directory, user_id, -1)
    status = directory.lstat()
    if status.st_uid != user_id or not stat.S_ISDIR(status.st_mode):
        raise PermissionError(f"{directory} is no directory of user id {user_id}")
    return directory / _get_link_name(peer_directory, "upgrade")


def _get_approval_link(link_name: str) -> Path:
    return get_user_directory() / "approvals" / link_name


def _get_link_name(peer_directory: Path, name: str) -> str:
    id_path = peer_directory / CREATION_ID_FILE_NAME
    with report_errors(str(id_path)):
        creation_id = id_path.read_bytes() if id_path.exists() else b""
    owner = f"{load_own_member(peer_directory).certificate} {name} ".encode() + creation_id
    return f"latest-{hashlib.sha256(owner).hexdigest()}"


def _remove_token_markers(token_digest: str, kept_path: Path | None = None) -> None:
    if get_directory_inode():
        with report_errors(str(directory := get_user_directory() / _DIRECTORY_NAME)):
            for path in directory.glob(f"{token_digest}*"):
                if path != kept_path:
                    path.unlink(missing_ok=True)


def is_suspended(invitation: Invitation) -> bool:
    return not (_has_marker(invitation) or (invitation.is_expired and not invitation.redemption))


def is_unused(invitation: Invitation, owner_id: int | None = None) -> bool:
    """Return False also if a key may have used the token after a backup of `invitation`.

    A running peer removes only its own user's marker, so both users must still have it.
    """
    has_marker = partial(_has_marker, invitation)
    return not invitation.redemption and all(call_for_users(has_marker, owner_id))


def get_directory_inode() -> int | None:
    """Return None if the markers' directory is missing, or another user can have written it."""
    with contextlib.suppress(OSError):
        if get_user_directory().lstat().st_uid == os.geteuid():
            return (get_user_directory() / _DIRECTORY_NAME).stat().st_ino
    return None


def _has_marker(invitation: Invitation) -> bool:
    return bool(get_directory_inode()) and os.path.exists(_get_marker_path(invitation))


def _get_marker_path(invitation: Invitation) -> Path:
    name = get_certificate_digest(invitation.guest_certificate)
    if invitation.redemption:
        name += f".{get_certificate_digest(invitation.redemption.member.certificate)}"
    return get_user_directory() / _DIRECTORY_NAME / name
