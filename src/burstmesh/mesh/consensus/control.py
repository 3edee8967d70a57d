"""Takes requests for control entries from their submission to every member's log.

A peer sends its request to all members that it reaches, until it has logged the entry. So a new
leader already has the request, and a mesh without a next step knows that it needs a leader.

A fencing peer submits a `Fence`. See mesh/consensus/recovery.py.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial

import msgspec

from burstmesh.config.amendments import MAX_LIST_BYTES
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import has_recovery_quorum
from burstmesh.mesh.decisions.commands import Command, Decision, Fence, decode_command
from burstmesh.mesh.messages import ControlEntries, FetchEntries, Heartbeat, Submit
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.runtime import Runtime
from burstmesh.storage.log import RecordLog
from burstmesh.training.record import ControlEntry, SlotId

MAX_ENTRIES_BEFORE_STEP = 16
"""A step that is ready waits only until this many entries precede it."""
MAX_ENTRIES_PER_REPLY = 16
RESEND_INTERVAL_S = 1.0
REQUEST_EXPIRY_INTERVAL_COUNT = 5
"""Another member's request is dropped once it has not been repeated for this many intervals."""
RESEND_BYTES_PER_S = 100_000
"""A large request is repeated less often, so that it cannot fill a slow link."""
MAX_LIST_ENTRY_BYTES = 2 * MAX_LIST_BYTES
"""A list of amendments is logged only if the entries between two records then fit in this."""
MAX_ENTRY_BYTES = MAX_LIST_ENTRY_BYTES + (2 << 20)
"""Further entries wait for a step. Its record holds them and a list, and must fit 16 MiB."""
_ENTRY_HEADER_BYTES = 192


