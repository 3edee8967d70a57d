"""Tells the operator whether the withdrawal of an approval came in time."""

import time
from collections.abc import Callable
from pathlib import Path

from burstmesh.directory import approval_files
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerNotRunningError, fetch_status

CONFIRMATION_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.1


def confirm_withdrawal(
    peer_directory: Path, digest: str, read_committed_digest: Callable[[], str]
) -> None:
    """Raise InputError if the withdrawn change with `digest` commits all the same."""
    proposed_digests = _wait_for_replication(peer_directory)
    if digest in (*(proposed_digests or ()), read_committed_digest()):
        raise InputError(
            f"too late to withdraw: change {digest} is committed, or proposed for the next step; "
            "once it is committed, a majority can approve its reversal"
        )
    if proposed_digests is None:
        print(
            f"Withdrew the approval of change {digest}. The peer is not running, so it cannot "
            "tell whether the others have committed that change since it stopped."
        )
    else:
        print(f"Withdrew the approval of change {digest}. Other labs' approvals still count.")


def _wait_for_replication(peer_directory: Path) -> list[str] | None:
    """Wait until the reachable members hold this lab's decisions, and the peer their steps.

    Return the digests of the changes that were proposed before that and are not committed yet,
    or None if the peer is not running.
    """
    sequences = approval_files.load_all_approvals(peer_directory).sequences
    deadline, required_step = time.monotonic() + CONFIRMATION_TIMEOUT_S, None
    while time.monotonic() < deadline:
        try:
            status = fetch_status(peer_directory)
        except PeerNotRunningError:
            return None
        approvals = status.approvals
        is_replicated = approvals.sequences.includes(sequences) and not approvals.outdated_members
        if is_replicated and required_step is None:
            required_step = approvals.known_step
        if required_step is not None and status.step >= required_step:
            return approvals.proposed_digests
        time.sleep(POLL_INTERVAL_S)
    raise InputError(
        f"the decision is saved, but the peer in {peer_directory} has not confirmed within "
        f"{CONFIRMATION_TIMEOUT_S:.0f} s that it came in time; see `burstmesh status`"
    )
