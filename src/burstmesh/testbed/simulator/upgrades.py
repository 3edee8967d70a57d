"""Upgrades in a simulation: the peers' own decisions, and the operators who stage them.

Only the files and the execution of the new program are replaced. Any two versions refuse each
other's links, and exchange only the notes of their handshakes.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import Future

from burstmesh.config.members import get_approver_id
from burstmesh.directory.upgrades import UPGRADE_FILE_NAME
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.consensus.recovery import get_recovery_counts
from burstmesh.mesh.decisions.commands import StageUpgrade, Upgrade
from burstmesh.peer.upgrade import Upgrader
from burstmesh.storage.files import WriteError
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import ViolationError, World

POLL_INTERVAL_S = 1.0


class UpgradablePeer(SimulatedPeer):
    is_program_broken = False
    staged_upgrades: frozenset[Upgrade] = frozenset()
    """All that its lab has ever staged."""
    on_upgrade: Callable[["UpgradablePeer", Upgrade], None]

    def stage_upgrade(self, upgrade: Upgrade | None) -> None:
        """Run `burstmesh upgrade`, or for None, `upgrade --withdraw`."""
        is_reversion = not upgrade and self.version in (u.new_version for u in self.staged_upgrades)
        self.submit_decision(StageUpgrade(upgrade=upgrade, is_reversion=is_reversion))
        if upgrade:
            self.staged_upgrades |= {upgrade}

    def has_staged(self, upgrade: Upgrade) -> bool:
        decisions = (decision for _, decision in self.request_file.requests)
        return any(isinstance(d, StageUpgrade) and d.upgrade == upgrade for d in decisions)

    def install_version(self, version: str) -> None:
        self.version = version
        if self.node and self.host.version != version:
            self.stop()
            self.start()

    def _start_node(self) -> None:
        super()._start_node()
        if self.node:
            upgrader = Upgrader(self.process, self.node, "run", self._start_check)
            self.upgrader, self.host.version = upgrader, self.version
            self.host.create_note = upgrader.create_note
            self.host.handle_note = upgrader.handle_note
            self._poll_upgrade()

    def _start_check(self, program: str) -> Future[str]:
        check: Future[str] = Future()
        check.set_result("broken" if self.is_program_broken else program)
        return check

    def _poll_upgrade(self) -> None:
        self.process.call_later(POLL_INTERVAL_S, self._poll_upgrade)
        if upgrade := self.upgrader.poll_upgrade():
            try:
                self._start_write(UPGRADE_FILE_NAME)
            except WriteError:
                return
            self.on_upgrade(self, upgrade)
            self.install_version(upgrade.new_version)


class UpgradeOperators:
    """Runs one upgrade at a time, until `finish_upgrade`."""

    def __init__(self, world: World, checker: Checker, founders: Members) -> None:
        self.version = SimulatedPeer.version
        """The version of the last finished upgrade."""
        self._world, self._checker, self._founders = world, checker, founders
        self._peers: list[UpgradablePeer] = []
        self._upgrade: Upgrade | None = None
        self._finished_upgrade: Upgrade | None = None
        self._upgrade_count = 0

    def add_peer(self, peer: UpgradablePeer) -> None:
        peer.version, peer.on_upgrade = self.version, self._check_upgrade
        self._peers.append(peer)

    def approve_upgrade(self) -> None:
        """Have any number of labs stage an upgrade, or one lab join, withdraw or go back."""
        generator, peers = self._world.random, self._list_members()
        if self._upgrade is None:
            step = len(self._checker.records) + generator.randint(0, 2)
            count = generator.choice([len(peers) // 2, len(peers) - 1, len(peers)])
            self.start_upgrade(generator.sample(peers, count), step)
        elif (peer := generator.choice(peers)).version == self._upgrade.new_version:
            self._world.record_event("fault:upgrade_reversion", peer.name)
            peer.stage_upgrade(None)
            peer.install_version(self._upgrade.old_version)
        elif peer.has_staged(self._upgrade):
            self._world.record_event("fault:upgrade_withdrawal", peer.name)
            peer.stage_upgrade(None)
        else:
            self._world.record_event("fault:late_upgrade_approval", peer.name)
            peer.stage_upgrade(self._upgrade)

    def start_upgrade(self, approvers: Sequence[UpgradablePeer], step: int) -> None:
        self._upgrade_count += 1
        new_version = str(self._upgrade_count)
        self._upgrade = Upgrade(
            step=max(1, min(step, self._checker.run.last_step)),
            old_version=self.version,
            new_version=new_version,
            program=new_version,
        )
        self._world.record_event("fault:upgrade", (step, len(approvers)))
        for peer in approvers:
            peer.stage_upgrade(self._upgrade)

    def finish_upgrade(self, timeout_s: float) -> None:
        """Have every lab stage it, without faults. Every peer must then upgrade by itself."""
        if not (upgrade := self._upgrade):
            return
        peers = [peer for peer in self._peers if not peer.is_retired]
        for peer in peers:
            if peer.version != upgrade.new_version:
                peer.stage_upgrade(upgrade)

        approver_ids = {peer.name: get_approver_id(peer.member) for peer in peers}

        def is_finished() -> bool:
            for peer in peers:  # A lab with a new key stages it again.
                approver_id = get_approver_id(peer.member)
                if approver_ids[peer.name] != approver_id and peer.version != upgrade.new_version:
                    approver_ids[peer.name] = approver_id
                    peer.stage_upgrade(upgrade)
            return all(peer.version == upgrade.new_version for peer in self._list_members())

        # Without enough members, as in a fork that some have left, the labs install it by hand.
        is_possible = len(self._list_members()) >= self._checker.decisions.state.upgrade_quorum
        if is_possible and not self._world.run_until(is_finished, timeout_s):
            states = "".join(f"\n  {p.describe_state()}, version {p.version}" for p in peers)
            raise ViolationError("progress", f"an approving peer does not upgrade:{states}")
        self._upgrade, self._finished_upgrade = None, upgrade
        self.version = upgrade.new_version
        for peer in self._peers:
            peer.install_version(self.version)

    def revert_finished_upgrade(self) -> None:
        """Have one lab after another withdraw it, and start the old program."""
        if not (upgrade := self._finished_upgrade):
            return
        self._world.record_event("fault:mesh_reversion", upgrade.old_version)
        self.version, self._finished_upgrade = upgrade.old_version, None
        for peer in self._world.random.sample(self._peers, len(self._peers)):
            peer.stage_upgrade(None)
            peer.install_version(self.version)
            self._world.run_until(lambda: False, self._world.draw_duration(0.01, 3.0))

    def _list_members(self) -> list[UpgradablePeer]:
        names = {member.name for member in self._checker.members}
        return [peer for peer in self._peers if peer.name in names and not peer.is_retired]

    def _check_upgrade(self, peer: UpgradablePeer, upgrade: Upgrade) -> None:
        """P4: a peer upgrades only after the step, and if a cold start's members have staged it."""
        self._world.record_event("upgraded", (peer.name, upgrade.new_version))
        records = self._checker.records
        names = {other.name for other in self._peers if upgrade in other.staged_upgrades}
        member_lists = [self._founders, *(record.members for record in records if record.members)]
        if len(records) < upgrade.step or not any(
            sum(member.name in names for member in members) > get_recovery_counts(len(members))[1]
            for members in member_lists
        ):
            detail = f"after step {len(records)}, with approvers {sorted(names)}"
            raise ViolationError("P4", f"{peer.name} upgrades {detail}")
