"""An exhaustive check of open steps: their versions, a retraction, an amendment and restarts.

Three members run the real transition, snapshots and rules of mesh/pipeline.py. Two have a pool, and
the first pool's host miscomputes until it is quarantined. A majority's choice, a sum's delivery and
a retraction are atomic here: model_check.py and the simulator cover their messages.
"""

import copy
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Literal, NamedTuple, TypeAlias, cast, get_args

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendment, BatchConfig, OptimizerChange, OptimizerConfig
from burstmesh.mesh import pipeline
from burstmesh.mesh.step import CreateAllReduce, OpenSteps
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.runtime import Buffer
from burstmesh.storage.snapshots import SnapshotFiles, compute_header
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.model_check import CheckResult
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.version_checker import VersionHistory
from burstmesh.training.codec import pack
from burstmesh.training.partial import StepId
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition

Event: TypeAlias = Literal["amendment", "quarantine", "restart", "pool_loss"]
EVENTS: frozenset[Event] = frozenset(get_args(Event))

_LAYOUT = build_layout(1, is_tied=False)
_CHUNK = _LAYOUT.chunks[0]
_AMENDMENT = Amendment(
    from_step=2, batch=BatchConfig(sequences=8), optimizer=OptimizerChange(gradient_delay=0)
)


class _Sum(NamedTuple):
    """Over one of the two halves of a step's shards."""

    step_id: StepId
    half: int
    weights: bytes
    is_faulty: bool


class _Record(NamedTuple):
    sums: tuple[_Sum, ...]
    is_amended: bool
    checksum: bytes
    gradient_norm: float


class _Member(NamedTuple):
    checksum: bytes
    """Of its committed state."""
    is_amended: bool = False
    candidate: _Record | None = None
    pool_step: int = 0


class _Mesh(NamedTuple):
    members: tuple[_Member, ...]
    pending_events: frozenset[Event]
    records: tuple[_Record, ...] = ()
    sums: frozenset[_Sum] = frozenset()
    delivered_steps: frozenset[int] = frozenset()
    """Those with a term of the faulty host, as far as its peer's process knows."""
    forgotten_steps: frozenset[int] = frozenset()
    """Those that the previous process has delivered. No quarantine retracts them."""

    def replace_member(self, index: int, member: _Member) -> "_Mesh":
        return self._replace(members=(*self.members[:index], member, *self.members[index + 1 :]))


_Moves: TypeAlias = Iterator[tuple[str, _Mesh]]


