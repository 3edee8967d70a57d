"""The checks of promises P1 to P4. P5 is checked in each simulated worker.

The checker keeps its own copy of the state, and reads the peers' disks as a power loss would leave
them. It trusts nothing that a peer says about itself.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.decisions.state import DecisionState, apply_step
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.node import MeshNode
from burstmesh.runtime import Buffer
from burstmesh.storage.defects import find_file_defects
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.log_entries import abbreviate_record
from burstmesh.storage.snapshots import compute_header
from burstmesh.storage.store import RestoredState, Store
from burstmesh.testbed.simulator.decision_checker import DecisionChecker
from burstmesh.testbed.simulator.engine import MAX_SHARDS, compute_tags
from burstmesh.testbed.simulator.peer import (
    SimulatedPeer,
    create_initial_state,
    get_run_identity,
    restore_state,
)
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import Scenario
from burstmesh.testbed.simulator.version_checker import VersionHistory
from burstmesh.testbed.simulator.vote_checker import VoteChecker, read_vote_state
from burstmesh.training.codec import unpack
from burstmesh.training.fixed_point import get_finish_shift
from burstmesh.training.record import ControlEntry, StepRecord
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition


class Checker:
    def __init__(self, scenario: Scenario, founders: Members) -> None:
        self.peers: dict[str, SimulatedPeer] = {}
        self.records: list[StepRecord] = []
        self.control_entries: list[ControlEntry] = []
        """Those that any peer has logged after the last of `records`."""
        self.members = founders
        """The members that decide the next step."""
        self.membership_step = 0
        self.bad_disks: dict[str, int] = {}
        """For each damaged disk, the last step that was committed when it was damaged."""
        self.votes = VoteChecker(get_run_identity(scenario).fingerprint)
        self.decisions = DecisionChecker(DecisionState(members=founders))
        self._scenario, self._founders = scenario, founders
        self._state = create_initial_state(scenario)
        self._versions = VersionHistory(self._state)
        self._reported_steps: dict[str, int] = {}
        self._ever_damaged: set[str] = set()
        self._corrupted_names: set[str] = set()
        self._hardware_fault_counts: Counter[str] = Counter()
        self._corrupt_states: dict[str, TrainingState] = {}
        self._idle_fault_steps: dict[str, int] = {}
        """The last step of the run, for each peer whose memory has changed after that step."""
        self._least_incarnations: dict[str, int] = {}
        self._started_nodes: dict[str, tuple[MeshNode, int]] = {}
        """Each peer's present node, and the last committed step when it first sent a message."""
        self._undamaged_files: dict[str, GradientFiles] = {}

    @property
    def run(self) -> RunConfig:
        """The run with its committed amendments."""
        return self._state.run

    def find_members(self, step: int) -> tuple[int, Members]:
        """Return the members after `step`, and the step that named them."""
        changes = [(r.step, r.members) for r in self.records[:step] if r.members]
        return changes[-1] if changes else (0, self._founders)

    def start_fork(self, state: TrainingState) -> None:
        """Check a fork from now on. None of the parent's votes or later steps counts in it."""
        self._state, self.records = state, self.records[: state.step]
        self.membership_step, self.members = self.find_members(state.step)
        self.votes = VoteChecker(get_run_identity(self._scenario).fingerprint)
        self._reported_steps, self._corrupt_states, self._least_incarnations = {}, {}, {}
        self._idle_fault_steps, self.control_entries = {}, []
        initial = DecisionState(members=self.members, fork_step=state.step)
        amendments = self.records[-1].amendments
        initial = replace(initial, membership_step=self.membership_step)
        self.decisions = DecisionChecker(apply_step(initial, state.step, amendments, None))

    def record_disk_damage(self, peer: SimulatedPeer) -> None:
        self.bad_disks[peer.name] = len(self.records)
        self._ever_damaged.add(peer.name)
        self._corrupted_names.add(peer.name)
        self._reported_steps.pop(peer.name, None)

    def copy_gradients(self, peer: SimulatedPeer) -> None:
        """Call this before damage to a lone member, whose vote commits a step ahead of its log."""
        self._undamaged_files[peer.name] = GradientFiles(peer.disk.copy_synced())

    def record_old_copy(self, peer: SimulatedPeer) -> None:
        """The peer is about to trust an old disk, which is bad until it learns that it is old."""
        self._least_incarnations[peer.name] = self.votes.get_latest_incarnation(peer.name)

    def record_memory_fault(self, peer: SimulatedPeer) -> None:
        """The peer's present state may be wrong until `check_final_state`."""
        assert peer.node
        self._hardware_fault_counts[peer.name] += 1
        self._corrupt_states[peer.name] = peer.node.replica.state
        if peer.node.is_finished:
            self._idle_fault_steps[peer.name] = peer.committed_step

    def record_miscomputation(self, peer: SimulatedPeer) -> None:
        self._hardware_fault_counts[peer.name] += 1
        self.votes.miscomputing_names.add(peer.name)

    def update_bad_disks(self) -> None:
        """A disk stops counting as bad once its peer has recovered and caught up, durably."""
        for name, step in list(self.bad_disks.items()):
            peer = self.peers[name]
            is_ready = peer.node and peer.node.is_ready and not peer.has_unnoticed_corruption
            if is_ready and peer.committed_step >= step:
                vote_state = read_vote_state(peer)
                if (
                    vote_state.is_fenced
                    and vote_state.incarnations[name] >= self._least_incarnations.get(name, 0)
                    and peer.node
                    and vote_state.incarnations == (peer.node.consensus.state.incarnations)
                ):
                    del self.bad_disks[name]

    def check_start(self, peer: SimulatedPeer, store: Store, restored: RestoredState) -> None:
        for entry in store.log.scan_current_entries():
            self._check_record(peer, entry.record)
        self._check_restored_state(peer, restored)

    def check_commit(self, peer: SimulatedPeer, record: StepRecord) -> None:
        self._check_record(peer, record)
        if peer.node and peer.node.replica.fault_count > self._hardware_fault_counts[peer.name]:
            raise ViolationError("progress", f"the healthy {peer.name} is called faulty")
        if not peer.has_unnoticed_corruption:
            self._reported_steps[peer.name] = record.step

    def check_disk(self, peer: SimulatedPeer) -> None:
        """P3: the synced files alone reconstruct every step that the peer has reported."""
        store, restored = restore_state(self._scenario, peer.disk.copy_synced())
        self.check_start(peer, store, restored)
        if peer.name not in self._corrupted_names:
            self._check_verification(peer)

    def check_state(self, peer: SimulatedPeer, state: TrainingState) -> None:
        """P1: the arrays themselves have the committed checksum."""
        if state.step > len(self.records):
            raise ViolationError("P3", f"{peer.name} applied step {state.step} before its commit")
        if state is self._corrupt_states.get(peer.name):
            return
        if state.step and compute_header(state).checksum != self.records[state.step - 1].checksum:
            raise ViolationError("P1", f"{peer.name} holds another state at step {state.step}")

    def check_final_state(self, peer: SimulatedPeer) -> None:
        assert peer.node
        # Only the pass of a later step can find a flipped bit.
        if self._idle_fault_steps.get(peer.name) != peer.committed_step:
            self._corrupt_states.pop(peer.name, None)
        self.check_state(peer, peer.node.replica.state)
        self.check_disk(peer)

    def check_sent_message(self, peer: SimulatedPeer, message: Any) -> None:
        self.votes.check_message(peer, message, self.members, len(self.records) + 1)
        self._check_completion(peer)
        if isinstance(message, Heartbeat) and peer.node and message.log.head.index:
            self._check_control_entries(
                peer, peer.node.context.store.log.get_control_entries(message.log.head.step)
            )
        if isinstance(message, Heartbeat):
            self.decisions.check_peer(peer)

    def _check_control_entries(self, peer: SimulatedPeer, entries: Sequence[ControlEntry]) -> None:
        """P1: a slot has one value. P4: a majority has voted for it. No request is logged twice."""
        for entry in entries:
            known: Sequence[ControlEntry] = self.control_entries
            if entry.step > len(self.records):
                return  # Its step's commit is being applied.
            if entry.step < len(self.records):
                known = self.records[entry.step].control_entries
            elif entry.index > len(known):
                self.votes.check_quorum(peer, entry, self.members)
                earlier = (*(e for record in self.records for e in record.control_entries), *known)
                if any(
                    (e.member, e.request_id) == (entry.member, entry.request_id) for e in earlier
                ):
                    raise ViolationError("P1", f"{peer.name} has logged a request twice: {entry}")
                self.control_entries.append(entry)
                self.decisions.add_entry(entry)
            if entry not in known:
                raise ViolationError("P1", f"{peer.name} has another entry after step {entry.step}")

    def _check_completion(self, peer: SimulatedPeer) -> None:
        """P3: no process calls the run finished before a step that was committed at its start."""
        if not (node := peer.node):
            return
        if self._started_nodes.get(peer.name, (None, 0))[0] is not node:
            self._started_nodes[peer.name] = node, len(self.records)
        step = self._started_nodes[peer.name][1]
        if peer.committed_step < step and node.decisions.is_run_finished:
            raise ViolationError("P3", f"{peer.name} calls the run finished before step {step}")

    def _check_verification(self, peer: SimulatedPeer) -> None:
        """`verify` finds no defect at any moment on a disk that has had none."""
        store, restored = restore_state(self._scenario, peer.disk)
        held_step = store.log.held_step
        defects = list(find_file_defects(store, held_step))
        if restored.head.step < held_step:
            defects.append(f"its files reconstruct step {restored.head.step} of {held_step}")
        if defects:
            raise ViolationError("P3", f"verify rejects the disk of {peer.name}: {defects}")

    def _check_restored_state(self, peer: SimulatedPeer, restored: RestoredState) -> None:
        self.check_state(peer, restored.state)
        if restored.state.step < (reported_step := self._reported_steps.get(peer.name, 0)):
            detail = f"reported step {reported_step}, but its disk gives {restored.state.step}"
            raise ViolationError("P3", f"{peer.name} {detail}")

    def _check_record(self, peer: SimulatedPeer, record: StepRecord) -> None:
        if record.step > len(self.records):
            self._check_control_entries(peer, record.control_entries)
            if list(record.control_entries) != self.control_entries:
                raise ViolationError("P3", f"step {record.step} omits a committed control entry")
            self.control_entries = []
            self.votes.check_quorum(peer, record, self.members)
            self.decisions.add_record(record)
            self._check_amendments(record)
            self._check_gradient(record, self._find_gradient(record))
            self.records.append(record)
            if record.members:
                # A member that joins counts as a bad disk until it has caught up.
                names = {member.name for member in record.members if member not in self.members}
                self.bad_disks |= dict.fromkeys(sorted(names), record.step)
                self.members, self.membership_step = record.members, record.step
        elif record not in (known := self.records[record.step - 1], abbreviate_record(known)):
            raise ViolationError("P1", f"{peer.name} has another record of step {record.step}")

    def _check_amendments(self, record: StepRecord) -> None:
        """P1: no amendment changes a committed step."""
        previous, amendments = self.run.amendments, record.amendments
        if amendments != previous:
            past = [a for a in {*previous} ^ {*amendments} if a.from_step < record.step]
            if past:
                raise ViolationError("P1", f"step {record.step} amends earlier steps: {past}")
            self._state.set_amendments(amendments)
        if record.step > self.run.last_step:
            raise ViolationError("P1", f"step {record.step} is committed after the last step")

    def _find_gradient(self, record: StepRecord) -> list[Buffer]:
        """P3: a majority holds the gradient durably, not counting what disk damage has taken."""
        gradient, holder_names = None, set()
        for member in self.members:
            files = GradientFiles(self.peers[member.name].disk.copy_synced())
            held = files.read_gradient(record.step, record.gradient_hashes)
            if not (gradient := gradient or held) and member.name in self._undamaged_files:
                files = self._undamaged_files[member.name]
                gradient = files.read_gradient(record.step, record.gradient_hashes)
            if held or member.name in self._ever_damaged:
                holder_names.add(member.name)
        self._ever_damaged, holder_count = set(self.bad_disks), len(holder_names)
        if gradient is None or 2 * holder_count <= len(self.members):
            detail = f"is durable on {holder_count} of {len(self.members)} members"
            raise ViolationError("P3", f"the committed step {record.step} {detail}")
        self._check_remaining_holders(record, holder_names)
        return list(self._scenario.layout.convert_from_record_order(gradient))

    def _check_remaining_holders(self, record: StepRecord, holder_names: set[str]) -> None:
        """P3: after a removal, a majority of the remaining members holds the run."""
        if record.members and len(record.members) < len(self.members):
            count = sum(member.name in holder_names for member in record.members)
            if 2 * count <= len(record.members):
                detail = f"is durable on {count} of the {len(record.members)} remaining members"
                raise ViolationError("P3", f"the committed step {record.step} {detail}")

    def _check_gradient(self, record: StepRecord, gradient: list[Buffer]) -> None:
        """P2: every shard occurs once, computed from the step's version. P1: the checksum."""
        state, run, layout = self._state, self.run, self._scenario.layout
        tags = compute_tags(run, layout, record.step, self._versions.get_next_weights(state))
        shift = get_finish_shift(run.get_settings(record.step))
        for chunk, packed in zip(layout.gradient_chunks, gradient, strict=True):
            values = unpack(packed, chunk.size) << (shift if chunk.chunk else 0)
            if shards := np.flatnonzero(values[:MAX_SHARDS] != tags[chunk.index]).tolist():
                detail = f"gradient chunk {chunk.index} is wrong for shards {shards}"
                raise ViolationError("P2", f"step {record.step}: {detail}")
        norm = self._versions.compute_norm(state, gradient)
        if not math.isclose(record.gradient_norm, norm, rel_tol=1e-4):
            raise ViolationError("P2", f"step {record.step} is decoded with other exponents")
        Transition(state, gradient).apply()
        self._versions.add_state(state)
        if compute_header(state).checksum != record.checksum:
            raise ViolationError("P1", f"step {record.step} differs from the reference")
