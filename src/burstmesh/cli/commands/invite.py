"""The `invite` command."""

import sys
from contextlib import redirect_stdout
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.errors import InputError

if TYPE_CHECKING:
    from burstmesh.mesh.decisions.commands import Invitation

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
    resumes: Annotated[bool, typer.Option("--resume", hidden=True)] = False,
) -> None:
    """Print a secret token with which one lab runs `burstmesh join`, while this lab's peer runs."""
    from burstmesh.directory.invitations import accepts_founders
    from burstmesh.net.invitation import format_invitation_token
    from burstmesh.peer.joining.admission import create_token

    if resumes and withdraws:
        raise InputError("--resume and --withdraw exclude each other")
    if resumes:
        print("nothing to resume: tokens outlast a reboot, and the log knows which are used")
        return
    if name is None:
        raise InputError("NAME is missing")
    if withdraws:
        _replace_token(peer_directory, name, None)
        print(f"withdrawn: the invitation of {name}")
        return
    if not 0 < lifetime_hours <= MAX_LIFETIME_HOURS:
        raise InputError(
            f"--lifetime-hours {lifetime_hours:g} must be above 0 and at most {MAX_LIFETIME_HOURS}"
        )
    token, invite = create_token(peer_directory, name, 3600 * lifetime_hours)
    _replace_token(peer_directory, name, invite.invitation)
    print(format_invitation_token(token))
    note = f"A majority must then approve {name}."
    if accepts_founders(peer_directory):
        note = "Invite every founder first: the run starts once all invited labs have joined."
    print(
        f"Send this token to {name} privately. It works once within {lifetime_hours:g} hours, for "
        f"`burstmesh join TOKEN --dir DIR`, while this lab's peer runs. {note}",
        file=sys.stderr,
    )


def _replace_token(directory: Path, name: str, invitation: "Invitation | None") -> None:
    """Also end this lab's approval of `name`. Raise InputError if that is too late."""
    from burstmesh.cli.decisions import log_decision, withdraw_approval
    from burstmesh.config.members import MEMBERS_FILE_NAME, load_members, load_membership_step
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.invitations import accepts_founders
    from burstmesh.mesh.decisions.commands import ApproveMembers, Invite
    from burstmesh.peer.control.client import submit_decision

    own = read_decisions(directory)
    approval = own.find_approval("members")
    members, members_path = own.state.members, directory / MEMBERS_FILE_NAME
    if members and load_membership_step(members_path) > own.state.membership_step:
        members = load_members(members_path)  # The log has lost that change.
    is_member = any(member.name == name for member in members)
    names = [m.name for m in approval.members] if isinstance(approval, ApproveMembers) else []
    if is_member or not (name in names and approval and own.preview.is_outstanding(approval)):
        approval = None
    if not (invitation or approval or is_member or name in own.lab.invitations):
        raise InputError(
            f"{directory} has no invitation for {name!r}; if it is from a backup, repeat this "
            "command once its peer has recovered"
        )
    submit = submit_decision if accepts_founders(directory) else log_decision
    submit(directory, Invite(name=name, invitation=invitation))
    if approval:  # The log may get the two requests in either order.
        with redirect_stdout(sys.stderr):
            withdraw_approval(directory, approval)
    if is_member and not (invitation and invitation.is_for_founder):
        raise InputError(
            f"too late to withdraw: this lab's token is invalid now, but {name!r} is a member; "
            f"a majority can approve `burstmesh members remove PEER_DIR {name}`"
        )
