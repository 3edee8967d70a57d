"""A directory's committed members, and its operator's approval of one change of them."""

import contextlib
from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    check_members,
    check_new_members,
    format_members,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import load_peer_config
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.lost_records import find_uncertain_step, list_member_changes
from burstmesh.mesh.consensus.membership import MemberChange, Members, keep_local_addresses
from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.net.identity import get_certificate_digest
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, open_log_view


def read_membership(peer_directory: Path) -> tuple[int, Members]:
    """Return the step of the latest change of members in the log, and the members after it."""
    # Read before the log, which a running peer updates first.
    known_step = load_membership_step(peer_directory / MEMBERS_FILE_NAME)
    membership = 0, load_members(peer_directory / FOUNDERS_FILE_NAME)
    if found := find_data(peer_directory, is_strict=True):
        log = RecordLog(open_log_view(peer_directory), found[1].fingerprint, found[1].founding_step)
        changes, lost_steps = log.member_changes, log.list_lost_steps()
        pinned_members = membership[1]
        if lost_steps:
            pinned_members = load_members(peer_directory / MEMBERS_FILE_NAME)
            changes = list_member_changes(log, pinned_members, known_step)
        membership = max(changes.items(), default=membership)
        lost_step = find_uncertain_step(changes, log, known_step, log.head.step)
        if lost_step and max(len(membership[1]), len(pinned_members)) > 1:
            raise InputError(
                f"the log of {peer_directory} has lost step {lost_step}, which may have changed "
                "the members; run its peer until it has fetched that step again"
            )
    if membership[0] < known_step:
        raise InputError(
            f"the log of {peer_directory} ends before step {known_step}, which changed the "
            "members; run its peer until it has caught up"
        )
    return membership


def is_removed_member(peer_directory: Path, certificate: str) -> bool:
    """Return whether an earlier list of members had `certificate`, and the latest one has not."""
    lists = {0: load_members(peer_directory / FOUNDERS_FILE_NAME)}
    if found := find_data(peer_directory, is_strict=True):
        log = RecordLog(open_log_view(peer_directory), found[1].fingerprint, found[1].founding_step)
        lists |= log.member_changes
    steps = [s for s in lists if any(member.has_certificate(certificate) for member in lists[s])]
    return bool(steps) and max(lists) not in steps


def create_member_approval(
    peer_directory: Path, membership_step: int, members: Members, new_members: Members
) -> ApproveMembers:
    """Raise InputError for an invalid change. `members` are those of `membership_step`."""
    check_new_members(new_members, members, load_peer_config(peer_directory).relays)
    pinned_members = load_members(peer_directory / MEMBERS_FILE_NAME)
    check_members(keep_local_addresses(new_members, members, pinned_members))
    return ApproveMembers(base=(membership_step, 0), members=new_members)


def save_members(peer_directory: Path, change: MemberChange, loaded_members: Members) -> None:
    """Rewrite members.toml with its edited addresses, or if it is invalid, `loaded_members`'."""
    path = peer_directory / MEMBERS_FILE_NAME
    with contextlib.suppress(InputError):
        loaded_members = load_members(path)
    members = keep_local_addresses(change.members, change.previous, loaded_members)
    replace_file(path, format_members(members, change.step, change.record_hash).encode())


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
