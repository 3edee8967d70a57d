"""The file in which a lab's operator approves one change of members."""

from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    check_members,
    load_members,
    load_membership_step,
)
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.membership import Approval, Members
from burstmesh.net.identity import get_certificate_digest
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, open_log_view

APPROVAL_FILE_NAME = "approval.toml"


class ApprovalFile(Section, frozen=True, kw_only=True):
    membership_step: int
    members: tuple[Member, ...]


def load_approval(peer_directory: Path) -> Approval | None:
    path = peer_directory / APPROVAL_FILE_NAME
    if not path.exists():
        return None
    approval = load_toml(path, ApprovalFile)
    check_members(approval.members)
    return Approval(approval.membership_step, approval.members)


def read_membership(peer_directory: Path) -> tuple[int, Members]:
    """Return the step of the latest change of members in the log, and the members after it."""
    # Read before the log, which a running peer updates first.
    known_step = load_membership_step(peer_directory / MEMBERS_FILE_NAME)
    membership = 0, load_members(peer_directory / FOUNDERS_FILE_NAME)
    if found := find_data(peer_directory):
        log = RecordLog(open_log_view(peer_directory), found[1].fingerprint)
        if lost_steps := log.list_lost_steps():
            raise InputError(
                f"the log of {peer_directory} has lost step {lost_steps[0]}, and a change of "
                "members needs every record; restart its peer, or restore the log from a backup"
            )
        membership = max(log.member_changes.items(), default=membership)
    if membership[0] < known_step:
        raise InputError(
            f"the log of {peer_directory} ends before step {known_step}, which changed the "
            "members; run its peer until it has caught up"
        )
    return membership


def approve_change(
    peer_directory: Path, removed: Member | None, added: Member | None
) -> tuple[Members, Members]:
    """Save the approval, replacing any earlier one. Return the members before and after."""
    membership_step, members = read_membership(peer_directory)
    unsorted = [member for member in (*members, added) if member and member != removed]
    new_members = tuple(sorted(unsorted, key=lambda member: member.name))
    check_members(new_members)
    contents = ApprovalFile(membership_step=membership_step, members=new_members)
    replace_file(peer_directory / APPROVAL_FILE_NAME, format_toml(contents).encode())
    return members, new_members


def describe_member(member: Member) -> str:
    address = member.address or "(dials out only)"
    return f"{member.name}  {address}  certificate {get_certificate_digest(member.certificate)}"


def describe_change(members: Members, new_members: Members) -> str:
    """Two approvals count as the same change only if their descriptions are equal."""
    old, new = {m.name: m for m in members}, {m.name: m for m in new_members}
    changes = [
        f"{'replace' if name in old else 'add'} {describe_member(new[name])}"
        if name in new
        else f"remove {name}"
        for name in sorted(old | new)
        if old.get(name) != new.get(name)
    ]
    return ", ".join(changes)
