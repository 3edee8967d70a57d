"""The `upgrade` command."""

import contextlib
import os
import time
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.approvals import ApprovalSequences, UpgradeApproval
from burstmesh.errors import InputError
from burstmesh.version import get_version

REPLICATION_TIMEOUT_S = 20.0
POLL_INTERVAL_S = 0.1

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
    from burstmesh.directory.approval_files import read_upgrade_approval_file
    from burstmesh.peer.upgrade import get_program_version

    if is_withdrawal and not (program or step):
        approval = upgrades.withdraw_upgrade(peer_directory, get_version())
        print(f"Withdrew the approval of upgrade {approval.digest}.")
        if approval.is_applied:
            print(f"The peer has already upgraded. Restart it with version {approval.old_version}.")
        elif not _wait_for_decision_replication(peer_directory):
            print(
                "The withdrawal may come too late: the peer is not running, or has not passed it "
                "to a majority. Until it has, the other labs count the approval, and can upgrade."
            )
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
    if _wait_for_decision_replication(peer_directory):
        return
    if not ((saved := read_upgrade_approval_file(peer_directory)) and saved.is_applied):
        print(
            "The other labs count this approval only once the running peer has checked the "
            "program and passed the approval on."
        )


def _wait_for_decision_replication(peer_directory: Path) -> bool:
    """Wait until the reachable members hold this lab's decision; return whether a majority does.

    The operator may stop the peer next. Return False if it does not answer, does not count its
    lab's approval, or after REPLICATION_TIMEOUT_S.
    """
    from burstmesh.directory.approval_files import load_all_approvals
    from burstmesh.monitoring.status import fetch_status

    deadline = time.monotonic() + REPLICATION_TIMEOUT_S
    with contextlib.suppress(InputError):
        expected = ApprovalSequences(upgrades=load_all_approvals(peer_directory).sequences.upgrades)
        while time.monotonic() < deadline:
            status = fetch_status(peer_directory)
            approvals = status.approvals
            if approvals.sequences.includes(expected) and not approvals.outdated_members:
                is_counted = status.name not in approvals.uncounted_upgrade_approvers
                return is_counted and status.reaches_majority
            time.sleep(POLL_INTERVAL_S)
    return False
