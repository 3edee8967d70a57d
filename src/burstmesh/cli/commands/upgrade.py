"""The `upgrade` command."""

import os
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.errors import InputError
from burstmesh.version import get_version

app = typer.Typer()


@app.command("upgrade")
def stage_upgrade(
    peer_directory: PeerDirectory,
    program: Annotated[
        Path | None, typer.Option(help="The `burstmesh` executable of the new installation.")
    ] = None,
    step: Annotated[
        int | None, typer.Option(min=1, max=2**31, help="The step after which this lab upgrades.")
    ] = None,
    is_withdrawal: Annotated[
        bool, typer.Option("--withdraw", help="Stay with this version, or go back to it.")
    ] = False,
) -> None:
    """Stage another version, to which the peer changes together with a majority."""
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import StageUpgrade
    from burstmesh.peer.upgrade import get_program_version

    if is_withdrawal and not (program or step):
        _withdraw_upgrade(peer_directory)
        return
    if is_withdrawal or not (program and step):
        raise InputError("give either --program and --step, or --withdraw")
    new_version = get_program_version(path := os.path.abspath(program))
    submit_request(peer_directory, StageUpgrade(step, new_version, path))
    print(
        f"The peer changes to version {new_version} once step {step} is committed and the running "
        "peers of a majority have staged that version. `burstmesh amend --pending` shows the tally."
    )


def _withdraw_upgrade(peer_directory: Path) -> None:
    from burstmesh.directory.upgrades import load_upgrades
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import WithdrawUpgrade

    upgrades, version = load_upgrades(peer_directory), get_version()
    is_applied = upgrades.is_replaced(version)
    if not (upgrades.staged or is_applied):
        raise InputError(
            f"{peer_directory} has no upgrade to withdraw; "
            "to go back, run this command with the earlier version"
        )
    submit_request(peer_directory, WithdrawUpgrade(version, is_applied))
    print("Withdrew the upgrade.")
    if is_applied:
        print(f"The peer has already upgraded. Restart it with version {version}.")
