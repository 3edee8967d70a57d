"""The labs' operators in a simulation, as they amend and fork the run."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from burstmesh.config.amendments import select_effective
from burstmesh.config.members import ForkPoint
from burstmesh.config.run import (
    Amendment,
    Amendments,
    BatchConfig,
    DataChange,
    DataSource,
    EvaluationChange,
    OptimizerChange,
)
from burstmesh.mesh.consensus.lost_records import find_uncertain_step, list_member_changes
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.decisions.commands import ApproveAmendments, Withdraw
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.storage.fork import write_fork_data
from burstmesh.storage.store import Store
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.testbed.simulator.engine import MAX_SHARDS
from burstmesh.testbed.simulator.peer import (
    MembersFile,
    SimulatedPeer,
    create_initial_state,
    get_run_identity,
    has_key,
)
from burstmesh.testbed.simulator.runtime import World
from burstmesh.testbed.simulator.scenario import RESOLUTIONS, Scenario
from burstmesh.training.state import TrainingState

_MAX_HELD_OUT_COUNT = 3


class Operators:
    """An operation that finds no earlier approval to act on amends the run instead."""

    def __init__(self, scenario: Scenario, world: World, checker: Checker) -> None:
        self._scenario, self._world, self._checker = scenario, world, checker
        self._approved_lists: list[Amendments] = []

    def amend_run(self, peers: Sequence[SimulatedPeer]) -> None:
        """Have any number of `peers` approve a list, which may be too late or revoke another."""
        generator, run, step = self._world.random, self._checker.run, len(self._checker.records)
        from_step = min(step + generator.choice([1, 1, 2, 2, 3, 4, 99]), self._scenario.run.steps)
        if from_step > step:
            kept = select_effective(run.amendments, from_step - 1)
            count = generator.choice([len(peers) // 2, len(peers) // 2 + 1, len(peers)])
            self._world.record_event("fault:amendment", (from_step, count))
            amendments = (*kept, self._draw_amendment(from_step))
            self.approve_list(generator.sample(peers, count), amendments)

    def revoke_amendment(self, peers: Sequence[SimulatedPeer]) -> None:
        """Have a bare majority of `peers` approve the committed list without its last amendment."""
        amendments = self._checker.run.amendments
        if amendments and amendments[-1].from_step > len(self._checker.records):
            self._world.record_event("fault:revocation", amendments[-1].from_step)
            self.approve_list(self._draw_majority(peers), amendments[:-1])
        else:
            self.amend_run(peers)

    def withdraw_approval(self, peers: Sequence[SimulatedPeer]) -> None:
        peer = self._world.random.choice(peers)
        decisions = (decision for _, decision in peer.request_file.requests)
        if approval := next((d for d in decisions if isinstance(d, ApproveAmendments)), None):
            self._world.record_event("fault:withdrawal", peer.name)
            withdrawal = Withdraw(subject="amendments", base=approval.base, digest=approval.digest)
            peer.submit_decision(withdrawal)
        else:
            self.amend_run(peers)

    def join_approval(self, peers: Sequence[SimulatedPeer]) -> None:
        """Have one of `peers` approve a recent list, whose other approvals may be void by now."""
        if self._approved_lists:
            peer = self._world.random.choice(peers)
            self._world.record_event("fault:late_approval", peer.name)
            self.approve_list([peer], self._world.random.choice(self._approved_lists[-2:]))
        else:
            self.amend_run(peers)

    def settle_fork(self, peers: Sequence[SimulatedPeer]) -> None:
        """End a disagreement that keeps a fork from committing its first step."""
        if self._checker.decisions.state.is_fork_undecided:
            self.approve_list(peers, self._checker.run.amendments)

    def extend_run(self, peers: Sequence[SimulatedPeer], step_count: int) -> list[SimulatedPeer]:
        """Return a bare majority of `peers`, which gives the finished run `step_count` steps."""
        run, step = self._checker.run, len(self._checker.records)
        amendment = replace(self._draw_amendment(step + 1), steps=step + step_count)
        self._world.record_event("fault:extension", step + step_count)
        majority = self._draw_majority(peers)
        self.approve_list(majority, (*select_effective(run.amendments, step), amendment))
        return majority

    def repeat_approval(self, peers: Sequence[SimulatedPeer]) -> None:
        """Have a bare majority of `peers` approve the latest list again."""
        self.approve_list(self._draw_majority(peers), self._approved_lists[-1])

    def fork_run(
        self,
        peers: Sequence[SimulatedPeer],
        departed_names: Mapping[str, tuple[str, ...]] | None = None,
    ) -> bool:
        """Replace `peers` with a fork from a step that one keeps. Return False if none does.

        `departed_names` has, for each late lab, the members that had left the parent by then.
        By default, each lab's files decide. The labs that do not run the fork retire.
        """
        scenario, checker = self._scenario, self._checker
        identity = get_run_identity(scenario)
        all_stores = {
            p.name: Store(p.disk.copy_synced(), scenario.run, scenario.layout, identity.fingerprint)
            for p in peers
        }
        kept = [{s.log.held_step, *s.snapshots.list_all_steps()} for s in all_stores.values()]
        if not (steps := [s for s in sorted(set().union(*kept)) if self._can_fork(s, all_stores)]):
            return False
        # Half of the draws are of steps that some log lacks, if any does.
        late_steps = [s for s in steps if s > min(o.log.head.step for o in all_stores.values())]
        is_late = late_steps and self._world.draw_boolean(0.5)
        step = self._world.random.choice(late_steps if is_late else steps)
        membership_step, members = checker.find_members(step)
        remaining = {m.name: m for m in members if has_key(checker.members, m)}
        peers = [peer for peer in peers if peer.name in remaining]
        stores = [all_stores[peer.name] for peer in peers]
        states = [self._restore_state(store, step) for store in stores]
        holders = [store for store, state in zip(stores, states, strict=True) if state]
        if not holders:
            return False
        self._world.record_event("fault:fork", (step, len(holders)))
        if membership_step < checker.membership_step:
            self._world.record_event("fork_before_member_change")
        for peer in checker.peers.values():
            peer.stop()
            if peer not in peers:
                peer.is_retired = True
                peer.disk.replace_contents({})
        for peer, store, state in zip(peers, stores, states, strict=True):
            departed = (departed_names or {}).get(peer.name)
            departed = departed or self._list_departed(peer, store, step)
            known_step, known = self._find_known_members(peer, store, step)
            disk, record = SimulatedDisk(), checker.records[step - 1]
            if step <= store.log.head.step:
                write_fork_data(disk, scenario.layout, identity, store.log, record, state)
            else:
                self._world.record_event("fork_after_end_of_log", peer.name)
            peer.disk.replace_contents(disk.copy_synced().copy_contents())
            peer.vote_digest_disk.replace_contents({})
            peer.request_file, peer.fork_point = (
                RequestFile(),
                ForkPoint(step=step, departed=departed),
            )
            pinned = tuple(m for m in known if m.name not in departed)
            peer.member = remaining[peer.name]
            peer.members_file = MembersFile(pinned, known_step, b"")
        latest_amendments = checker.run.amendments
        checker.start_fork(next(filter(None, states)))
        checker.bad_disks = {p.name: step for p, s in zip(peers, states, strict=True) if not s}
        self.approve_list(peers, latest_amendments)
        for peer in peers:
            self._world.call_later(self._world.random.uniform(0, 0.5), peer.start)
        return True

    def _can_fork(self, step: int, stores: Mapping[str, Store]) -> bool:
        """Return whether a majority with workers remains, of which one knows all departures."""
        checker = self._checker
        members = checker.find_members(step)[1]
        peers = [checker.peers[m.name] for m in members if has_key(checker.members, m)]
        departed_counts = [len(self._list_departed(p, stores[p.name], step)) for p in peers]
        return (
            step >= 1
            and len(peers) >= get_majority(len(members))
            and len(members) - len(peers) in departed_counts
            and any(peer.pool_config.workers for peer in peers)
            and not any(self._is_fork_refused(peer, stores[peer.name], step) for peer in peers)
        )

    def _is_fork_refused(self, peer: SimulatedPeer, store: Store, step: int) -> bool:
        """Return whether `burstmesh fork` makes the lab of `peer` fetch more records first."""
        members = self._find_known_members(peer, store, step)[1]
        changes = {0: self._checker.find_members(0)[1]}
        changes |= list_member_changes(store.log, peer.pinned_members, peer.pinned_members_step)
        return (
            not has_key(members, peer.member)
            or (store.log.head.step < step and len(members) == 1)
            or bool(step not in changes and find_uncertain_step(changes, store.log, 0, step - 1))
        )

    def _find_known_members(
        self, peer: SimulatedPeer, store: Store, step: int
    ) -> tuple[int, Members]:
        """Return the latest change up to `step` that the log or members.toml of `peer` shows."""
        pinned_step = peer.pinned_members_step if peer.pinned_members_step <= step else 0
        return self._checker.find_members(max(pinned_step, min(step, store.log.head.step)))

    def _list_departed(self, peer: SimulatedPeer, store: Store, step: int) -> tuple[str, ...]:
        """Return the members after `step` whose keys the files of `peer` show as dropped."""
        members = self._checker.find_members(step)[1] if step <= store.log.head.step else ()
        latest = self._find_known_members(peer, store, len(self._checker.records))[1]
        return tuple(m.name for m in members if not has_key(latest, m))

    def _restore_state(self, store: Store, step: int) -> TrainingState | None:
        scenario = self._scenario
        state = store.restore_state(
            scenario.run, lambda: create_initial_state(scenario), step
        ).state
        return state if state.step == step else None

    def _draw_majority(self, peers: Sequence[SimulatedPeer]) -> list[SimulatedPeer]:
        """A fork's departed members are not among `peers`, but count until they are removed."""
        member_count = max(len(peers), len(self._checker.members))
        return self._world.random.sample(peers, min(len(peers), member_count // 2 + 1))

    def approve_list(self, peers: Sequence[SimulatedPeer], amendments: Amendments) -> None:
        if amendments not in self._approved_lists:
            self._approved_lists.append(amendments)
        # The checker reads entries at heartbeats, which a lone member does not send.
        positions = [peer.node.decisions.state.position for peer in peers if peer.node]
        base = max([self._checker.decisions.state.position, *positions])
        approval = ApproveAmendments.from_list(base, amendments)
        for peer in peers:
            peer.submit_decision(approval)

    def _draw_amendment(self, from_step: int) -> Amendment:
        """It never changes `steps`, so that the phases of a simulation keep their lengths."""
        generator = self._world.random
        size_limit = min(
            2 * self._scenario.run.batch.sequences + 2, MAX_SHARDS - _MAX_HELD_OUT_COUNT
        )
        source = DataSource(name=f"source-{from_step}", files=("added",), weight=1.0)
        evaluation = EvaluationChange(
            files=("added",), interval_steps=2, sequences=generator.randint(1, _MAX_HELD_OUT_COUNT)
        )
        batch = BatchConfig(sequences=generator.randint(1, size_limit))
        amendment = Amendment(
            from_step=from_step,
            skip_batches=generator.choice([None, 1]),
            optimizer=generator.choice(
                [None, OptimizerChange(learning_rate=generator.random() / 1e3)]
            ),
            batch=generator.choice([None, batch, batch]),
            data=generator.choice([None, DataChange(sources=(source,))]),
            evaluation=generator.choice([None, evaluation]),
        )
        if not self._scenario.varies_delay:
            return amendment
        optimizer = replace(
            amendment.optimizer or OptimizerChange(),
            gradient_delay=generator.choice([None, 0, 1]),
            gradient_resolution=generator.choice([None, *RESOLUTIONS]),
        )
        if self._scenario.run.optimizer.muon_precision == "int8":
            optimizer = replace(optimizer, muon_precision="bf16" if from_step % 2 else "int8")
        return replace(amendment, optimizer=optimizer)
