"""Passes a lab's approvals from their files to its running peer."""

import logging
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.amendments import is_equivalent
from burstmesh.config.approvals import (
    ApprovalSet,
    UpgradeApproval,
    get_approver_id,
)
from burstmesh.config.members import Member
from burstmesh.directory import approval_files
from burstmesh.errors import InputError
from burstmesh.mesh.node import MeshNode
from burstmesh.peer.readiness_checker import ReadinessChecker

logger = logging.getLogger(__name__)


class ApprovalLoader:
    def __init__(
        self,
        directory: Path,
        own_member: Member,
        node: MeshNode,
        readiness_checker: ReadinessChecker,
        warn_once: Callable[[str, Exception], None],
    ) -> None:
        self._directory = directory
        self._own_member = own_member
        self._node = node
        self._readiness_checker = readiness_checker
        self._warn_once = warn_once
        self._outstanding_sequence: int | None = None
        self._is_first_load = True
        node.ledger.add_approvals(approval_files.load_ledger(directory))

    def reload_approvals(self) -> None:
        """The first call raises InputError for an unreadable file of an outstanding approval."""
        for file_name, read_file in approval_files.OWN_APPROVAL_READERS.items():
            try:
                own = read_file(self._directory)
                if isinstance(own, UpgradeApproval) and not self._readiness_checker.poll_check(own):
                    continue
                self._node.ledger.add_approvals(ApprovalSet.from_member(self._own_member, own))
            except InputError as error:
                if self._is_first_load and self._has_outstanding_approval(file_name):
                    raise InputError(
                        f"{error}; {file_name} may have withdrawn this lab's earlier approval, so "
                        "repair it, or delete it and repeat the lab's last approval or withdrawal"
                    ) from None
                self._warn_once(file_name, error)
        self._is_first_load = False
        self._report_lapse()

    def _has_outstanding_approval(self, file_name: str) -> bool:
        node, own_id = self._node, get_approver_id(self._own_member)
        if file_name == approval_files.AMENDMENT_APPROVAL_FILE_NAME:
            amendment = node.ledger.approvals.amendments.get(own_id)
            return amendment is not None and amendment.is_outstanding(node.amendments.history)
        if file_name == approval_files.MEMBER_APPROVAL_FILE_NAME:
            change = node.ledger.approvals.members.get(own_id)
            return change is not None and change.is_outstanding(node.membership.step)
        return False

    def _report_lapse(self) -> None:
        approvals, history = self._node.ledger.approvals, self._node.amendments.history
        if not (approval := approvals.amendments.get(get_approver_id(self._own_member))):
            return
        if approval.is_outstanding(history):
            self._outstanding_sequence = approval.sequence
        elif self._outstanding_sequence == approval.sequence:
            self._outstanding_sequence = None
            if not is_equivalent(approval.amendments, history.amendments):
                logger.warning("this lab's approval of amendments has lapsed without a majority")
