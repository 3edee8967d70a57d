"""The `members` command and its subcommands."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.members import MEMBERS_FILE_NAME, Member, load_members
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
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.members import describe_change, describe_member, read_membership
    from burstmesh.mesh.decisions.commands import ApproveMembers

    membership_step, members = read_membership(peer_directory)
    addresses = {m.name: m.address for m in load_members(peer_directory / MEMBERS_FILE_NAME)}
    for member in members:
        address = addresses.get(member.name, member.address)
        note = f"  ({MEMBERS_FILE_NAME} has {address} instead)" * (address != member.address)
        print(describe_member(member) + note)
    approval = read_decisions(peer_directory).find_approval("members")
    if isinstance(approval, ApproveMembers) and approval.base == (membership_step, 0):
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
    guest_certificate = ""
    if certificate:
        member = Member(name=name, certificate=_load_certificate(certificate, name))
    else:
        member, guest_certificate = _find_joined_lab(peer_directory, name)
    member = member if address is None else replace(member, address=address)
    _approve_change(peer_directory, None, member, guest_certificate)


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
    """Withdraw this lab's approval of a change that has not been committed yet."""
    from burstmesh.cli import decisions
    from burstmesh.directory.decisions import read_decisions

    if not (approval := read_decisions(peer_directory).find_approval("members")):
        raise InputError(
            f"{peer_directory} has no approval to withdraw; if it is from a backup, repeat this "
            "command once its peer has recovered"
        )
    decisions.withdraw_approval(peer_directory, approval)


def _load_certificate(path: Path, name: str) -> str:
    from burstmesh.net.identity import get_certificate_name, load_certificate

    certificate = load_certificate(path)
    if (certificate_name := get_certificate_name(certificate)) != name:
        raise InputError(f"{path} is the certificate of {certificate_name!r}, not of {name!r}")
    return certificate


def _find_joined_lab(peer_directory: Path, name: str) -> tuple[Member, str]:
    """Also return the guest certificate of this lab's token, if the key has used that.

    No pending change has this lab's own guest if another one was pending at its `join`.
    """
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.members import is_removed_member
    from burstmesh.mesh.decisions.commands import ApproveMembers

    own = read_decisions(peer_directory)
    lists = [
        c.members for c, _ in own.preview.list_pending_changes() if isinstance(c, ApproveMembers)
    ]
    candidates = {member for members in lists for member in members if member.name == name}
    invitation = own.lab.invitations.get(name)
    guest = invitation.redemption.member if invitation and invitation.redemption else None
    if invitation and not (guest and is_removed_member(peer_directory, guest.certificate)):
        # The key of a pending change may be that of a token which this lab has replaced.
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
        return guest, invitation.guest_certificate
    if len(candidates) != 1:
        raise InputError(
            f"{len(candidates)} pending changes add {name!r}; see `burstmesh amend --pending`, or "
            "give --certificate"
        )
    return candidates.pop(), ""


def _find_member(peer_directory: Path, name: str) -> Member:
    from burstmesh.directory.members import read_membership

    members = {member.name: member for member in read_membership(peer_directory)[1]}
    if name not in members:
        raise InputError(f"{name!r} is not a member; the members are {', '.join(members)}")
    return members[name]


def _approve_change(
    peer_directory: Path, removed: Member | None, added: Member | None, guest_certificate: str = ""
) -> None:
    from burstmesh.directory.members import read_membership

    membership_step, members = read_membership(peer_directory)
    unsorted = [member for member in (*members, added) if member and member != removed]
    new_members = tuple(sorted(unsorted, key=lambda member: member.name))
    approve_member_list(peer_directory, membership_step, members, new_members, guest_certificate)


def approve_member_list(
    peer_directory: Path,
    membership_step: int,
    members: tuple[Member, ...],
    new_members: tuple[Member, ...],
    guest_certificate: str = "",
    is_joined: bool = False,
) -> None:
    from burstmesh.cli.decisions import log_decision
    from burstmesh.directory.members import create_member_approval, describe_change
    from burstmesh.mesh.consensus.paxos import get_majority

    approval = create_member_approval(peer_directory, membership_step, members, new_members)
    approval = replace(approval, is_joined=is_joined, guest_certificate=guest_certificate)
    log_decision(peer_directory, approval)
    print(
        f"approved: {describe_change(members, new_members)}\nIt commits with the next step after "
        f"{get_majority(len(members))} of the {len(members)} members have approved the change "
        f"with digest {approval.digest}."
    )
