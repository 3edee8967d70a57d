"""The `members` command and its subcommands."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.members import Member
from burstmesh.durable_files import remove_file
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
    from burstmesh.peer.approval import (
        describe_change,
        describe_member,
        load_approval,
        read_membership,
    )

    membership_step, members = read_membership(peer_directory)
    for member in members:
        print(describe_member(member))
    approval = load_approval(peer_directory)
    if approval and approval.membership_step == membership_step:
        print(f"approved here, not committed yet: {describe_change(members, approval.members)}")


@subcommands.command("add")
def add_member(
    peer_directory: PeerDirectory,
    name: Name,
    certificate: Annotated[Path, CERTIFICATE_OPTION],
    address: Address = None,
) -> None:
    """Approve a new member. Without --address it can only dial out."""
    from burstmesh.peer.approval import read_membership

    if any(member.name == name for member in read_membership(peer_directory)[1]):
        raise InputError(f"{name!r} is already a member; use `burstmesh members replace`")
    member = Member(name=name, address=address, certificate=_load_certificate(certificate, name))
    _approve_change(peer_directory, None, member)


@subcommands.command("remove")
def remove_member(peer_directory: PeerDirectory, name: Name) -> None:
    """Approve a member's removal."""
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
    from burstmesh.peer.approval import APPROVAL_FILE_NAME

    if not (path := peer_directory / APPROVAL_FILE_NAME).exists():
        raise InputError(f"{peer_directory} has no approval to withdraw")
    remove_file(path)


def _load_certificate(path: Path, name: str) -> str:
    from burstmesh.net.identity import get_certificate_name, load_certificate

    certificate = load_certificate(path)
    if (certificate_name := get_certificate_name(certificate)) != name:
        raise InputError(f"{path} is the certificate of {certificate_name!r}, not of {name!r}")
    return certificate


def _find_member(peer_directory: Path, name: str) -> Member:
    from burstmesh.peer.approval import read_membership

    members = {member.name: member for member in read_membership(peer_directory)[1]}
    if name not in members:
        raise InputError(f"{name!r} is not a member; the members are {', '.join(members)}")
    return members[name]


def _approve_change(peer_directory: Path, removed: Member | None, added: Member | None) -> None:
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.peer.approval import approve_change, describe_change

    members, new_members = approve_change(peer_directory, removed, added)
    print(
        f"approved: {describe_change(members, new_members)}\nIt commits with the next step after "
        f"{get_majority(len(members))} of the {len(members)} members have approved the same change."
    )