class PipelineChecker:
    def __init__(self, step_count: int = 3, events: frozenset[Event] = EVENTS) -> None:
        """Each of `events` may happen once, at any time."""
        run = replace(create_scenario(0).run, batch=BatchConfig(sequences=2), evaluation=None)
        run = replace(run, optimizer=OptimizerConfig(gradient_delay=1, learning_rate=0.1))
        self._runs = (run, replace(run, amendments=(_AMENDMENT,)))
        self._step_count, self._events = step_count, events
        self._states: dict[bytes, TrainingState] = {}
        self._initial = TrainingState(run, _LAYOUT, np.ones(_LAYOUT.size, np.float32))
        self._get_record = cache(self._compute_record)
        self._get_weights = cache(self._list_weights)
        self._get_restored = cache(self._restore_snapshot)
        self._get_history = cache(self._check_history)

    def run(self) -> CheckResult:
        start = _Mesh((_Member(self._add_state(self._initial)),) * 3, self._events)
        parents: dict[_Mesh, tuple[str, _Mesh] | None] = {start: None}
        predecessors, meshes = defaultdict[_Mesh, list[_Mesh]](list), [start]
        try:
            for mesh in meshes:
                regular_moves = list(self._list_regular_moves(mesh))
                for _, successor in regular_moves:
                    predecessors[successor].append(mesh)
                for label, successor in (*regular_moves, *self._list_events(mesh)):
                    if successor not in parents:
                        parents[successor] = label, mesh
                        meshes.append(successor)
            live = [mesh for mesh in meshes if len(mesh.records) == self._step_count]
            for mesh in live:
                live += predecessors.pop(mesh, [])
            for mesh in sorted(parents.keys() - live, key=lambda mesh: len(mesh.records))[:1]:
                raise ViolationError("progress", f"the run stops after step {len(mesh.records)}")
        except ViolationError as error:
            labels = [str(error)]
            while parent := parents[mesh]:
                label, mesh = parent
                labels.insert(0, label)
            return CheckResult(len(meshes), labels, 0)
        return CheckResult(len(meshes), None, len({r for m in meshes for r in m.records}))

    def _list_regular_moves(self, mesh: _Mesh) -> _Moves:
        for index, member in enumerate(mesh.members):
            name, step = "abc"[index], self._states[member.checksum].step + 1
            if step <= len(mesh.records):
                chosen = mesh.records[step - 1]
                if self._get_record(member.checksum, chosen.sums, chosen.is_amended) != chosen:
                    raise ViolationError("P1", f"{name} computes another record of step {step}")
                is_amended = member.is_amended and step < _AMENDMENT.from_step
                is_amended |= chosen.is_amended
                committed = _Member(chosen.checksum, is_amended, None, member.pool_step)
                yield f"{name} commits step {step}", mesh.replace_member(index, committed)
            step_id = next(iter(self._get_weights(*member[:3])))
            sums = tuple(
                sorted((s for s in mesh.sums if s.step_id == step_id), key=lambda s: s.half)
            )
            if len(sums) == 2 and not member.candidate:
                record = self._get_record(member.checksum, sums, member.is_amended)
                evaluated = member._replace(candidate=record)
                yield f"{name} evaluates step {step}", mesh.replace_member(index, evaluated)
            vote_count = sum(other.candidate == member.candidate for other in mesh.members)
            if member.candidate and vote_count >= 2 and step == len(mesh.records) + 1:
                yield f"step {step} is chosen", self._choose_record(mesh, member.candidate)
            is_approved = self._has_happened(mesh, "amendment") and step <= _AMENDMENT.from_step
            if is_approved and not member.is_amended:
                amended = member._replace(is_amended=True, candidate=None)
                yield f"{name} expects the amendment", mesh.replace_member(index, amended)
            yield from self._list_computations(mesh, index)

    def _list_computations(self, mesh: _Mesh, index: int) -> _Moves:
        member, is_alone = mesh.members[index], self._has_happened(mesh, "pool_loss")
        halves = [half for half in (0, 1) if index == (0 if is_alone else half)]
        weights, computed = self._get_weights(*member[:3]), {s[:2] for s in mesh.sums}

        def list_missing(step_id: StepId) -> list[int]:
            return [half for half in halves if (step_id, half) not in computed]

        step_ids = [s for s in weights if len(mesh.records) < s.step <= self._step_count]
        selected = pipeline.select_pool_steps(
            step_ids, member.pool_step, lambda step_id: bool(list_missing(step_id))
        )
        if selected and (missing := list_missing(step_id := selected[0])):
            is_faulty = index == 0 and "quarantine" in mesh.pending_events
            if is_faulty:
                first_step = self._runs[member.is_amended].get_version_step(step_id.step)
                steps = (s for s in (*mesh.delivered_steps, step_id.step) if s >= first_step)
                mesh = mesh._replace(delivered_steps=frozenset(steps))
            mesh = mesh.replace_member(index, member._replace(pool_step=step_id.step))
            sums = mesh.sums | {_Sum(step_id, missing[0], weights[step_id], is_faulty)}
            yield f"{'abc'[index]} computes step {step_id.step}", mesh._replace(sums=sums)

    def _list_events(self, original: _Mesh) -> _Moves:
        for event in sorted(original.pending_events):
            mesh = original._replace(pending_events=original.pending_events - {event})
            if event == "restart":
                member = mesh.members[0]
                member = _Member(self._get_restored(member.checksum), member.is_amended)
                mesh = mesh.replace_member(0, member)._replace(
                    delivered_steps=frozenset(), forgotten_steps=mesh.delivered_steps
                )
            yield event, self._retract_sums(mesh) if event == "quarantine" else mesh

    def _has_happened(self, mesh: _Mesh, event: Event) -> bool:
        return event in self._events and event not in mesh.pending_events

    def _retract_sums(self, mesh: _Mesh) -> _Mesh:
        committed_step = self._states[mesh.members[0].checksum].step
        steps = OpenSteps(committed_step, cast(CreateAllReduce, None))
        numbers = {step.number for step in steps.list_steps(mesh.delivered_steps)}
        members = tuple(
            m._replace(candidate=None) if self._states[m.checksum].step + 1 in numbers else m
            for m in mesh.members
        )
        sums = frozenset(s for s in mesh.sums if s.step_id.step not in numbers)
        return mesh._replace(members=members, sums=sums, delivered_steps=frozenset())

    def _choose_record(self, mesh: _Mesh, record: _Record) -> _Mesh:
        records, step = (*mesh.records, record), len(mesh.records) + 1
        is_retracted = self._has_happened(mesh, "quarantine") and step not in mesh.forgotten_steps
        if is_retracted and any(s.is_faulty for s in record.sums):
            raise ViolationError("P2", f"step {step} has a term of a quarantined host")
        self._get_history(records)
        sums = frozenset(s for s in mesh.sums if s.step_id.step > step)
        return mesh._replace(
            records=records,
            sums=sums,
            delivered_steps=mesh.delivered_steps - {step},
            forgotten_steps=mesh.forgotten_steps - {step},
        )

    def _check_history(self, records: tuple[_Record, ...]) -> VersionHistory:
        """Compare the last of `records` with the version that the earlier ones give its step."""
        if not records:
            return VersionHistory(self._initial)
        history, record = copy.copy(self._get_history(records[:-1])), records[-1]
        state = copy.copy(self._states[records[-2].checksum] if records[:-1] else self._initial)
        state.run = self._runs[record.is_amended]
        weights = history.get_next_weights(state)[0]
        settings_id = get_settings_id(state.run.amendments, len(records))
        if any((s.weights, s.step_id.settings_id) != (weights, settings_id) for s in record.sums):
            raise ViolationError("P2", f"step {len(records)} has used other weights or settings")
        norm = history.compute_norm(state, _derive_gradient(record.sums))
        if not math.isclose(record.gradient_norm, norm, rel_tol=1e-4):
            raise ViolationError("P2", f"step {len(records)} is decoded with other exponents")
        history.add_state(self._states[record.checksum])
        return history

    def _list_weights(
        self, checksum: bytes, is_amended: bool, candidate: _Record | None
    ) -> dict[StepId, bytes]:
        """Return the weights that a member can give its pool, oldest step first."""
        run = self._runs[is_amended]
        checksums = [checksum, candidate.checksum] if candidate else [checksum]
        queues = [self._states[key].versions for key in checksums]
        versions = pipeline.map_stored_versions(run, self._states[checksum].step, queues)
        weights = {step_id: version.get_buffer(_CHUNK) for step_id, version in versions.items()}
        for key in checksums:
            if not (state := self._states[key]).versions:
                settings_id = get_settings_id(run.amendments, state.step + 1)
                weights[StepId(state.step + 1, key, settings_id)] = state.build_weights(_CHUNK)
        return {key: bytes(weights[key]) for key in sorted(weights, key=lambda key: key.step)}

    def _compute_record(self, checksum: bytes, sums: tuple[_Sum, ...], is_amended: bool) -> _Record:
        parent = self._states[checksum]
        state = copy.deepcopy(parent, {id(item): item for item in (_LAYOUT, *parent.versions)})
        state.run = self._runs[is_amended]
        (transition := Transition(state, _derive_gradient(sums))).apply()
        return _Record(sums, is_amended, self._add_state(state), transition.update.gradient_norm)

    def _restore_snapshot(self, checksum: bytes) -> bytes:
        state = self._states[checksum]
        snapshots = SnapshotFiles(SimulatedDisk(), state.run, _LAYOUT)
        snapshots.write_state(state)
        snapshots.finish(header := compute_header(state))
        restored = TrainingState(state.run, _LAYOUT, np.zeros(_LAYOUT.size, np.float32))
        assert snapshots.load(header, restored)
        return self._add_state(restored)

    def _add_state(self, state: TrainingState) -> bytes:
        checksum = compute_header(state).checksum
        self._states.setdefault(checksum, state)
        return checksum


def _derive_gradient(sums: tuple[_Sum, ...]) -> list[Buffer]:
    values = np.frombuffer(blake3(repr(sums).encode()).digest(2 * BLOCK_SIZE), np.int16)
    return [b"", pack(values.astype(np.int64))]
