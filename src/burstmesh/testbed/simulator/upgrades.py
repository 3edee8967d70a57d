"""Upgrades in a simulation: the peers' own decisions, and the operators who approve them.

Only the files and the execution of the new program are replaced. Any two versions refuse each
other's links, and exchange only the notes of their handshakes.
"""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory.upgrades import (
    is_version_reverted,
    select_applied_upgrade,
    select_remaining_upgrades,
)
from burstmesh.mesh.consensus.membership import Members
from burstmesh.peer import upgrade
from burstmesh.storage.files import WriteError
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import ViolationError, World

POLL_INTERVAL_S = 1.0


class UpgradablePeer(SimulatedPeer):
    installed_version = "0"
    """That of the program which the lab's service unit names."""
    on_upgrade: Callable[["UpgradablePeer", UpgradeApproval], None]
    on_withdrawal: Callable[["UpgradablePeer"], None]
    """Called when the peer itself withdraws its lab's open approval."""

    @property
    def version(self) -> str:
        """The version that the peer's next start runs."""
        applied = select_applied_upgrade(self._list_applied(), self.installed_version)
        return applied.new_version if applied else self.installed_version

    @property
    def upgrade_approval(self) -> UpgradeApproval | None:
        return self.upgrade_files[-1] if self.upgrade_files else None

    def save_upgrade_approval(self, approval: UpgradeApproval) -> None:
        sequences = [previous.sequence + 1 for previous in self.upgrade_files]
        sequence = max([1 + int(self._world.time * 1e9), *sequences])
        self.upgrade_files = (*self._list_applied(), replace(approval, sequence=sequence))

    def restart_process(self) -> None:
        self.stop()
        self.start()

    def _list_applied(self) -> list[UpgradeApproval]:
        return [a for a in self.upgrade_files if a.is_applied and not a.is_withdrawn]

    def _start_node(self) -> None:
        super()._start_node()
        if self.node:
            self.host.version, applied = self.version, self._list_applied()
            notes = self._notes = upgrade.UpgradeNotes(self.node, "run", self.version, applied)
            self.host.create_note, self.host.handle_note = notes.create_note, notes.handle_note
            self._poll_upgrade()

    def _poll_upgrade(self) -> None:
        assert self.node
        if self._follow_latest_decision():
            self._world.record_event("restored_peer_reversion", self.name)
            self.restart_process()
            return
        if approval := self.upgrade_approval:
            self.node.ledger.add_approvals(ApprovalSet.from_member(self.member, approval))
            latest = self.node.ledger.approvals.upgrades[get_approver_id(self.member)]
            if upgrade.is_upgrade_due(approval, latest, self.host.version, self.node, self._notes):
                apply = partial(self._apply_upgrade, approval)
                self.process.call_later(upgrade.ANNOUNCEMENT_S, apply)
                return
        self.process.call_later(POLL_INTERVAL_S, self._poll_upgrade)

    def _follow_latest_decision(self) -> bool:
        """Withdraw what restored files have applied, if the lab has gone back from it since.

        Return whether the running version came from that.
        """
        assert self.node
        latest = self.node.ledger.approvals.upgrades.get(get_approver_id(self.member))
        own, applied = self.upgrade_approval, self._list_applied()
        if not (latest and own and own.sequence < latest.sequence):
            return False
        remaining = select_remaining_upgrades(applied, latest)
        if len(remaining) == len(applied) or self.get_write_error("upgrade-approval.toml"):
            return False
        withdrawal = replace(applied[len(remaining)], is_withdrawn=True)
        self.upgrade_files = (*remaining, replace(withdrawal, sequence=latest.sequence - 1))
        if not (latest.is_withdrawn or latest.is_applied):
            self.save_upgrade_approval(withdrawal)
            self.on_withdrawal(self)
        return is_version_reverted(applied, latest, self.host.version)

    def _apply_upgrade(self, approval: UpgradeApproval) -> None:
        assert self.node
        self.process.call_later(POLL_INTERVAL_S, self._poll_upgrade)
        is_unchanged = approval == self.upgrade_approval
        if is_unchanged and upgrade.is_upgrade_approved(approval, self.node, self._notes):
            try:
                self._start_write("upgrade-approval.toml")
            except WriteError:
                return
            self.on_upgrade(self, approval)
            self.save_upgrade_approval(replace(approval, is_applied=True))
            self.restart_process()


