"""The `amend` command."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.amendments import (
    find_first_change,
    format_amendments,
    hash_amendments,
    is_equivalent,
)
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config, load_run_source
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError
from burstmesh.version import get_version

if TYPE_CHECKING:
    from burstmesh.directory.amendments import CommittedAmendments
    from burstmesh.mesh.decisions.commands import Position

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
    lists_pending: Annotated[
        bool, typer.Option("--pending", help="Print every member's outstanding approvals.")
    ] = False,
    digest: Annotated[
        str | None,
        typer.Option("--approve", metavar="DIGEST", help="Approve a change that --pending lists."),
    ] = None,
) -> None:
    """Approve the amendments in this lab's run.toml. They commit once a majority has done so."""
    if is_listing + is_withdrawal + lists_pending + (digest is not None) > 1:
        raise InputError("--list, --withdraw, --pending and --approve exclude each other")
    if is_listing:
        _print_amendments(peer_directory)
    elif is_withdrawal:
        _withdraw_approval(peer_directory)
    elif lists_pending:
        _print_pending_changes(peer_directory)
    elif digest is not None:
        _approve_digest(peer_directory, digest)
    else:
        _approve_run_config(peer_directory)


def _approve_run_config(peer_directory: Path) -> None:
    from burstmesh.data.corpus import open_corpus
    from burstmesh.directory import amendments as files
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.digest_comments import check_inherited_tokens, remove_replaced_digests
    from burstmesh.directory.members import read_membership
    from burstmesh.directory.unconfirmed_mark import remove_unconfirmed_mark

    run, previous = load_run_source(peer_directory), files.find_amendment_approval(peer_directory)
    committed = files.read_committed_amendments(peer_directory, counts_vote=True)
    if not (run.amendments or committed.amendments or previous or files.is_fork(peer_directory)):
        raise InputError(f"{peer_directory / 'run.toml'} has no [[amendments]] to approve")
    member_count = len(read_membership(peer_directory)[1])
    approved = files.prepare_amendments(
        load_run_config(peer_directory / "run.toml"),
        peer_directory,
        committed,
        lambda: open_corpus(run, peer_directory / "manifest.bin"),
    )
    base = read_decisions(peer_directory).state.position
    committed = files.refresh_committed_amendments(peer_directory, committed, approved)
    known = committed.amendments + ((previous and previous.amendments) or ())
    check_inherited_tokens(peer_directory / "run.toml", approved, known)
    _approve_list(peer_directory, committed, base, approved, member_count)
    remove_unconfirmed_mark(peer_directory / "run.toml")
    remove_replaced_digests(peer_directory / "run.toml", approved)


def _approve_digest(peer_directory: Path, digest: str) -> None:
    from burstmesh.cli.commands.members import approve_member_list
    from burstmesh.directory.amendments import CommittedAmendments
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.members import read_membership
    from burstmesh.mesh.decisions.commands import ApproveAmendments, ApproveMembers

    state, members = read_decisions(peer_directory).preview, read_membership(peer_directory)[1]
    changes = {change.digest: change for change, _ in state.list_pending_changes()}
    match changes.get(digest):
        case ApproveAmendments(amendments=amendments):
            committed = CommittedAmendments(state.position[0], state.amendments)
            _approve_list(peer_directory, committed, state.position, amendments or (), len(members))
        case ApproveMembers(base=(step, _), members=new_members):
            approve_member_list(peer_directory, step, members, new_members, is_joined=True)
        case _ if digest in state.committed_at:
            print(f"change {digest} has been committed without this lab's approval")
        case _:
            raise InputError(
                f"no pending change has digest {digest!r} as of step {state.position[0]}; "
                f"the pending ones are: {', '.join(sorted(changes)) or 'none'}"
                "; an upgrade needs `burstmesh upgrade` with this lab's --program"
            )


def _approve_list(
    peer_directory: Path,
    committed: "CommittedAmendments",
    base: "Position",
    approved: Amendments,
    member_count: int,
) -> None:
    """`base` is the end of the log that `committed` has been compared with."""
    from burstmesh.cli.decisions import log_decision
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.mesh.decisions.commands import ApproveAmendments
    from burstmesh.worker.amended_plans import check_amended_memory

    run = replace(load_run_source(peer_directory), amendments=approved)
    cap_bytes = load_peer_config(peer_directory).launcher.memory_cap_bytes
    check_amended_memory(run, committed.amendments, cap_bytes)
    fork_step = read_decisions(peer_directory).state.fork_step or 0
    known_step = max(committed.step, fork_step)
    approval = ApproveAmendments.from_list(max(base, (known_step, 0)), approved)
    log_decision(peer_directory, approval)
    if (first_step := find_first_change(committed.amendments, approved)) is None:
        print("the approved amendments are already committed")
        return
    print(_describe_difference(committed.amendments, approved, ("Revoked", "Approved")))
    if read_decisions(peer_directory).state.committed_at.get(approval.digest, base) > base:
        print(
            f"A majority has approved the list with digest {approval.digest}, so it is committed."
        )
        return
    if first_step <= known_step:
        print(
            f"This lab has not yet fetched the fork's step {known_step}. The approval counts only "
            f"if the parent had the same amendments with from_step up to {known_step}."
        )
    outcome = "This commits"
    if run.last_step <= known_step:
        outcome = f"No further step commits, and the run ends at step {known_step},"
    print(
        f"{outcome} once {get_majority(member_count)} of the {member_count} "
        f"members have approved the list with digest {approval.digest}. "
        f"It lapses if step {max(first_step, known_step + 1)} commits first."
    )


