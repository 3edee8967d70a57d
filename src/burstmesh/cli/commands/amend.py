"""The `amend` command."""

import contextlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.amendments import find_first_change, format_amendments, is_equivalent
from burstmesh.config.approvals import (
    AmendmentApproval,
    MemberApproval,
    get_amendments_digest,
)
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config, load_run_source
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError
from burstmesh.version import get_version

if TYPE_CHECKING:
    from burstmesh.directory.amendments import CommittedAmendments
    from burstmesh.mesh.messages import UpgradeOffer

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
    from burstmesh.directory.approval_files import load_amendment_approval
    from burstmesh.directory.digest_comments import check_inherited_tokens, remove_replaced_digests
    from burstmesh.directory.members import read_membership
    from burstmesh.directory.unconfirmed_mark import remove_unconfirmed_mark

    run, previous = load_run_source(peer_directory), load_amendment_approval(peer_directory)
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
    committed = files.refresh_committed_amendments(peer_directory, committed, approved)
    known = committed.amendments + (previous.amendments if previous else ())
    check_inherited_tokens(peer_directory / "run.toml", approved, known)
    _approve_list(peer_directory, committed, approved, member_count)
    remove_unconfirmed_mark(peer_directory / "run.toml")
    remove_replaced_digests(peer_directory / "run.toml", approved)


def _approve_digest(peer_directory: Path, digest: str) -> None:
    from burstmesh.cli.commands.members import approve_member_list
    from burstmesh.directory.amendments import CommittedAmendments
    from burstmesh.directory.pending_changes import read_pending_changes

    history, members, changes = read_pending_changes(peer_directory)
    match next((change.approval for change in changes if change.digest == digest), None):
        case AmendmentApproval(amendments=amendments):
            committed = CommittedAmendments(history.step, history.amendments)
            _approve_list(peer_directory, committed, amendments, len(members))
        case MemberApproval(membership_step=membership_step, members=new_members):
            approve_member_list(
                peer_directory, membership_step, members, new_members, is_joined=True
            )
        case None:
            raise InputError(
                f"no pending change has digest {digest!r} as of step {history.step}; "
                f"the pending ones are: {', '.join(change.digest for change in changes) or 'none'}"
                "; an upgrade needs `burstmesh upgrade` with this lab's --program"
            )


def _approve_list(
    peer_directory: Path, committed: "CommittedAmendments", approved: Amendments, member_count: int
) -> None:
    from burstmesh.config.peer import load_peer_config
    from burstmesh.directory import amendments as files
    from burstmesh.directory.approval_files import load_amendment_approval
    from burstmesh.mesh.consensus.paxos import get_majority
    from burstmesh.peer.control.client import submit_approval
    from burstmesh.worker.amended_plans import check_amended_memory

    run = replace(load_run_source(peer_directory), amendments=approved)
    cap_bytes = load_peer_config(peer_directory).launcher.memory_cap_bytes
    check_amended_memory(run, committed.amendments, cap_bytes)
    previous = load_amendment_approval(peer_directory)
    files.save_amendment_approval(peer_directory, committed, approved, submit_approval)
    history = files.read_amendment_history(peer_directory)
    # The operator knowingly revokes a previous list that was committed, or voted for, before.
    known_lists = (approved, committed.amendments)
    if previous and not any(is_equivalent(previous.amendments, known) for known in known_lists):
        is_committed_since = any(
            step >= committed.step and is_equivalent(previous.amendments, amendments)
            for step, amendments in history.changes.items()
        )
        if previous.is_outstanding(history) or is_committed_since:
            _confirm_withdrawal(peer_directory, previous, is_replaced=True)
    if (first_step := find_first_change(committed.amendments, approved)) is None:
        print("the approved amendments are already committed")
        return
    print(_describe_difference(committed.amendments, approved, ("Revoked", "Approved")))
    known_step = max(committed.step, history.fork_step or 0)
    if first_step <= known_step:
        print(
            f"This lab has not yet fetched the fork's step {known_step}. The approval counts only "
            f"if the parent had the same amendments with from_step up to {known_step}."
        )
    last_step = run.last_step
    outcome = "This commits with the next step"
    if last_step <= known_step:
        outcome = f"No further step commits, and the run ends at step {known_step},"
    print(
        f"{outcome} after {get_majority(member_count)} of the {member_count} "
        f"members have approved the list with digest {get_amendments_digest(approved)}. "
        f"It lapses if step {max(first_step, known_step + 1)} commits first."
    )


def _print_pending_changes(peer_directory: Path) -> None:
    from burstmesh.directory.members import describe_change
    from burstmesh.directory.pending_changes import read_pending_changes
    from burstmesh.mesh.consensus.paxos import get_majority

    history, members, changes = read_pending_changes(peer_directory)
    upgrades, problem = _fetch_staged_upgrades(peer_directory)
    print(f"Pending as of step {history.step}: {len(changes) + len(upgrades)}")

    def print_tally(label: str, names: list[str]) -> None:
        print(
            f"\n{label}  approved by {len(names)} of {len(members)}, "
            f"needs {get_majority(len(members))}: {', '.join(names)}"
        )

    for digest, approval, names in changes:
        print_tally(digest, names)
        match approval:
            case AmendmentApproval(amendments=amendments):
                text = _describe_difference(history.amendments, amendments, ("Revokes", "Adds"))
                print(text or "Keeps the committed amendments.")
            case MemberApproval():
                print(f"Members: {describe_change(members, approval.members)}")
    for version, offers in upgrades.items():
        print_tally(version, list(offers))
        steps = " or ".join(map(str, sorted({offer.step for offer in offers.values()})))
        print(f"Upgrades to version {version} after step {steps}.")
        if problem:
            print(f"Cannot tell which other labs have staged it: {problem}")
        if names := [name for name, offer in offers.items() if offer.state == "failed"]:
            print(f"Not counted, since their peers cannot execute it: {', '.join(names)}")