class ControlLog:
    def __init__(
        self,
        runtime: Runtime,
        log: RecordLog,
        consensus: Consensus,
        neighbors: Neighbors,
        disk: DiskQueue,
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` is called after an entry is logged, and when the fence is complete."""
        self.compact_command: Callable[[Command, bool], Command] = lambda command, _: command
        """See `DecisionTracker.compact_command`."""
        self._runtime = runtime
        self._log = log
        self._consensus = consensus
        self._neighbors = neighbors
        self._disk = disk
        self._on_change = on_change
        self._requests: dict[tuple[str, int], tuple[Submit, float]] = {}
        """By member and request id, oldest first. Each has the time at which it expires."""
        self._resend_times: dict[int, float] = {}
        self._decision_ids: set[int] = set()
        self._is_writing = False

    @property
    def has_requests(self) -> bool:
        has_request = any(key not in self._log.request_slots for key in self._requests)
        return self._consensus.has_accepted_entry or (has_request and not self.is_full)

    @property
    def is_full(self) -> bool:
        return self._count_entry_bytes() > MAX_ENTRY_BYTES

    @property
    def head(self) -> SlotId:
        """The last slot that the log holds without a gap after the committed step."""
        step = self._consensus.state.committed_step
        gap_step = next((lost for lost in self._log.list_lost_steps() if lost > step), None)
        return self._log.get_last_slot(gap_step - 1 if gap_step else self._log.head.step)

    @property
    def allows_new_step(self) -> bool:
        """Whether this leader may propose a record that it has not inherited."""
        consensus = self._consensus
        is_entry_due = self.has_requests and consensus.state.control_count < MAX_ENTRIES_BEFORE_STEP
        fenced_count = 1 + sum(map(_is_fenced, self._get_members().values()))
        return (
            consensus.is_slot_free
            and not (is_entry_due or consensus.state.is_fencing)
            and fenced_count >= get_majority(len(consensus.members))
        )

    def submit_command(self, request_id: int, command: Command) -> None:
        """Request an entry until `RecordLog.request_slots` has it. A repeat adds no second one."""
        request = Submit(request_id, self._neighbors.name, msgspec.msgpack.encode(command))
        if (key := (request.member, request_id)) not in self._requests:
            self._requests[key] = request, math.inf
            self._send_request(request)

    def set_decisions(self, decisions: Mapping[int, Decision]) -> None:
        """Submit `decisions`, by request id, and no longer repeat those of the previous call."""
        for request_id in self._decision_ids - decisions.keys():
            self._requests.pop((self._neighbors.name, request_id), None)
        self._decision_ids = set(decisions)
        for request_id, decision in decisions.items():
            self.submit_command(request_id, decision)

    def handle_request(self, sender: str, request: Submit, leader: str | None) -> None:
        members = self._get_members()
        if sender not in members or request.member == self._neighbors.name:
            return
        lifetime_s = REQUEST_EXPIRY_INTERVAL_COUNT * _get_resend_interval_s(request)
        expires_at = self._runtime.get_time() + lifetime_s
        self._requests[request.member, request.request_id] = request, expires_at
        is_direct = leader in (sender, self._neighbors.name, *members[sender].links.live_members)
        if leader and sender == request.member and not is_direct:
            self._neighbors.send(leader, request)

    def handle_fetch(self, sender: str, head: SlotId) -> None:
        entries = self._log.get_control_entries(head.step)[head.index :]
        self._neighbors.send(sender, ControlEntries(entries[:MAX_ENTRIES_PER_REPLY]))

    def append_entries(self, entries: tuple[ControlEntry, ...]) -> None:
        """Log the committed `entries`, if they continue the log."""

        def finish_write() -> None:
            self._is_writing = False
            self._on_change()

        if entries and entries[0].parent_id == self.head and not self._is_writing:
            self._is_writing = True
            self._disk.submit(partial(self._log.append_control_entries, entries), finish_write)

    def handle_tick(self) -> None:
        now, head, reachable = self._runtime.get_time(), self.head, self._neighbors.reachable
        self._requests = {
            key: (request, expires_at)
            for key, (request, expires_at) in self._requests.items()
            if key not in self._log.request_slots and now < expires_at
        }
        for request_id, resend_at in list(self._resend_times.items()):
            if not (known := self._requests.get((self._neighbors.name, request_id))):
                del self._resend_times[request_id]
            elif now >= resend_at:
                self._send_request(known[0])
        for name, heartbeat in reachable.items() if not self._is_writing else ():
            if heartbeat.log.head.step == head.step and heartbeat.log.head.index > head.index:
                self._neighbors.send(name, FetchEntries(head))

    def advance_slot(self, is_log_complete: bool) -> None:
        """Do what the present facts allow for the open slot and the fence. Calls are idempotent.

        Without `is_log_complete`, the next step's record is known to be committed already.
        """
        consensus = self._consensus
        if consensus.state.is_fencing:
            self._advance_fence(consensus.state.fence_id)
        head = consensus.state.head
        if isinstance(consensus.chosen, ControlEntry):
            self.append_entries((consensus.chosen,))
        elif isinstance(consensus.inherited, ControlEntry):
            consensus.propose(consensus.inherited)
        elif consensus.is_leader and consensus.is_slot_free and is_log_complete:
            keys = (key for key in self._requests if key not in self._log.request_slots)
            if (key := next(keys, None)) and head == self.head and not self.is_full:
                request = self._requests[key][0]
                fields = request.request_id, request.member, self._encode_logged(request.command)
                consensus.propose(ControlEntry(head.step, head.index + 1, head.digest, *fields))

    def list_fence_holders(self) -> list[str]:
        """Return the other members that are known to have logged this peer's fence."""
        key = self._neighbors.name, self._consensus.state.fence_id
        slot = self._log.request_slots.get(key)
        return [n for n, h in self._get_prefix_members().items() if slot and h.log.head >= slot]

    def _send_request(self, request: Submit) -> None:
        interval_s = _get_resend_interval_s(request)
        self._resend_times[request.request_id] = self._runtime.get_time() + interval_s
        self._neighbors.broadcast(request)

    def _count_entry_bytes(self) -> int:
        entries = self._log.get_control_entries(self._log.head.step)
        return sum(_ENTRY_HEADER_BYTES + len(entry.command) for entry in entries)

    def _encode_logged(self, command: bytes) -> bytes:
        has_room = self._count_entry_bytes() + len(command) <= MAX_LIST_ENTRY_BYTES
        try:
            return msgspec.msgpack.encode(self.compact_command(decode_command(command), has_room))
        except msgspec.DecodeError:
            return b""  # `apply_entry` refuses it.

    def _advance_fence(self, fence_id: int) -> None:
        consensus = self._consensus
        fenced_count = sum(map(_is_fenced, self._get_prefix_members().values()))
        counts = fenced_count, len(self.list_fence_holders())
        if has_recovery_quorum(len(consensus.members), len(consensus.absent_names), *counts):
            consensus.finish_fence()
            self._requests.pop((consensus.name, fence_id), None)
            self._runtime.record_event("fence", consensus.step)
            self._runtime.call_later(0, self._on_change)
        elif (consensus.name, fence_id) not in self._log.request_slots:
            self.submit_command(fence_id, Fence())

    def _get_members(self) -> Mapping[str, Heartbeat]:
        """Return the heartbeats of the other members that are reachable and may vote."""
        consensus, reachable = self._consensus, self._neighbors.reachable
        names = (name for name in consensus.members if name not in consensus.absent_names)
        return {name: reachable[name] for name in names if name in reachable}

    def _get_prefix_members(self) -> Mapping[str, Heartbeat]:
        """Return those of `_get_members` whose logs are prefixes of this peer's."""
        head = self.head
        return {
            name: heartbeat
            for name, heartbeat in self._get_members().items()
            if heartbeat.log.head <= head and not self._log.is_contradicted(heartbeat.log.head)
        }


def _get_resend_interval_s(request: Submit) -> float:
    return max(RESEND_INTERVAL_S, len(request.command) / RESEND_BYTES_PER_S)


def _is_fenced(heartbeat: Heartbeat) -> bool:
    return heartbeat.is_ready and not heartbeat.log.is_fencing
