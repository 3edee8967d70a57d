"""The `members` command and its subcommands."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.approvals import AnyApproval, MemberApproval, get_members_digest
from burstmesh.config.members import MEMBERS_FILE_NAME, Member, changes_lone_status, load_members
from burstmesh.errors import InputError

app = typer.Typer()
subcommands = typer.Typer(no_args_is_help=True)
app.add_typer(
    subcommands,
    name="members",
    help="List the members, or approve a change. It commits once a majority has approved it.",
)

Name = Annotated[str, typer.Argument(metavar="NAME")]
Address = Annotated[str | None, typer.Option(metavar="HOST:PORT", help="Its advertised address.")]
CERTIFICATE_OPTION = typer.Option(metavar="FILE", help="The certificate.pem that its lab made.")


@subcommands.command("list")
def list_members(peer_directory: PeerDirectory) -> None:
    """Print the committed members, and the change that this lab has approved."""
    from burstmesh.directory.approval_files import load_member_approval
    from burstmesh.directory.members import describe_change, describe_member, read_membership

    membership_step, members = read_membership(peer_directory)
    addresses = {m.name: m.address for m in load_members(peer_directory / MEMBERS_FILE_NAME)}
    for member in members:
        address = addresses.get(member.name, member.address)
        note = f"  ({MEMBERS_FILE_NAME} has {address} instead)" * (address != member.address)
        print(describe_member(member) + note)
    approval = load_member_approval(peer_directory)
    if (
        approval
        and approval.is_outstanding(membership_step)
        and not changes_lone_status(members, approval.members)
    ):
        print(f"approved here, not committed yet: {describe_change(members, approval.members)}")


@subcommands.command("add")
def add_member(
    peer_directory: PeerDirectory,
    name: Name,
    certificate: Annotated[Path | None, CERTIFICATE_OPTION] = None,
    address: Address = None,
) -> None:
    """Approve a new member. Without --address it only dials out, and others relay for it.

    Without --certificate, it is the lab that has run `burstmesh join`, with the address it gave.
    """
    from burstmesh.directory.members import read_membership

    if any(member.name == name for member in read_membership(peer_directory)[1]):
        raise InputError(f"{name!r} is already a member; use `burstmesh members replace`")
    if certificate:
        member = Member(name=name, certificate=_load_certificate(certificate, name))
    else:
        member = _find_joined_lab(peer_directory, name)
    member = member if address is None else replace(member, address=address)
    _approve_change(peer_directory, None, member)


@subcommands.command("remove")
def remove_member(peer_directory: PeerDirectory, name: Name) -> None:
    """Approve a member's removal. It waits until a majority of the remaining members is up."""
    _approve_change(peer_directory, _find_member(peer_directory, name), None)


@subcommands.command("replace")
def replace_member(
    peer_directory: PeerDirectory,
    name: Name,
    certificate: Annotated[Path | None, CERTIFICATE_OPTION] = None,
    address: Address = None,
) -> None:
    """Approve a member's new key, new address, or both."""
    old_member = _find_member(peer_directory, name)
    new_member = replace(
        old_member,
        address=address or old_member.address,
        certificate=_load_certificate(certificate, name) if certificate else old_member.certificate,
    )
    if new_member == old_member:
        raise InputError(f"neither --certificate nor --address changes member {name}")
    _approve_change(peer_directory, old_member, new_member)


@subcommands.command("withdraw")
def withdraw_approval(peer_directory: PeerDirectory) -> None:
    """Withdraw this lab's approval of a change that has not been proposed yet."""
    from burstmesh.cli.withdrawal import submit_withdrawal
    from burstmesh.directory.approval_files import load_member_approval

    approval = submit_withdrawal(peer_directory, load_member_approval(peer_directory))
    _confirm_withdrawal(peer_directory, approval)


def _confirm_withdrawal(
    peer_directory: Path, approval: AnyApproval, is_replaced: bool = False
) -> None:
    from burstmesh.cli.withdrawal import confirm_withdrawal

    confirm_withdrawal(peer_directory, approval, is_replaced)


