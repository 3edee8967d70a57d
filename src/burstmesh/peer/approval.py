"""The file in which a lab's operator approves one change of members."""

from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, Member, check_members, load_members
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.data.files import write_atomically
from burstmesh.mesh.membership import Approval, Members
from burstmesh.storage.log import read_entries
from burstmesh.storage.reader import find_data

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
    membership = 0, load_members(peer_directory / FOUNDERS_FILE_NAME)
    if found := find_data(peer_directory):
        for entry, _ in read_entries(found[0]):
            if entry.record.members:
                membership = entry.record.step, entry.record.members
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
    with write_atomically(peer_directory / APPROVAL_FILE_NAME) as stream:
        stream.write(format_toml(contents).encode())
    return members, new_members


def describe_change(members: Members, new_members: Members) -> str:
    old, new = {m.name: m for m in members}, {m.name: m for m in new_members}
    changes = [
        f"{'add' if name not in old else 'remove' if name not in new else 'replace'} {name}"
        for name in sorted(old | new)
        if old.get(name) != new.get(name)
    ]
    return ", ".join(changes)