def _print_pending_changes(peer_directory: Path) -> None:
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.directory.members import describe_change, read_membership
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.mesh.decisions.commands import ApproveMembers

    own, members = read_decisions(peer_directory), read_membership(peer_directory)[1]
    changes, upgrades = own.preview.list_pending_changes(), own.preview.list_staged_upgrades()
    upgrades = {
        version: staged
        for version, staged in upgrades.items()
        if any(upgrade.old_version == get_version() for upgrade in staged.values())
    }
    print(f"Pending as of step {own.state.position[0]}: {len(changes) + len(upgrades)}")

    def print_tally(label: str, names: list[str], needed_count: int) -> None:
        tally = f"approved by {len(names)} of {len(members)}, needs {needed_count}"
        print(f"\n{label}  {tally}: {', '.join(names)}")

    for change, names in changes:
        print_tally(change.digest, names, get_majority(len(members)))
        if isinstance(change, ApproveMembers):
            print(f"Members: {describe_change(members, change.members)}")
        else:
            lists = own.state.amendments, change.amendments or ()
            text = _describe_difference(*lists, ("Revokes", "Adds"))
            print(text or "Keeps the committed amendments.")
    for version, staged in upgrades.items():
        print_tally(version, list(staged), own.state.upgrade_quorum)
        steps = " or ".join(map(str, sorted({upgrade.step for upgrade in staged.values()})))
        print(f"Upgrades to version {version} after step {steps}.")
    if own.unlogged_requests and (changes or upgrades):
        print("\nThis includes decisions of this lab that are not logged yet.")


def _describe_difference(old: Amendments, new: Amendments, headings: tuple[str, str]) -> str:
    """`headings` are those of the removed and of the added amendments."""
    parts = zip(headings, (_subtract(old, new), _subtract(new, old)), strict=True)
    return "".join(
        f"{heading}:{format_amendments(part)}" for heading, part in parts if part
    ).strip()


def _withdraw_approval(peer_directory: Path) -> None:
    """`--approve` also joins a change of members, so that is included if it was approved last."""
    from burstmesh.cli.decisions import withdraw_approval
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.mesh.decisions.commands import ApproveMembers

    own = read_decisions(peer_directory)
    listed, members = own.find_approval("amendments"), own.find_approval("members")
    approvals = [a for a in own.preview.approvals.values() if a is listed or a is members]
    last = approvals[-1] if approvals else None
    if isinstance(last, ApproveMembers) and last.is_joined:
        outstanding = [a for a in (listed, last) if a and own.preview.is_outstanding(a)]
        selected = outstanding or [last]
    elif listed:
        selected = [listed]
    else:
        raise InputError(
            f"{peer_directory} has no approval to withdraw; if it is from a backup, repeat this "
            "command once its peer has recovered"
        )
    for approval in selected:
        withdraw_approval(peer_directory, approval)


def _subtract(amendments: Amendments, others: Amendments) -> Amendments:
    return tuple(a for a in amendments if not any(is_equivalent((a,), (b,)) for b in others))


def _print_amendments(peer_directory: Path) -> None:
    from burstmesh.directory.amendments import check_latest_amendments, read_reported_amendments
    from burstmesh.directory.decisions import read_decisions
    from burstmesh.mesh.decisions.commands import format_digest

    step, committed = read_reported_amendments(peer_directory)
    print(f"# Committed as of step {step}: {len(committed)}{format_amendments(committed)}".strip())
    own = read_decisions(peer_directory)
    if approval := own.find_approval("amendments"):
        is_change = approval.digest != format_digest(hash_amendments(committed))
        has_committed = own.state.committed_at.get(approval.digest, (-1, 0)) >= approval.base
        if is_change and own.preview.is_outstanding(approval):
            print("# This lab's approval of another list waits for a majority.")
        elif is_change and not has_committed:
            print("# This lab's approval of another list has lapsed or been superseded.")
    check_latest_amendments(peer_directory)
