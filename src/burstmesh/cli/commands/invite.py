"""The `invite` command."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stdout
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.approvals import MemberApproval
from burstmesh.errors import InputError

MAX_LIFETIME_HOURS = 24 * 31

app = typer.Typer()


@app.command("invite")
def invite_lab(
    peer_directory: PeerDirectory,
    name: Annotated[
        str | None, typer.Argument(metavar="NAME", help="The new lab's member name.")
    ] = None,
    lifetime_hours: Annotated[float, typer.Option(help="Until the token expires.")] = 72,
    withdraws: Annotated[
        bool, typer.Option("--withdraw", help="Make the token for NAME invalid instead.")
    ] = False,
    resumes: Annotated[
        bool, typer.Option("--resume", help="Accept suspended tokens again: all, or that for NAME.")
    ] = False,
) -> None:
    """Print a secret token with which one lab runs `burstmesh join`, while this lab's peer runs."""
    from burstmesh.directory.invitations import accepts_founders
    from burstmesh.net.invitation import format_invitation_token
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import ResumeInvitations, SaveInvitation
    from burstmesh.peer.joining.admission import issue_token

    if resumes and withdraws:
        raise InputError("--resume and --withdraw exclude each other")
    if resumes:
        submit_request(peer_directory, ResumeInvitations(name))
        print(f"resumed: the token of {name or 'every invited lab'}")
        return
    if name is None:
        raise InputError("NAME is missing; only --resume can omit it")
    if withdraws:
        with _confirm_token_end(peer_directory, name, is_replaced=False):
            submit_request(peer_directory, SaveInvitation(name, None))
        print(f"withdrawn: the invitation of {name}")
        return
    if not 0 < lifetime_hours <= MAX_LIFETIME_HOURS:
        raise InputError(
            f"--lifetime-hours {lifetime_hours:g} must be above 0 and at most {MAX_LIFETIME_HOURS}"
        )
    with redirect_stdout(sys.stderr), _confirm_token_end(peer_directory, name, is_replaced=True):
        token = issue_token(peer_directory, name, 3600 * lifetime_hours)
    print(format_invitation_token(token))
    note = f"A majority must then approve {name}."
    if accepts_founders(peer_directory):
        note = "Invite every founder first: the run starts once all invited labs have joined."
    print(
        f"Send this token to {name} privately. It works once within {lifetime_hours:g} hours, for "
        f"`burstmesh join TOKEN --dir DIR`, while this lab's peer runs. {note}",
        file=sys.stderr,
    )


@contextmanager
def _confirm_token_end(directory: Path, name: str, is_replaced: bool) -> Iterator[None]:
    """The block ends the token for `name`. Raise InputError if that is too late for its key."""
    from burstmesh.cli.withdrawal import confirm_withdrawal
    from burstmesh.directory.approval_files import load_member_approval
    from burstmesh.directory.invitations import accepts_founders, load_invitations
    from burstmesh.peer.control.requests import adds_member, describe_late_withdrawal
    from burstmesh.peer.control.store import DecisionStore
    from burstmesh.peer.directory_owner import find_other_owner
    from burstmesh.peer.token_markers import is_unused

    earlier_approval, invitation = (
        load_member_approval(directory),
        load_invitations(directory).get(name),
    )
    was_unused = not invitation or is_unused(invitation, find_other_owner(directory))
    members = () if accepts_founders(directory) else DecisionStore(directory).get_membership()[1]
    yield
    if any(member.name == name for member in members):
        raise InputError(describe_late_withdrawal(name))
    approval = load_member_approval(directory)
    if members and approval and approval != earlier_approval:
        if adds_member(approval, members, name):
            confirm_withdrawal(directory, approval, is_replaced)
            return
        if approval.is_withdrawn and approval.members != members:
            was_unused = False
            print(
                f"Also withdrew this lab's approval of change {approval.digest}: {directory} may "
                f"be a backup that lacks a later approval of {name}. To keep that change, repeat "
                "the command that approved it."
            )
    if members and not was_unused:
        _confirm_absence(directory, name)


def _confirm_absence(directory: Path, name: str) -> None:
    """A restored directory learns only from the members that it has approved the key of `name`."""
    from burstmesh.cli.withdrawal import (
        CONFIRMATION_TIMEOUT_S,
        confirm_withdrawal,
        submit_withdrawal,
    )
    from burstmesh.directory.approval_files import load_member_approval
    from burstmesh.directory.pending_changes import read_pending_changes
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import (
        ConfirmApprovals,
        adds_member,
        describe_late_withdrawal,
    )

    request = ConfirmApprovals(is_optional=True, timeout_s=CONFIRMATION_TIMEOUT_S)
    if not (status := submit_request(directory, request).status):
        print(
            f"The peer is not running, or reaches no majority, so it cannot tell whether {name} "
            f"has been approved. If {directory} is from a backup, repeat this command once it does."
        )
        return
    _, members, changes = read_pending_changes(directory)
    digests = {
        change.digest
        for change in changes
        if isinstance(change.approval, MemberApproval)
        and adds_member(change.approval, members, name)
    }
    approval = load_member_approval(directory)
    if approval and not approval.is_withdrawn and approval.digest in digests:
        confirm_withdrawal(directory, submit_withdrawal(directory, approval))
    elif digests & {*status.approvals.proposed_digests} or any(m.name == name for m in members):
        raise InputError(describe_late_withdrawal(name))
    elif unreachable_names := [m.name for m in status.members if not m.is_reachable]:
        print(
            f"The peer cannot tell whether {', '.join(unreachable_names)} (unreachable) has "
            f"already proposed {name} as a member, in which case that can commit."
        )
