"""Submits an operator's decision, and says whether the log has it."""

import sys
from pathlib import Path

from burstmesh.directory.decisions import draw_request_id
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Approval, Decision, Withdraw
from burstmesh.peer.control.client import NOT_RUNNING_REASON, submit_request
from burstmesh.peer.control.requests import AnyRequest, SubmitDecision

WITHDRAWAL_TIMEOUT_S = 120.0


def log_decision(peer_directory: Path, decision: Decision) -> bool:
    """Return whether it is logged. Raise InputError if it is refused."""
    request = SubmitDecision(request_id=draw_request_id(), decision=decision)
    return log_request(peer_directory, request)


def log_request(peer_directory: Path, request: AnyRequest) -> bool:
    if reason := submit_request(peer_directory, request).unlogged_reason:
        note = (
            f"the decision is saved in {peer_directory}, but not logged yet, since {reason}. "
            "The peer submits it once it reaches a majority"
        )
        if request.waits_for_majority and reason != NOT_RUNNING_REASON:
            raise InputError(f"{note}; until then the change can still commit")
        print(f"note: {note}", file=sys.stderr)
    return not reason


def withdraw_approval(peer_directory: Path, approval: Approval) -> None:
    """Raise InputError if the change has committed, or if a running peer cannot log this."""
    withdrawal = Withdraw(subject=approval.subject, base=approval.base, digest=approval.digest)
    log_withdrawal(peer_directory, withdrawal, f"the approval of change {approval.digest}")


def log_withdrawal(peer_directory: Path, withdrawal: Decision, description: str) -> None:
    """The others count what it withdraws until it is logged, so wait for a running peer."""
    request = SubmitDecision(
        request_id=draw_request_id(),
        decision=withdrawal,
        timeout_s=WITHDRAWAL_TIMEOUT_S,
        waits_for_majority=True,
    )
    outcome = "Other labs' approvals still count."
    if not log_request(peer_directory, request):
        outcome = "The peer is not running, so the others can commit that change until it does."
    print(f"Withdrew {description}. {outcome}")