def _fetch_staged_upgrades(path: Path) -> tuple[dict[str, dict[str, "UpgradeOffer"]], str]:
    """Return them by version and member name, and why only this lab's is known, if so."""
    from burstmesh.directory.upgrades import load_upgrades
    from burstmesh.mesh.messages import UpgradeOffer
    from burstmesh.monitoring.status import fetch_status

    offers, problem = {}, ""
    try:
        offers = fetch_status(path).approvals.upgrades
    except InputError as error:
        problem = str(error)
        if staged := load_upgrades(path).get_staged(get_version()):
            offer = UpgradeOffer(staged.step, staged.new_version, "staged")
            offers = {load_peer_config(path).name: offer}
    upgrades: dict[str, dict[str, UpgradeOffer]] = {}
    for name, offer in offers.items():
        upgrades.setdefault(offer.version, {})[name] = offer
    return upgrades, problem


def _describe_difference(old: Amendments, new: Amendments, headings: tuple[str, str]) -> str:
    """`headings` are those of the removed and of the added amendments."""
    parts = zip(headings, (_subtract(old, new), _subtract(new, old)), strict=True)
    return "".join(
        f"{heading}:{format_amendments(part)}" for heading, part in parts if part
    ).strip()


def _withdraw_approval(peer_directory: Path) -> None:
    from burstmesh.cli.withdrawal import submit_withdrawal

    approvals = _select_withdrawn(peer_directory)
    if not approvals:
        raise InputError(f"{peer_directory} has no approval to withdraw")
    for approval in approvals:
        if isinstance(approval, MemberApproval) or not _keep_revocation(peer_directory, approval):
            submit_withdrawal(peer_directory, approval)
    for approval in approvals:
        if isinstance(approval, MemberApproval) or approval.is_change:
            _confirm_withdrawal(peer_directory, approval)
        else:
            print("Withdrew the approval, which changed nothing.")


def _keep_revocation(peer_directory: Path, approval: AmendmentApproval) -> bool:
    """Replace `approval` of another extension with the list that has ended the run, if one has."""
    from burstmesh.directory import amendments as files
    from burstmesh.peer.control.client import submit_approval

    history = files.read_amendment_history(peer_directory)
    ending_list = None
    with contextlib.suppress(InputError):  # An invalid file must not prevent a withdrawal.
        ending_list = files.read_ending_list(peer_directory, history)
    if (
        ending_list is None
        or not approval.is_outstanding(history)
        or is_equivalent(approval.amendments, ending_list)
        or find_first_change(history.amendments, approval.amendments) != history.step + 1
    ):
        return False
    committed = files.CommittedAmendments(history.step, history.amendments)
    files.save_amendment_approval(peer_directory, committed, ending_list, submit_approval)
    print(
        f"The committed extension from step {history.step + 1} stays revoked. "
        "Repeat --withdraw to withdraw this lab's revocation too."
    )
    return True


def _select_withdrawn(peer_directory: Path) -> list[AmendmentApproval | MemberApproval]:
    """`--approve` also joins a change of members, so that is included if it was approved last."""
    from burstmesh.directory.amendments import read_amendment_history
    from burstmesh.directory.approval_files import (
        JOINED_DIGEST_FILE_NAME,
        load_amendment_approval,
        load_member_approval,
    )
    from burstmesh.directory.members import read_membership

    listed, members = load_amendment_approval(peer_directory), load_member_approval(peer_directory)
    path = peer_directory / JOINED_DIGEST_FILE_NAME
    is_joined = members and path.exists() and path.read_bytes() == members.digest.encode()
    if (
        not (members and is_joined)
        or members.is_withdrawn
        or (listed and listed.sequence > members.sequence)
    ):
        return [listed] if listed else []
    history = read_amendment_history(peer_directory)
    if not (listed and listed.is_change and listed.is_outstanding(history)):
        return [members]
    is_pending = members.is_outstanding(read_membership(peer_directory)[0])
    return [listed, members] if is_pending else [listed]


def _confirm_withdrawal(
    peer_directory: Path, approval: AmendmentApproval | MemberApproval, is_replaced: bool = False
) -> None:
    from burstmesh.cli.withdrawal import confirm_withdrawal

    confirm_withdrawal(peer_directory, approval, is_replaced)


def _subtract(amendments: Amendments, others: Amendments) -> Amendments:
    return tuple(a for a in amendments if not any(is_equivalent((a,), (b,)) for b in others))


def _print_amendments(peer_directory: Path) -> None:
    from burstmesh.directory.amendments import (
        check_latest_amendments,
        read_amendment_history,
        read_ending_list,
    )
    from burstmesh.directory.approval_files import load_amendment_approval

    history = read_amendment_history(peer_directory)
    step, committed = history.step, history.amendments
    if (ending_list := read_ending_list(peer_directory, history)) is not None:
        committed = ending_list
        print(f"# A majority has revoked the extension from step {step + 1}.")
    print(f"# Committed as of step {step}: {len(committed)}{format_amendments(committed)}".strip())
    approval = load_amendment_approval(peer_directory)
    if approval and not (approval.is_withdrawn or is_equivalent(approval.amendments, committed)):
        is_outstanding = approval.is_outstanding(history)
        outcome = "waits for a majority" if is_outstanding else "has lapsed or been superseded"
        has_committed = any(
            is_equivalent(approval.amendments, amendments)
            for step, amendments in history.changes.items()
            if step > (approval.base_step or 0)
        )
        if is_outstanding or not has_committed:
            print(f"# This lab's approval of another list {outcome}.")
    check_latest_amendments(peer_directory)