class UpgradeOperators:
    """Runs one upgrade at a time, until `finish_upgrade`."""

    def __init__(self, world: World, checker: Checker, founders: Members) -> None:
        self.version = UpgradablePeer.installed_version
        """The version of the last finished upgrade."""
        self._world, self._checker, self._founders = world, checker, founders
        self._peers: list[UpgradablePeer] = []
        self._approval: UpgradeApproval | None = None
        self._decisions: dict[str, bool] = {}
        """For each lab that has ever approved the upgrade, whether it still does."""
        self._reverted_names: set[str] = set()
        """The labs that have applied the upgrade and gone back."""
        self._finished_approval: UpgradeApproval | None = None

    def add_peer(self, peer: UpgradablePeer) -> None:
        peer.installed_version, peer.on_upgrade = self.version, self._check_upgrade
        peer.on_withdrawal = self._record_withdrawal
        self._peers.append(peer)

    def approve_upgrade(self) -> None:
        """Have any number of labs approve an upgrade, or one lab join, withdraw or go back."""
        generator, peers = self._world.random, self._list_members()
        if self._approval is None:
            step = len(self._checker.records) + generator.randint(0, 2)
            count = generator.choice([len(peers) // 2, len(peers) // 2 + 1, len(peers)])
            self.start_upgrade(generator.sample(peers, count), step)
        elif (peer := generator.choice(peers)).version != self._approval.new_version:
            is_withdrawn = self._has_approved(peer)
            name = "upgrade_withdrawal" if is_withdrawn else "late_upgrade_approval"
            self._world.record_event(f"fault:{name}", peer.name)
            self._save_approval(peer, replace(self._approval, is_withdrawn=is_withdrawn))
        elif peer.upgrade_approval and peer.upgrade_approval.digest == self._approval.digest:
            self._revert_upgrade(peer, peer.upgrade_approval)

    def _revert_upgrade(self, peer: UpgradablePeer, approval: UpgradeApproval) -> None:
        """Run the old version's `upgrade --withdraw`, and restart the peer."""
        self._world.record_event("fault:upgrade_reversion", peer.name)
        self._reverted_names.add(peer.name)
        peer.upgrade_files = tuple(a for a in peer.upgrade_files if a.digest != approval.digest)
        self._save_approval(peer, replace(approval, is_withdrawn=True))
        if peer.process.is_alive:
            peer.restart_process()

    def start_upgrade(self, approvers: Sequence[UpgradablePeer], step: int) -> None:
        new_version = str(int(self.version) + 1)
        self._approval = UpgradeApproval(
            step=max(1, min(step, self._checker.run.last_step)),
            old_version=self.version,
            new_version=new_version,
            program=new_version,
        )
        self._world.record_event("fault:upgrade", (step, len(approvers)))
        for peer in approvers:
            self._save_approval(peer, self._approval)

    def finish_upgrade(self, timeout_s: float) -> None:
        """Act as the docs say, without faults. Every approving peer must upgrade by itself."""
        if not (approval := self._approval):
            self._install_version()  # A restored backup may be older than the last upgrade.
            return
        peers = [peer for peer in self._peers if not peer.is_retired]
        for peer in peers:
            # `upgrade` refuses to approve what the files show as applied, as after a restore.
            if peer.name in self._reverted_names and peer.version == approval.new_version:
                self._revert_upgrade(peer, replace(approval, is_applied=True))
        has_begun = any(peer.version == approval.new_version for peer in self._list_members())
        for peer in peers:
            if peer.name in self._reverted_names:  # Its withdrawal counts against the others.
                self._save_approval(peer, approval)
            if peer.version == approval.new_version or self._has_approved(peer):
                continue
            if has_begun:
                self._world.record_event("manual_upgrade", peer.name)
                self._install_program(peer, approval.new_version)
            else:
                self._install_program(peer, approval.old_version)
                self._save_approval(peer, approval)

        def list_remaining() -> list[UpgradablePeer]:
            return [peer for peer in self._list_members() if peer.version != approval.new_version]

        if not self._world.run_until(lambda: not list_remaining(), timeout_s):
            states = "".join(f"\n  {p.describe_state()}, version {p.version}" for p in peers)
            raise ViolationError("progress", f"an approving peer does not upgrade:{states}")
        self.version, self._approval, self._decisions = approval.new_version, None, {}
        self._reverted_names, self._finished_approval = set(), approval
        self._install_version()

    def revert_finished_upgrade(self) -> None:
        """Have one lab after another withdraw it, and name the old program in its service unit."""
        if not (approval := self._finished_approval):
            return
        self._world.record_event("fault:mesh_reversion", approval.old_version)
        self.version, self._finished_approval = approval.old_version, None
        for peer in self._world.random.sample(self._peers, len(self._peers)):
            files = [a for a in peer.upgrade_files if a.digest == approval.digest]
            if files and not files[-1].is_withdrawn:
                peer.upgrade_files = tuple(a for a in peer.upgrade_files if a not in files)
                peer.save_upgrade_approval(replace(files[-1], is_withdrawn=True))
            self._install_program(peer, self.version)
            self._world.run_until(lambda: False, self._world.draw_duration(0.01, 3.0))

    def _record_withdrawal(self, peer: UpgradablePeer) -> None:
        if peer.name in self._decisions:
            self._decisions[peer.name] = False
            self._reverted_names.add(peer.name)

    def _install_version(self) -> None:
        for peer in self._peers:
            self._install_program(peer, self.version)

    def _install_program(self, peer: UpgradablePeer, version: str) -> None:
        peer.installed_version = version
        if peer.node and peer.host.version != peer.version:
            peer.restart_process()

    def _list_members(self) -> list[UpgradablePeer]:
        names = {member.name for member in self._checker.members}
        return [peer for peer in self._peers if peer.name in names and not peer.is_retired]

    def _has_approved(self, peer: UpgradablePeer) -> bool:
        """A restored backup may hold an approval that the lab has withdrawn since."""
        approval = peer.upgrade_approval
        if not (approval and self._approval and approval.digest == self._approval.digest):
            return False
        return self._decisions[peer.name] and approval.is_outstanding(peer.version)

    def _save_approval(self, peer: UpgradablePeer, approval: UpgradeApproval) -> None:
        self._decisions[peer.name] = not approval.is_withdrawn
        peer.save_upgrade_approval(approval)

    def _check_upgrade(self, peer: UpgradablePeer, approval: UpgradeApproval) -> None:
        """P4: a peer upgrades only after the step, and if a majority has approved that."""
        self._world.record_event("upgraded", (peer.name, approval.new_version))
        if not self._approval or approval.digest != self._approval.digest:
            return
        records = self._checker.records
        member_lists = [self._founders, *(record.members for record in records if record.members)]
        if len(records) < approval.step or not any(
            2 * sum(member.name in self._decisions for member in members) > len(members)
            for members in member_lists
        ):
            detail = f"after step {len(records)}, with approvers {sorted(self._decisions)}"
            raise ViolationError("P4", f"{peer.name} upgrades {detail}")
