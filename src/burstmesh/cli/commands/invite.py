"""The `invite` command."""

import sys
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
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
    from burstmesh.cli.withdrawal import confirm_withdrawal
    from burstmesh.directory.invitations import accepts_founders
    from burstmesh.net.invitation import format_invitation_token
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import (
        ResumeInvitations,
        SaveInvitation,
        find_guest_approval,
    )
    from burstmesh.peer.control.store import DecisionStore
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
        approval = find_guest_approval(DecisionStore(peer_directory), name)
        submit_request(peer_directory, SaveInvitation(name, None))
        print(f"withdrawn: the invitation of {name}")
        if approval:
            confirm_withdrawal(peer_directory, approval)
        return
    if not 0 < lifetime_hours <= MAX_LIFETIME_HOURS:
        raise InputError(
            f"--lifetime-hours {lifetime_hours:g} must be above 0 and at most {MAX_LIFETIME_HOURS}"
        )
    print(format_invitation_token(issue_token(peer_directory, name, 3600 * lifetime_hours)))
    note = f"A majority must then approve {name}."
    if accepts_founders(peer_directory):
        note = "Invite every founder first: the run starts once all invited labs have joined."
    print(
        f"Send this token to {name} privately. It works once within {lifetime_hours:g} hours, for "
        f"`burstmesh join TOKEN --dir DIR`, while this lab's peer runs. {note}",
        file=sys.stderr,
    )
