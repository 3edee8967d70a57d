"""The `upgrade` command."""

import os
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.approvals import UpgradeApproval
from burstmesh.errors import InputError
from burstmesh.version import get_version

app = typer.Typer()


@app.command("upgrade")
def approve_upgrade(
    peer_directory: PeerDirectory,
    program: Annotated[
        Path | None, typer.Option(help="The `burstmesh` executable of the new installation.")
    ] = None,
    step: Annotated[
        int | None, typer.Option(min=1, help="The step after which all labs upgrade.")
    ] = None,
    is_withdrawal: Annotated[
        bool, typer.Option("--withdraw", help="Stay with this version, or go back to it.")
    ] = False,
) -> None:
    """Approve that the peer changes to another version. Run it with the peer's present version."""
    from burstmesh.directory import upgrades
    from burstmesh.peer.upgrade import get_program_version

    if is_withdrawal and not (program or step):
        approval = upgrades.withdraw_upgrade(peer_directory, get_version())
        print(f"Withdrew the approval of upgrade {approval.digest}.")
        if approval.is_applied:
            print(f"The peer has already upgraded. Restart it with version {approval.old_version}.")
        return
    if is_withdrawal or not (program and step):
        raise InputError("give either --program and --step, or --withdraw")
    path = os.path.abspath(program)
    if (new_version := get_program_version(path)) == get_version():
        raise InputError(
            f"{path} has version {new_version}, like this command; "
            "run `upgrade` with the installation that the peer uses now"
        )
    approval = UpgradeApproval(
        step=step, old_version=get_version(), new_version=new_version, program=path
    )
    upgrades.approve_upgrade(peer_directory, approval)
    print(
        f"The peer changes to version {new_version} once step {step} is committed and a majority "
        f"has approved upgrade {approval.digest}. `burstmesh amend --pending` shows the tally."
    )
