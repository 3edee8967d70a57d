"""The `amend` command."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.amendments import format_amendments, is_equivalent
from burstmesh.config.approvals import AmendmentApproval, get_amendments_digest
from burstmesh.config.peer import check_peer_directory, load_run_source
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("amend")
def approve_amendments(
    peer_directory: PeerDirectory,
    is_listing: Annotated[
        bool, typer.Option("--list", help="Print the committed amendments, and change nothing.")
    ] = False,
    is_withdrawal: Annotated[
        bool, typer.Option("--withdraw", help="Withdraw an approval that has no majority yet.")
    ] = False,
) -> None:
    """Approve the amendments in this lab's run.toml. They commit once a majority has done so."""
    check_peer_directory(peer_directory)
    if is_listing and is_withdrawal:
        raise InputError("--list and --withdraw exclude each other")
    if is_listing:
        _print_amendments(peer_directory)
    elif is_withdrawal:
        _withdraw_approval(peer_directory)
    else:
        _approve_run_config(peer_directory)


def _approve_run_config(peer_directory: Path) -> None:
    from burstmesh.data.corpus import open_corpus
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.peer import amendments as files
    from burstmesh.peer.approval import read_membership
    from burstmesh.peer.approval_files import load_amendment_approval

    run, previous = load_run_source(peer_directory), load_amendment_approval(peer_directory)
    committed = files.read_committed_amendments(peer_directory, counts_vote=True)
    if not (run.amendments or committed.amendments or previous):
        raise InputError(f"{peer_directory / 'run.toml'} has no [[amendments]] to approve")
    member_count = len(read_membership(peer_directory, is_changing=False)[1])
    approved = files.prepare_amendments(
        run, peer_directory, committed, lambda: open_corpus(run, peer_directory / "manifest.bin")
    )
    files.save_amendment_approval(peer_directory, committed, approved)
    # The operator knowingly revokes a previous list that was committed, or voted for, before.
    known_lists = (approved, committed.amendments)
    if previous and not any(is_equivalent(previous.amendments, known) for known in known_lists):
        history = files.read_amendment_history(peer_directory)
        if previous.is_outstanding(history) or history.amendments != committed.amendments:
            _confirm_withdrawal(peer_directory, previous)
    added, removed = (
        _subtract(approved, committed.amendments),
        _subtract(committed.amendments, approved),
    )
    if not (added or removed):
        print("the amendments in run.toml are already committed")
        return
    for verb, amendments in (("Revoked", removed), ("Approved", added)):
        if amendments:
            print(f"{verb}:{format_amendments(amendments)}")
    digest = get_amendments_digest(approved)
    print(
        f"This commits with the next step after {get_majority(member_count)} of the {member_count} "
        f"members have approved the list with digest {digest}. "
        f"It lapses if step {min(a.from_step for a in added + removed)} commits first."
    )


def _withdraw_approval(peer_directory: Path) -> None:
    from burstmesh.peer.approval_files import load_amendment_approval, save_approval

    approval = load_amendment_approval(peer_directory)
    if not approval or approval.is_withdrawn:
        raise InputError(f"{peer_directory} has no approval to withdraw")
    save_approval(peer_directory, replace(approval, is_withdrawn=True))
    if approval.is_change:
        _confirm_withdrawal(peer_directory, approval)
    else:
        print("Withdrew the approval, which changed nothing.")


def _confirm_withdrawal(peer_directory: Path, approval: AmendmentApproval) -> None:
    from burstmesh.peer.amendments import read_committed_amendments
    from burstmesh.peer.approval_sync import confirm_withdrawal

    confirm_withdrawal(
        peer_directory,
        get_amendments_digest(approval.amendments),
        lambda: get_amendments_digest(read_committed_amendments(peer_directory, True).amendments),
    )


def _subtract(amendments: Amendments, others: Amendments) -> Amendments:
    return tuple(a for a in amendments if not any(is_equivalent((a,), (b,)) for b in others))


def _print_amendments(peer_directory: Path) -> None:
    from burstmesh.peer.amendments import read_amendment_history
    from burstmesh.peer.approval_files import load_amendment_approval

    history = read_amendment_history(peer_directory)
    step, committed = history.step, history.amendments
    print(f"# Committed as of step {step}: {len(committed)}{format_amendments(committed)}".strip())
    approval = load_amendment_approval(peer_directory)
    if approval and not (approval.is_withdrawn or is_equivalent(approval.amendments, committed)):
        is_outstanding = approval.is_outstanding(history)
        outcome = "waits for a majority" if is_outstanding else "has lapsed or been superseded"
        print(f"# This lab's approval of another list {outcome}.")
