"""The `amend` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.amendments import format_amendments, hash_amendments, is_equivalent
from burstmesh.config.peer import check_peer_directory, load_run_source
from burstmesh.config.run import Amendments
from burstmesh.durable_files import remove_file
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
    from burstmesh.data.corpus import open_corpus
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.peer import amendments as files
    from burstmesh.peer.approval import read_membership

    check_peer_directory(peer_directory)
    if is_listing and is_withdrawal:
        raise InputError("--list and --withdraw exclude each other")
    if is_listing:
        _print_amendments(peer_directory)
        return
    if is_withdrawal:
        if not (path := peer_directory / files.AMENDMENT_APPROVAL_FILE_NAME).exists():
            raise InputError(f"{peer_directory} has no approval to withdraw")
        remove_file(path)
        return
    run = load_run_source(peer_directory)
    committed = files.read_committed_amendments(peer_directory, counts_vote=True)
    if not (
        run.amendments or committed.amendments or files.load_amendment_approval(peer_directory)
    ):
        raise InputError(f"{peer_directory / 'run.toml'} has no [[amendments]] to approve")
    member_count = len(read_membership(peer_directory)[1])
    approved = files.prepare_amendments(
        run, peer_directory, committed, lambda: open_corpus(run, peer_directory / "manifest.bin")
    )
    files.save_amendment_approval(peer_directory, committed.amendments, approved)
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
    digest = hash_amendments(approved).hex()[:8] or "none"
    print(
        f"This commits with the next step after {get_majority(member_count)} of the {member_count} "
        f"members have approved the list with digest {digest}. "
        f"It lapses if step {min(a.from_step for a in added + removed)} commits first."
    )


def _subtract(amendments: Amendments, others: Amendments) -> Amendments:
    return tuple(a for a in amendments if not any(is_equivalent((a,), (b,)) for b in others))


def _print_amendments(peer_directory: Path) -> None:
    from burstmesh.peer.amendments import load_amendment_approval, read_committed_amendments

    step, committed = read_committed_amendments(peer_directory)
    print(f"# Committed as of step {step}: {len(committed)}{format_amendments(committed)}".strip())
    approval = load_amendment_approval(peer_directory)
    if approval and not is_equivalent(approval.amendments, committed):
        is_outstanding = approval.is_outstanding(committed, step)
        outcome = "waits for a majority" if is_outstanding else "has lapsed or been superseded"
        print(f"# This lab's approval of another list {outcome}.")
