"""One seed's run: faults, a fault-free phase, a lasting minority outage, then the last step."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from itertools import product

from msgspec.structs import replace

from burstmesh.config.members import Member, changes_lone_status
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.directory_faults import DirectoryFaultInjector
from burstmesh.testbed.simulator.network import Network
from burstmesh.testbed.simulator.operators import Operators
from burstmesh.testbed.simulator.peer import SimulatedPeer, has_key
from burstmesh.testbed.simulator.runtime import Event, ViolationError, World
from burstmesh.testbed.simulator.scenario import FAULT_FREE_STEP_COUNT, Scenario
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from burstmesh.testbed.simulator.upgrades import UpgradablePeer, UpgradeOperators
from burstmesh.testbed.simulator.worker_faults import WorkerFaultInjector

PROGRESS_TIMEOUT_S = 200.0
"""Without faults, the longest simulated time between two commits."""

OUTAGE_KINDS = (
    *("kill", "pause", "partition", "inbound_cut", "outbound_cut", "hung_disk"),
    *("leader_cut", "payload_cut", "pool_outage"),
)

FAULT_NAMES = (
    *DirectoryFaultInjector.list_names(),
    *WorkerFaultInjector.list_names(),
    "membership_change",
    "removal",
    "amendment",
    "revocation",
    "withdrawal",
    "late_approval",
    "upgrade",
    "extension",
    "fork",
)

EXTENSION_STEP_COUNT = 2


class _MovablePeer(UpgradablePeer):
    """Its workers reach it under its name, whatever its address as a member is."""

    def _start_node(self) -> None:
        super()._start_node()
        if self.node:
            self.host.listen(self.name)


def _remove_pools(peers: Sequence[SimulatedPeer]) -> None:
    for peer in peers:
        peer.launcher.refuses_launches = True
        for worker in list(peer.launcher.workers.values()):
            worker.stop("killed")


def _restore_pools(peers: Sequence[SimulatedPeer]) -> None:
    for peer in peers:
        peer.launcher.refuses_launches = False


class Simulation:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self._last_step = scenario.run.steps
        self.world = World(scenario.seed)
        self.network = Network(self.world)
        names = [f"p{index:02}" for index in range(len(scenario.pool_configs))]
        dial_only_name = self.world.random.choice(names) if self.world.draw_boolean(0.2) else None
        self._founders = tuple(
            Member(
                name=name, address=None if name == dial_only_name else f"{name}:0", certificate="0"
            )
            for name in names
        )
        self._previous_members = self._founders
        """The members before the latest change that the operators have begun."""
        self._change_timer: Event | None = None
        self.checker = Checker(scenario, self._founders)
        self.peers = self.checker.peers
        self._peer_faults = DirectoryFaultInjector(self.network, self.checker)
        self._worker_faults = WorkerFaultInjector(self.network, self.checker)
        self.operators = Operators(scenario, self.world, self.checker)
        self.upgrades = UpgradeOperators(self.world, self.checker, self._founders)
        for member in self._founders:
            self._add_peer(member, self._founders)

    def run(self) -> None:
        """Raise ViolationError, or whatever the code under test raises."""
        generator = self.world.random
        names = self.scenario.fault_names or generator.sample(
            FAULT_NAMES, generator.randint(2, len(FAULT_NAMES))
        )
        self._inject_faults(names)
        if "fork" in names:
            self._draw_faults_before_fork(names)
            if self._fork_run(removes_departed=self.world.draw_boolean(0.5)):
                self._inject_faults(names)
        self._draw_member_change(names)
        self._run_minority_outage()
        self.finish_run()
        if "extension" in names:
            self._draw_member_change(names)
            self._extend_run(names)
        if self.network.protocol_errors:
            raise ViolationError("protocol", self.network.protocol_errors[0])

    def finish_run(self) -> None:
        """Run to the last step, and check every member's memory and disk."""
        self.require_step("at the end", self._last_step, self._list_members)
        self._require_member_change()
        self.require_step("at the end", self._last_step, self._list_members)
        self.world.run_until(lambda: False, 1.0)
        replicas = [peer.node.replica for peer in self._list_members() if peer.node]
        self.world.run_until(lambda: not any(r.is_busy for r in replicas), PROGRESS_TIMEOUT_S)
        for peer in self._list_members():
            self.checker.check_final_state(peer)

    def _draw_member_change(self, fault_names: Sequence[str]) -> bool:
        """Often begin a change of members just before a phase. Return whether one is pending."""
        if "membership_change" in fault_names and self.world.draw_boolean(0.5):
            self.change_members()
        return bool(self._peer_faults.pending_members)

    def _require_member_change(self) -> None:
        """Wait until all have adopted a pending change, unless no step is left to commit it."""

        def is_settled() -> bool:
            pending, checker = self._peer_faults.pending_members, self.checker
            is_too_late = len(checker.records) >= self._last_step and checker.members != pending
            return not pending or is_too_late

        while not is_settled():
            self.require_step("in a change", len(self.checker.records) + 1, self._list_members)
            is_committed = self.checker.members == self._peer_faults.pending_members
            if is_committed and not self.world.run_until(is_settled, PROGRESS_TIMEOUT_S):
                raise ViolationError("progress", "a member does not adopt the new members")

    def _is_outage_tolerated(self, absent: Sequence[SimulatedPeer]) -> bool:
        """Return whether a majority remains, also of the members of a pending change.

        The member that such a change removes or replaces may leave at any moment.
        """
        pending = self._peer_faults.pending_members
        names = {peer.name for peer in absent} | {*self._list_departed_names()}
        groups = (self._previous_members, pending) if pending else (self.checker.members,)
        names |= {member.name for member in groups[0] if member not in groups[-1]}
        has_workers = any(
            self.peers[m.name].pool_config.workers for m in groups[0] if m.name not in names
        )
        return has_workers and all(2 * sum(m.name in names for m in g) < len(g) for g in groups)

    def _end_faults(self) -> None:
        self._peer_faults.end_all()
        if self._peer_faults.pending_members not in (None, self.checker.members):
            self._approve_members()  # A restored backup may lack the approval.
        self._worker_faults.end_all()

    def _draw_faults_before_fork(self, fault_names: Sequence[str]) -> None:
        """Often begin a change of members, or stop a peer, whose log then ends early."""
        world = self.world
        if world.draw_boolean(0.3):
            world.random.choice(self._list_members()).stop()
            step = len(self.checker.records) + 1
            world.run_until(lambda: len(self.checker.records) >= step, 30.0)
        if self._draw_member_change(fault_names):
            world.run_until(lambda: False, world.draw_duration(0.01, 5.0))

    def _fork_run(self, removes_departed: bool = True) -> bool:
        """The fork abandons a pending change of members. Return False if no step allows one."""
        world = self.world
        if not self.operators.fork_run(self._list_members()):
            for peer in self._list_members():
                peer.start()
            return False
        self._peer_faults.discard_backups()
        if self._peer_faults.pending_members and self._change_timer:
            self.world.record_event("fork_during_member_change")
            self._change_timer.cancel()
        self._peer_faults.pending_members = None
        if departed := self._list_departed_names():
            world.record_event("fork_with_departed_member", departed)
        if len(departed) > 1:
            world.record_event("fork_with_several_departed_members")
        for _ in departed if removes_departed else ():
            self.change_members()
            self._require_member_change()
        self.require_step("after the fork", len(self.checker.records), self._list_members)
        return True

    def _extend_run(self, fault_names: Sequence[str]) -> None:
        """Either faults occur meanwhile, or one member is away and learns of it from the log."""
        peers, last_step = self._list_members(), len(self.checker.records) + EXTENSION_STEP_COUNT
        approvers = self.operators.extend_run(peers, EXTENSION_STEP_COUNT)
        self._last_step = last_step
        if self._peer_faults.pending_members:
            self.world.record_event("extension_during_member_change")
        if self.world.draw_boolean(0.7):
            self._disturb_extension(fault_names)
            self.finish_run()
            return
        non_approvers = [peer for peer in peers if peer not in approvers]
        absent = [peer for peer in non_approvers if self._is_outage_tolerated([peer])][:1]
        for peer in absent:
            peer.stop()
        self.require_step("in the extension", last_step, partial(self._list_present, absent))
        for peer in absent:
            peer.start()
        self.finish_run()

    def _disturb_extension(self, fault_names: Sequence[str]) -> None:
        self._draw_faults(fault_names, lambda: len(self.checker.records) == self._last_step)
        self._end_faults()
        if self.checker.run.last_step < self._last_step:  # A restored backup may lack an approval.
            self.operators.repeat_approval(self._list_members())
        self.upgrades.finish_upgrade(PROGRESS_TIMEOUT_S)

    def _draw_faults(self, names: Sequence[str], is_done: Callable[[], bool]) -> None:
        scenario, world = self.scenario, self.world
        operations: dict[str, Callable[[], None]] = {
            "membership_change": self.change_members,
            "removal": partial(self.change_members, "remove"),
            "amendment": lambda: self.operators.amend_run(self._list_members()),
            "revocation": lambda: self.operators.revoke_amendment(self._list_members()),
            "withdrawal": lambda: self.operators.withdraw_approval(self._list_members()),
            "late_approval": lambda: self.operators.join_approval(self._list_members()),
            "upgrade": self.upgrades.approve_upgrade,
        }
        for _ in range(scenario.fault_count):
            if world.run_until(is_done, world.random.expovariate(1 / scenario.fault_gap_s)):
                break
            self._peer_faults.save_backups()
            self.checker.check_disk(world.random.choice(self._list_members()))
            name = world.random.choice(names)
            is_worker_fault = name in WorkerFaultInjector.list_names()
            injector = self._worker_faults if is_worker_fault else self._peer_faults
            # The poll interval would otherwise align every fault with the peers' ticks.
            inject = getattr(injector, f"inject_{name}", operations.get(name))
            if inject:  # A fork and an extension are phases.
                world.call_later(world.random.uniform(0, 0.04), inject)
        world.run_until(lambda: False, 0.05)

    def _inject_faults(self, names: Sequence[str]) -> None:
        world = self.world

        def is_near_end() -> bool:
            return len(self.checker.records) >= self.scenario.run.steps - FAULT_FREE_STEP_COUNT

        self._draw_faults(names, is_near_end)
        world.run_until(is_near_end, 5.0)
        self._end_faults()
        self.operators.settle_fork(self._list_members())
        world.record_event("faults_ended")
        self.upgrades.finish_upgrade(PROGRESS_TIMEOUT_S)
        if "upgrade" in names and world.draw_boolean(0.3):
            self.upgrades.revert_finished_upgrade()
        self.require_step("after the faults", len(self.checker.records) + 1, self._list_members)

    def _run_minority_outage(self) -> None:
        """P4: a majority commits while the others are dead, paused, cut off or without a disk."""
        world, peers = self.world, self._list_members()
        peers = world.random.sample(peers, len(peers))
        size = world.random.choice([(len(peers) - 1) // 2, min(1, (len(peers) - 1) // 2)])
        while size and not self._is_outage_tolerated(peers[:size]):
            size -= 1
        if not (minority := peers[:size]):
            if self._peer_faults.pending_members and len(self.checker.records) < self._last_step:
                self._require_member_change()
                self._run_minority_outage()
            return
        majority = [peer for peer in self.peers.values() if peer not in minority]
        kind = world.random.choice(OUTAGE_KINDS)
        if kind == "leader_cut" and not self._is_outage_tolerated(self._list_leaders()):
            self._require_member_change()
            if 2 * (len(self._list_members()) - 1) <= len(self.checker.members):
                return
        if self._peer_faults.pending_members:
            world.record_event("outage_during_member_change")
            world.record_event(f"{kind}_during_member_change")
        if kind == "leader_cut":
            self.run_leader_cut()
            return
        if kind == "pool_outage":
            self.run_pool_outage(world.draw_duration(1.0, 60.0))
            return
        world.record_event(f"fault:lasting_{kind}", [peer.name for peer in minority])
        outbound = set(product([p.name for p in minority], [p.name for p in majority]))
        inbound = {(recipient, sender) for sender, recipient in outbound}
        cuts = {"partition": inbound | outbound, "inbound_cut": inbound, "outbound_cut": outbound}
        self.network.cuts["outage"] = cuts.get(kind, set())
        if kind == "payload_cut":
            pairs = sorted(inbound | outbound)
            count = world.random.randint(1, len(pairs))
            self.network.payload_cuts = set(world.random.sample(pairs, count))
        hung_disks = [
            SimulatedSlowDisk(peer.process, math.inf) for peer in minority if kind == "hung_disk"
        ]
        for peer in minority:
            if kind == "kill":
                peer.stop(loses_power=world.draw_boolean(0.5))
            elif kind == "pause":
                peer.process.pause()
        self.require_step(
            f"during {kind}", len(self.checker.records) + 2, partial(self._list_present, minority)
        )
        del self.network.cuts["outage"]
        self.network.payload_cuts = set()
        for disk in hung_disks:
            disk.heal()
        for peer in minority:
            peer.process.resume()
            peer.start()

    def run_leader_cut(self) -> None:
        """Steps commit although the leader reaches only a majority whose pools have vanished."""
        world, peers = self.world, self._list_members()
        leaders = self._list_leaders()
        labs = [peer for peer in self._list_lasting_pools() if peer not in leaders]
        if not (leaders and labs):
            return
        leader, lab = leaders[0], world.random.choice(labs)
        world.record_event("fault:lasting_leader_cut", (leader.name, lab.name))
        self.network.cuts["outage"] = {(leader.name, lab.name), (lab.name, leader.name)}
        _remove_pools([peer for peer in peers if peer is not lab])
        list_others = partial(self._list_present, [leader])
        self.require_step("during leader_cut", len(self.checker.records) + 2, list_others)
        del self.network.cuts["outage"]
        _restore_pools(peers)

    def run_pool_outage(self, duration_s: float) -> None:
        """All pools vanish for `duration_s`. Steps commit once any one of them is back."""
        world, peers = self.world, self._list_members()
        world.record_event("fault:lasting_pool_outage", duration_s)
        _remove_pools(peers)
        world.run_until(lambda: False, duration_s)
        _restore_pools([world.random.choice(self._list_lasting_pools())])
        self.require_step("after pool_outage", len(self.checker.records) + 2, self._list_members)
        _restore_pools(peers)

    def require_step(
        self, phase: str, step: int, list_peers: Callable[[], list[SimulatedPeer]]
    ) -> None:
        """Wait until these peers hold `step` and can vote."""
        step = min(step, self._last_step)

        def has_progressed(record_count: int) -> bool:
            return len(self.checker.records) > record_count or is_done()

        def is_done() -> bool:
            peers = list_peers()
            return all(p.committed_step >= step and p.node and p.node.is_ready for p in peers)

        while not is_done():
            condition = partial(has_progressed, len(self.checker.records))
            if not self.world.run_until(condition, PROGRESS_TIMEOUT_S):
                states = "".join(f"\n  {peer.describe_state()}" for peer in self.peers.values())
                raise ViolationError("progress", f"step {step} is not reached {phase}:{states}")

    def _list_members(self) -> list[SimulatedPeer]:
        peers = (self.peers[member.name] for member in self.checker.members)
        return [peer for peer in peers if not peer.is_retired]

    def _list_departed_names(self) -> list[str]:
        """Return the members of a fork that do not run it, and have not been removed yet."""
        return [m.name for m in self.checker.members if self.peers[m.name].is_retired]

    def _list_leaders(self) -> list[SimulatedPeer]:
        return [p for p in self._list_members() if p.node and p.node.consensus.is_leader]

    def _list_lasting_pools(self) -> list[SimulatedPeer]:
        """Return the labs with workers that a pending change neither removes nor changes."""
        members = self._peer_faults.pending_members or self.checker.members
        return [p for p in self._list_members() if p.pool_config.workers and p.member in members]

    def _list_present(self, absent: Sequence[SimulatedPeer]) -> list[SimulatedPeer]:
        """Return the other members, without one that waits for the absent ones to swap its key."""
        members = self.checker.members
        return [p for p in self._list_members() if has_key(members, p.member) and p not in absent]

    def _add_peer(self, member: Member, pinned_members: Members) -> None:
        pool_configs = self.scenario.pool_configs
        pool_config = pool_configs[len(self.peers) if len(self.peers) < len(pool_configs) else 0]
        peer = self.peers[member.name] = _MovablePeer(
            self.scenario, self.network, self.checker, member, self._founders, pool_config
        )
        peer.pinned_members = pinned_members
        peer.fork_point = next(
            (p.fork_point for p in self.peers.values() if p.fork_point and not p.is_retired), None
        )
        self.upgrades.add_peer(peer)
        self.world.call_later(self.world.random.uniform(0, 0.5), peer.start)

    def change_members(self, kind: str | None = None, name: str | None = None) -> None:
        """Act as the labs' operators, who add or remove a member, or replace a key or address.

        `kind` and the `name` of the existing member are random by default. A fork first removes
        its departed members.
        """
        generator, old_members = self.world.random, self.checker.members
        if not kind and (departed := self._list_departed_names()):
            kind, name = "remove", departed[0]
        kind = kind or generator.choice(["add", "remove", "replace", "move"])
        old = generator.choice([member for member in old_members if name in (None, member.name)])
        new_name = f"p{len(self.peers):02}"
        new = {
            "add": Member(name=new_name, address=f"{new_name}:0", certificate="0"),
            "replace": replace(old, certificate=f"{old.certificate}0"),
            "move": replace(old, address=f"{old.address or old.name}-moved"),
        }.get(kind)
        kept = [member for member in old_members if kind == "add" or member != old]
        members = tuple(sorted([*kept, new] if new else kept, key=lambda member: member.name))
        running = [self.peers[m.name] for m in kept if not self.peers[m.name].is_retired]
        if (
            self._peer_faults.pending_members
            or not any(peer.pool_config.workers for peer in running)
            or 2 * len(running) <= len(kept)
            or changes_lone_status(old_members, members)
            or not self._peer_faults.is_tolerated(members)
        ):
            return
        self.world.record_event("fault:membership_change", (kind, (new or old).name))
        self._previous_members, self._peer_faults.pending_members = old_members, members
        if kind == "remove":
            self.world.record_event("fault:removal", old.name)
        self._approve_members()
        if new and kind == "add":
            self._add_peer(new, members)
        self._finish_member_change(None if kind == "add" else self.peers[old.name], new)

    def _approve_members(self) -> None:
        assert self._peer_faults.pending_members
        approval = ApproveMembers(
            base=(self.checker.membership_step, 0),
            members=self._peer_faults.pending_members,
        )
        for peer in self._list_members():
            peer.submit_decision(approval)

    def _has_adopted_members(self, peer: SimulatedPeer) -> bool:
        """A fork's members.toml may omit the departed members."""
        differing_names = {m.name for m in {*peer.pinned_members} ^ {*self.checker.members}}
        is_current = peer.pinned_members_step == self.checker.membership_step
        return is_current and differing_names <= {*self._list_departed_names()}

    def _finish_member_change(self, old_peer: SimulatedPeer | None, new: Member | None) -> None:
        """Once the remaining members have adopted the change, retire the peer or swap its key."""
        members, checker = self._peer_faults.pending_members, self.checker
        is_move = old_peer and new and new.certificate == old_peer.member.certificate
        if is_move and old_peer and new and old_peer.pinned_members == members:
            # It moves without waiting for the others, which may keep dialing the old address.
            old_peer.stop()
            old_peer.member = new
            old_peer.start()
            old_peer = None
        others = [peer for peer in self._list_members() if peer is not old_peer]
        is_committed = checker.members == members
        adoptions = [is_committed and self._has_adopted_members(peer) for peer in others]
        if old_peer and not new and any(adoptions):
            # A removed lab leaves as soon as one remaining member has the change.
            old_peer.stop()
            old_peer.is_retired = True
            checker.bad_disks.pop(old_peer.name, None)
        if not (is_committed and all(adoptions)):
            finish_change = partial(self._finish_member_change, old_peer, new)
            self._change_timer = self.world.call_later(0.5, finish_change)
            return
        self.world.record_event("membership_changed")
        self._peer_faults.pending_members = None
        if old_peer and new:
            old_peer.stop()
            old_peer.member, old_peer.pinned_members = new, checker.members
            old_peer.start()
