"""Checks and announces whether a peer can execute its lab's open approval of an upgrade."""

import contextlib
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path

from burstmesh.config.approvals import UpgradeApproval
from burstmesh.directory.approval_files import read_upgrade_approval_file
from burstmesh.errors import InputError
from burstmesh.mesh.messages import UpgradeReadiness
from burstmesh.mesh.node import MeshNode
from burstmesh.peer.upgrade import check_upgrade_readiness

PROGRAM_CHECK_INTERVAL_S = 60.0
"""How often the check repeats, since an operator may update or repair the approved program."""
FIRST_CHECK_TIMEOUT_S = 5.0
"""An approval whose first check takes longer is announced as not executable until it ends."""


class ReadinessChecker:
    def __init__(
        self, directory: Path, node: MeshNode, warn_once: Callable[[str, Exception], None]
    ) -> None:
        self._directory, self._node, self._warn_once = directory, node, warn_once
        self._checked_sequence: int | None = None
        self._announced_sequence: int | None = None
        self._check: Future[UpgradeReadiness | None] | None = None
        self._started_at = 0.0

    def announce_initial_readiness(self) -> None:
        """Block for at most FIRST_CHECK_TIMEOUT_S."""
        with contextlib.suppress(InputError):  # Each reload reports an invalid approval file.
            if (approval := read_upgrade_approval_file(self._directory)) and approval.is_open:
                self._start_check(approval.sequence)
                assert self._check
                if wait([self._check], FIRST_CHECK_TIMEOUT_S).not_done:
                    self._announce_readiness(UpgradeReadiness(approval.sequence, False))
                self.poll_check(approval)

    def poll_check(self, approval: UpgradeApproval) -> bool:
        """Start or finish a check of `approval`. Return whether it may enter the ledger.

        The members count an open approval without an announcement, so that must come first.
        """
        if not approval.is_open:
            return True
        is_repeat_due = time.monotonic() - self._started_at >= PROGRAM_CHECK_INTERVAL_S
        if approval.sequence != self._checked_sequence or (is_repeat_due and not self._check):
            self._start_check(approval.sequence)
            if approval.sequence != self._announced_sequence:
                # The members stop counting the approval that this one replaces.
                pending = UpgradeReadiness(approval.sequence, False, is_pending=True)
                self._node.announce_upgrade_readiness(pending)
        elif self._check and self._check.done():
            readiness, self._check = self._check.result(), None
            if readiness and readiness.sequence == approval.sequence:
                self._announce_readiness(readiness)
            else:  # The check has read another file than the caller.
                self._checked_sequence = None
        is_timed_out = time.monotonic() - self._started_at >= FIRST_CHECK_TIMEOUT_S
        if is_timed_out and approval.sequence != self._announced_sequence:
            self._announce_readiness(UpgradeReadiness(approval.sequence, False))
        return approval.sequence == self._announced_sequence

    def _start_check(self, sequence: int) -> None:
        """Use a daemon thread, so that a hung program delays neither later checks nor the exit."""

        def run_check() -> None:
            try:
                check.set_result(check_upgrade_readiness(self._directory, self._warn_once))
            except Exception as error:
                check.set_exception(error)

        check: Future[UpgradeReadiness | None] = Future()
        self._check, self._checked_sequence, self._started_at = check, sequence, time.monotonic()
        threading.Thread(target=run_check, name="upgrade-check", daemon=True).start()

    def _announce_readiness(self, readiness: UpgradeReadiness) -> None:
        self._announced_sequence = readiness.sequence
        self._node.announce_upgrade_readiness(readiness)
