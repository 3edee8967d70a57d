"""A lab's own requests, which it stores so that none is lost while no majority logs them.

The lab keeps its latest request of each subject, and its peer submits each that the log lacks.
Revocations and exclusions take effect in the lab at once, through `LabDecisions.preview`.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from burstmesh.config.members import Member, get_approver_id
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import (
    Approval,
    ApprovalSubject,
    Decision,
    ExcludeHost,
    Invite,
    ReadmitHost,
    Redeem,
    Revoke,
    RevokeAll,
    Withdraw,
)
from burstmesh.mesh.decisions.state import DecisionState, LabState, record_decision
from burstmesh.pool.fault_records import FaultRecord, FaultRecords

MAX_REPLACED_ID_COUNT = 64


class Request(NamedTuple):
    request_id: int
    decision: Decision

    @property
    def is_for_founder(self) -> bool:
        """Founders join before the log begins, so it never has their invitations."""
        decision = self.decision
        invitation = decision.invitation if isinstance(decision, Invite) else None
        is_redemption = isinstance(decision, Redeem) and decision.is_for_founder
        return is_redemption or bool(invitation and invitation.is_for_founder)


class RequestFile(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    requests: tuple[Request, ...] = ()
    quarantines: tuple[FaultRecord, ...] = ()
    is_incomplete: bool = False
    """See `FaultRecords`. Both concern only the lab's own pool, so they are not logged."""
    known_amendments: Amendments = ()
    """The latest committed list. A start without data/ needs it to accept deleted corpus files."""
    is_migrated: bool = True
    """False while an earlier release may still change the files that it keeps decisions in."""

    def has_request(self, request_id: int) -> bool:
        return any(request_id in (i, *decision.replaced_ids) for i, decision in self.requests)

    def add_request(self, request_id: int, decision: Decision) -> Self:
        """Replace the request of the same subject. A repeated `request_id` changes nothing."""
        if self.has_request(request_id):
            return self
        kept = []
        for request in self.requests:
            if request.decision.subject == decision.subject:
                ids = (*request.decision.replaced_ids, request.request_id)
                decision = replace(decision, replaced_ids=ids[-MAX_REPLACED_ID_COUNT:])
            elif not (isinstance(decision, RevokeAll) and isinstance(request.decision, Revoke)):
                kept.append(request)
        return replace(self, requests=(*kept, Request(request_id, decision)))


@dataclass(frozen=True)
class LabDecisions:
    """What the lab of `member` knows: the state of its log, and its own requests."""

    member: Member
    state: DecisionState
    file: RequestFile

    @cached_property
    def unlogged_requests(self) -> list[Request]:
        """Those that the peer has to submit, signed with its present approver id."""
        return [request for request in self._list_unapplied() if not request.is_for_founder]

    @cached_property
    def preview(self) -> DecisionState:
        """The state with the lab's unlogged requests. They complete no majority there."""
        state = self.state
        for request in self._list_unapplied():
            state = record_decision(state, self.member.name, *request)
        return state

    @property
    def lab(self) -> LabState:
        return self.preview.get_lab(self.member.name)

    @property
    def fault_records(self) -> FaultRecords:
        return FaultRecords(self.lab.exclusions, self.file.quarantines, self.file.is_incomplete)

    def find_approval(self, subject: ApprovalSubject) -> Approval | None:
        """Return the lab's latest one, outstanding or not, unless the lab has withdrawn it."""
        approval = self.preview.approvals.get((subject, get_approver_id(self.member)))
        return None if isinstance(approval, Withdraw) else approval

    def add_decision(self, request_id: int, decision: Decision) -> RequestFile:
        """Return the new file. Raise InputError if the log as it is would refuse `decision`."""
        file = self.file.add_request(request_id, decision)
        results = LabDecisions(self.member, self.state, file).preview.results
        if error := results.get((self.member.name, request_id)):
            raise InputError(error)
        return file

    def set_fault_records(self, records: FaultRecords, request_ids: Iterator[int]) -> RequestFile:
        """Return the file with the requests that change `fault_records` into `records`."""
        file = replace(
            self.file, quarantines=records.quarantines, is_incomplete=records.is_incomplete
        )
        changed = {*records.exclusions} ^ {*self.lab.exclusions}
        for name in sorted({record.host.name for record in changed}):
            decision: Decision = ReadmitHost(host_name=name)
            if kept := tuple(record for record in records.exclusions if record.host.name == name):
                decision = ExcludeHost(host_name=name, records=kept)
            file = file.add_request(next(request_ids), decision)
        return file

    def _list_unapplied(self) -> list[Request]:
        return [
            Request(request_id, replace(decision, approver_id=get_approver_id(self.member)))
            for request_id, decision in self.file.requests
            if (self.member.name, request_id) not in self.state.results
        ]