def _load_certificate(path: Path, name: str) -> str:
    from burstmesh.net.identity import get_certificate_name, load_certificate

    certificate = load_certificate(path)
    if (certificate_name := get_certificate_name(certificate)) != name:
        raise InputError(f"{path} is the certificate of {certificate_name!r}, not of {name!r}")
    return certificate


def _find_joined_lab(peer_directory: Path, name: str) -> Member:
    """The ledger lacks this lab's own guest only if another change was pending at its `join`."""
    from burstmesh.directory.invitations import load_invitations
    from burstmesh.directory.members import is_removed_member
    from burstmesh.directory.pending_changes import read_pending_changes
    from burstmesh.peer.directory_owner import call_for_users, find_other_owner
    from burstmesh.peer.token_markers import is_suspended

    approvals = [change.approval for change in read_pending_changes(peer_directory).changes]
    lists = [approval.members for approval in approvals if isinstance(approval, MemberApproval)]
    candidates = {member for members in lists for member in members if member.name == name}
    invitation = load_invitations(peer_directory).get(name)
    guest = invitation.redemption.member if invitation and invitation.redemption else None
    if invitation and not (guest and is_removed_member(peer_directory, guest.certificate)):
        # The key of a pending change may be that of a token which this lab has replaced.
        if all(call_for_users(lambda: is_suspended(invitation), find_other_owner(peer_directory))):
            raise InputError(
                f"this lab's token for {name} is suspended until `burstmesh invite --resume`; or "
                "see `burstmesh amend --pending`, or give --certificate"
            )
        if not guest:
            raise InputError(
                f"no key has used this lab's latest token for {name}; wait for its `join`, or see "
                "`burstmesh amend --pending`, or give --certificate"
            )
        if not all(member.has_certificate(guest.certificate) for member in candidates):
            raise InputError(
                f"a pending change adds {name!r} with another key than the one that has used this "
                "lab's token; see `burstmesh amend --pending`, and use `invite --withdraw` or "
                "give --certificate"
            )
        return guest
    if len(candidates) != 1:
        raise InputError(
            f"{len(candidates)} pending changes add {name!r}; see `burstmesh amend --pending`, or "
            "give --certificate"
        )
    return candidates.pop()


def _find_member(peer_directory: Path, name: str) -> Member:
    from burstmesh.directory.members import read_membership

    members = {member.name: member for member in read_membership(peer_directory)[1]}
    if name not in members:
        raise InputError(f"{name!r} is not a member; the members are {', '.join(members)}")
    return members[name]


def _approve_change(peer_directory: Path, removed: Member | None, added: Member | None) -> None:
    from burstmesh.directory.members import read_membership

    membership_step, members = read_membership(peer_directory)
    unsorted = [member for member in (*members, added) if member and member != removed]
    new_members = tuple(sorted(unsorted, key=lambda member: member.name))
    approve_member_list(peer_directory, membership_step, members, new_members)


def approve_member_list(
    peer_directory: Path,
    membership_step: int,
    members: tuple[Member, ...],
    new_members: tuple[Member, ...],
    is_joined: bool = False,
) -> None:
    from burstmesh.directory.approval_files import load_member_approval
    from burstmesh.directory.members import create_member_approval, describe_change
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.peer.control.client import submit_approval

    previous = load_member_approval(peer_directory)
    approval = create_member_approval(peer_directory, membership_step, members, new_members)
    submit_approval(peer_directory, approval, is_joined)
    if previous and previous.is_outstanding(membership_step) and previous.members != new_members:
        _confirm_withdrawal(peer_directory, previous, is_replaced=True)
    print(
        f"approved: {describe_change(members, new_members)}\nIt commits with the next step after "
        f"{get_majority(len(members))} of the {len(members)} members have approved the change "
        f"with digest {get_members_digest(new_members)}."
    )
