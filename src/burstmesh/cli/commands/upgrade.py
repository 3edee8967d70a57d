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
    """Stage another version, to which the peer changes together with the other members."""
    from burstmesh.cli.decisions import log_decision
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.mesh.decisions.commands import StageUpgrade, Upgrade
    from burstmesh.peer.upgrade import get_program_version

    if is_withdrawal and not (program or step):
        _withdraw_upgrade(peer_directory)
        return
    if is_withdrawal or not (program and step):
        raise InputError("give either --program and --step, or --withdraw")
    new_version = get_program_version(path := os.path.abspath(program))
    upgrade = Upgrade(step=step, old_version=get_version(), new_version=new_version, program=path)
    is_reversion = _warn_of_decided_upgrade(peer_directory, new_version)
    log_decision(peer_directory, StageUpgrade(upgrade=upgrade, is_reversion=is_reversion))
    state = read_decisions(peer_directory).state
    print(
        f"The peer changes to version {new_version} once step {step} is committed and "
        f"{state.upgrade_quorum} of the {len(state.members)} members have staged that version. "
        "`burstmesh amend --pending` shows the tally."
    )


def _warn_of_decided_upgrade(peer_directory: Path, next_version: str) -> bool:
    """Return whether the lab gives up a decided upgrade, whose program may be broken."""
    from burstmesh.config.members import get_approver_id
    from burstmesh.directory.decisions import read_decisions

    own = read_decisions(peer_directory)
    version, staged = own.state.upgrade_version, own.state.upgrades.get(get_approver_id(own.member))
    if not staged or staged.new_version != version or version in (get_version(), next_version):
        return False
    print(f"The mesh had decided on version {version}, so other labs may have to go back too.")
    return True


def _withdraw_upgrade(peer_directory: Path) -> None:
    from burstmesh.cli.decisions import log_decision, log_withdrawal
    from burstmesh.config.members import get_approver_id
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.upgrades import load_upgrades, revert_upgrades
    from burstmesh.mesh.decisions.commands import StageUpgrade

    own, version = read_decisions(peer_directory), get_version()
    staged = own.preview.upgrades.get(get_approver_id(own.member))
    is_applied = load_upgrades(peer_directory).is_replaced(version)
    if not (is_applied or (staged and staged.old_version == version)):
        raise InputError(
            f"{peer_directory} has no upgrade to withdraw; "
            "to go back, run this command with the earlier version"
        )
    if not (is_applied or _warn_of_decided_upgrade(peer_directory, version)):
        log_withdrawal(peer_directory, StageUpgrade(upgrade=None), "the upgrade")
        return
    # Labs that go back one at a time may have no majority until they have restarted.
    log_decision(peer_directory, StageUpgrade(upgrade=None, is_reversion=True))
    print("Withdrew the upgrade.")
    if is_applied:
        revert_upgrades(peer_directory, version)
        print(f"The peer has already upgraded. Restart it with version {version}.")
