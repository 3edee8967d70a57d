"""Faults of peers, of their links, of their memory and of their disks."""

import math
from collections.abc import Callable
from functools import partial
from itertools import product
from typing import NamedTuple, get_args

from msgspec.structs import replace

from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.testbed.memory_faults import flip_bit, miscompute_next_evaluation
from burstmesh.testbed.schedule import MemoryTarget
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.faults import FaultInjector
from burstmesh.testbed.simulator.network import Network
from burstmesh.testbed.simulator.peer import MESH_PROTOCOL, MembersFile, SimulatedPeer, has_key
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk

FAULT_POINTS = (
    *("scatter", "gather", "gradient_synced", "vote_synced", "vote_synced", "commit", "apply"),
    *("snapshot_chunk", "catch_up", "optimizer", "disk", "disk", "disk"),
)


class MembersBackup(NamedTuple):
    file: MembersFile
    is_lone: bool
    """Whether the file, or the log that is backed up with it, may have only one member."""


class _Backup(NamedTuple):
    contents: dict[str, bytes]
    request_file: RequestFile = RequestFile()
    members_file: MembersBackup | None = None


def get_tolerated_disk_count(member_count: int) -> int:
    """Return how many disks may be old, empty or corrupt at once."""
    return min(3, member_count // 2)


class PeerFaultInjector(FaultInjector):
    def __init__(self, network: Network, checker: Checker) -> None:
        super().__init__(network, checker)
        self._backups: dict[str, list[_Backup]] = {}
        self._restored_names: set[str] = set()
        """The peers whose members.toml has been restored."""
        self._replaced_files: dict[str, MembersFile] = {}
        """The members.toml that each restore of a lone member's backup has replaced."""
        self.pending_members: Members | None = None
        """An approved member list that not all members have adopted yet."""

    def save_backups(self) -> None:
        for peer in self._checker.peers.values():
            files = peer.request_file, self._back_up_members(peer)
            backup = _Backup(peer.disk.copy_contents(), *files)
            self._backups.setdefault(peer.name, []).append(backup)

    def discard_backups(self) -> None:
        self._backups.clear()
        self._replaced_files.clear()

    def end_all(self) -> None:
        """A lab copies another's members.toml if its own has no present member, or a former key."""
        super().end_all()
        peers = [self._checker.peers[member.name] for member in self._checker.members]
        peers = [peer for peer in peers if not peer.is_retired]
        for peer in [peer for peer in peers if peer.name in self._restored_names]:
            known = peer.find_latest_members()
            others = [other for other in peers if other is not peer]
            latest = max((other.members_file for other in peers), key=lambda file: file.step)
            is_isolated = not any(has_key(known.members, other.member) for other in others)
            is_refused = not has_key(peer.pinned_members, peer.member)
            is_needed = is_refused or (is_isolated and known.step < latest.step)
            if is_needed and has_key(latest.members, peer.member):
                self._world.record_event("manual_members_copy", peer.name)
                peer.stop()
                peer.members_file = latest
                peer.start()

    def inject_kill(self) -> None:
        self._schedule_fault(partial(self._stop_peer, "kill", loses_power=False))

    def inject_power_loss(self) -> None:
        self._schedule_fault(partial(self._stop_peer, "power_loss", loses_power=True))

    def inject_kill_all(self) -> None:
        self._schedule_fault(lambda _: self._stop_all("kill_all", loses_power=False))

    def inject_power_loss_all(self) -> None:
        self._schedule_fault(lambda _: self._stop_all("power_loss_all", loses_power=True))

    def inject_pause(self) -> None:
        def pause_peer(peer: SimulatedPeer) -> None:
            self._record_fault("pause", peer.name)
            self._pause_process(peer.process)

        self._schedule_fault(pause_peer)

    def inject_slow_peer(self) -> None:
        self._record_fault("slow_peer", (peer := self._choose_peer()).name)
        self._slow_down(peer.process)

    def inject_partition(self) -> None:
        self._schedule_fault(partial(self._split_mesh, "partition", False))

    def inject_one_way_cut(self) -> None:
        self._schedule_fault(partial(self._split_mesh, "one_way_cut", True))

    def inject_link_cut(self) -> None:
        if len(peers := self._list_peers()) > 1:
            self._record_fault("link_cut", pair := (peers[0].name, peers[1].name))
            self._cut_links({pair})

    def inject_link_reset(self) -> None:
        if links := list(self._choose_peer().host.links):
            self._record_fault("link_reset")
            self._random.choice(links).abort("reset", notifies_remote=self._world.draw_boolean(0.7))

    def inject_mesh_disorder(self) -> None:
        self._record_fault("mesh_disorder")
        self._set_disorder(MESH_PROTOCOL.name, loss=self._random.choice([0.0, 0.05, 0.3]))

    def inject_rival_campaigns(self) -> None:
        """Make peers campaign as if their failure detectors were wrong."""

        def start_campaign() -> None:
            node = (peer := self._choose_peer()).node
            if node and node.is_ready and not node.is_finished and not peer.process.is_paused:
                self._record_fault("rival_campaigns", peer.name)
                node.consensus.campaign(node.consensus.state.promised)

        def start_campaigns(_: SimulatedPeer) -> None:
            for _index in range(self._random.randint(1, 4)):
                self._world.call_later(self._world.draw_duration(1e-4, 1.0), start_campaign)

        self._schedule_fault(start_campaigns)

    def inject_bit_flip(self) -> None:
        def flip_random_bit(peer: SimulatedPeer) -> None:
            has_versions = peer.node and peer.node.replica.state.versions
            targets = [t for t in get_args(MemoryTarget) if has_versions or t != "versions"]
            target: MemoryTarget = self._random.choice(targets)
            if peer.node and flip_bit(peer.node, target, self._random):
                self._record_fault("bit_flip", (peer.name, target))
                self._checker.record_memory_fault(peer)

        self._schedule_fault(flip_random_bit)

    def inject_miscomputation(self) -> None:
        def record_miscomputation() -> None:
            self._record_fault("miscomputation", peer.name)
            self._checker.record_miscomputation(peer)

        if (peer := self._choose_peer()).node:
            miscompute_next_evaluation(peer.node, self._random, record_miscomputation)

    def inject_slow_disk(self) -> None:
        def slow_down_disk(peer: SimulatedPeer) -> None:
            delay_s = self._random.choice([0.05, 1.0, math.inf])
            self._record_fault("slow_disk", (peer.name, delay_s))
            self._schedule_end(SimulatedSlowDisk(peer.process, delay_s).heal)

        self._schedule_fault(slow_down_disk)

    def inject_disk_full(self) -> None:
        def fill_disk(peer: SimulatedPeer) -> None:
            self._record_fault("disk_full", peer.name)
            peer.disk.capacity_bytes = peer.disk.used_bytes + self._random.randint(-2000, 3000)
            self._schedule_end(partial(setattr, peer.disk, "capacity_bytes", None))

        self._schedule_fault(fill_disk)

    def inject_sync_failure(self) -> None:
        """Fail a peer's write-backs for a while, and often kill it after one."""
        disk = (peer := self._choose_peer()).disk
        prefix = self._random.choice(["", "", "gradient", "log", "vote", "partial"])
        error_type = self._random.choice([WriteError, DiskFullError])

        def get_sync_error(name: str) -> WriteError | None:
            if not name.startswith(prefix) or self._world.draw_boolean(0.3):
                return None
            self._record_fault("sync_failure", (peer.name, name))
            self._world.call_later(self._world.draw_duration(1e-4, 2.0), partial(react, name))
            return error_type(f"cannot write {name}")

        def react(name: str) -> None:
            if name in disk.list_files() and self._world.draw_boolean(0.3):
                disk.evict_cache(name)
            if disk.get_sync_error is get_sync_error and self._world.draw_boolean(0.3):
                end_failure()
                self._stop_peer("kill_after_sync_failure", peer, loses_power=False)

        def end_failure() -> None:
            disk.get_sync_error = lambda name: None

        disk.get_sync_error = get_sync_error
        self._schedule_end(end_failure)

    def inject_disk_wipe(self) -> None:
        self._damage_disk("disk_wipe", lambda peer: peer.disk.replace_contents({}))

    def inject_disk_rollback(self) -> None:
        def restore_backup(peer: SimulatedPeer) -> None:
            backups = self._backups.get(peer.name, [_Backup({})])
            backup = self._random.choice([backups[-1], *backups[-4:], backups[0]])
            contents, request_file, members_file = backup
            self._restore_members(peer, members_file)
            self._replace_request_file(peer, request_file)
            peer.disk.replace_contents(contents)

        self._damage_disk("disk_rollback", restore_backup)

    def inject_disk_corruption(self) -> None:
        self._damage_disk("disk_corruption", self._corrupt_files)

    def inject_read_errors(self) -> None:
        """Make single reads short or fail, often during a start. No disk counts as bad."""
        peer, has_failed = self._choose_peer(), False
        disk = peer.vote_digest_disk if self._world.draw_boolean(0.2) else peer.disk

        def get_read_size(name: str, size: int) -> int:
            nonlocal has_failed
            has_failed = not has_failed and self._world.draw_boolean(0.2)
            if not has_failed:
                return size
            self._record_fault("read_errors", (peer.name, name))
            return self._random.choice([0, self._random.randrange(size)])

        if not disk.has_read_errors:
            disk.get_read_size, disk.has_read_errors = get_read_size, True
            self._schedule_end(disk.end_read_errors)
            if self._world.draw_boolean(0.5):
                self._stop_peer("kill", peer, loses_power=False)

    def inject_unreadable_pages(self) -> None:
        """Make pages of a stopped or running peer unreadable, for good or for a while."""
        if self._world.draw_boolean(0.5):
            self._damage_disk("unreadable_pages", self._damage_pages)
        else:
            self._damage_live_disk("unreadable_pages", self._damage_pages)

    def inject_live_disk_corruption(self) -> None:
        self._damage_live_disk("live_disk_corruption", self._corrupt_files)

    def _damage_live_disk(self, name: str, damage: Callable[[SimulatedPeer], None]) -> None:
        """Damage a running peer's files, often just as another peer starts to fetch them."""
        peer, lagging_peer = self._choose_peer(), self._list_peers()[0]

        def corrupt_files(_: SimulatedPeer) -> None:
            if peer.node and self._claim_bad_disk(peer):
                self._record_fault(name, peer.name)
                for _index in range(self._random.randint(1, 4)):
                    damage(peer)
                peer.has_unnoticed_corruption = True
                self._schedule_end(restart_peer, self._random.uniform(1, 10))

        def restart_peer() -> None:
            if peer.has_unnoticed_corruption:
                peer.stop()
                peer.start()

        if peer is lagging_peer:
            corrupt_files(peer)
        else:
            lagging_peer.stop()
            self._schedule_end(lagging_peer.start, self._random.uniform(1, 6))
            self._arm_fault_point(lagging_peer, "disk", corrupt_files)

    def is_tolerated(self, members: Members, *damaged_names: str) -> bool:
        """Return whether both `members` and the current ones tolerate these further bad disks."""
        checker = self._checker
        checker.update_bad_disks()
        joining_names = [member.name for member in members if member not in checker.members]
        bad_names = {*checker.bad_disks, *joining_names, *damaged_names}
        return all(
            sum(member.name in bad_names for member in group)
            <= get_tolerated_disk_count(len(group))
            for group in (members, checker.members)
        )

    def _back_up_members(self, peer: SimulatedPeer) -> MembersBackup:
        member_count = min(len(peer.pinned_members), len(self._checker.members))
        replaced = self._replaced_files.get(peer.name)
        is_restored = replaced is not None and peer.pinned_members_step < replaced.step
        return MembersBackup(peer.members_file, member_count == 1 or is_restored)

    def _restore_members(self, peer: SimulatedPeer, backup: MembersBackup | None) -> None:
        if not backup or backup.file == peer.members_file:
            return
        self._record_fault("members_rollback", (peer.name, backup.file.step))
        self._restored_names.add(peer.name)
        if backup.is_lone:
            self._world.record_event("lone_members_rollback", peer.name)
            files = (member.members_file for member in self._checker.peers.values())
            self._replaced_files[peer.name] = max(
                (file for file in files if has_key(file.members, peer.member)),
                key=lambda file: file.step,
                default=peer.members_file,
            )
            peer.before_start = partial(self._copy_members_after_reboot, peer)
        peer.members_file = backup.file

    def _replace_request_file(self, peer: SimulatedPeer, file: RequestFile) -> None:
        """An incomplete `file` makes every host unverified, until `readmit --unlisted`."""

        def readmit_hosts() -> None:
            peer.stop()
            peer.request_file = replace(peer.request_file, is_incomplete=False)
            peer.start()

        peer.request_file = file
        if file.is_incomplete:
            self._schedule_end(readmit_hosts, self._random.uniform(1, 30))

    def _copy_members_after_reboot(self, peer: SimulatedPeer) -> None:
        """Without its copy in /dev/shm, a former lone member cannot be told from a true one."""
        replaced = self._replaced_files.get(peer.name)
        if replaced and peer.find_latest_members().step < replaced.step:
            self._world.record_event("manual_members_copy", peer.name)
            peer.members_file = replaced

    def _schedule_fault(self, action: Callable[[SimulatedPeer], None]) -> None:
        """Run `action` on a peer now, or when the peer reaches a random fault point."""
        peer = self._choose_peer()
        if self._world.draw_boolean(0.3):
            action(peer)
            return
        self._arm_fault_point(peer, self._random.choice(FAULT_POINTS), action)

    def _arm_fault_point(
        self, peer: SimulatedPeer, point: str, action: Callable[[SimulatedPeer], None]
    ) -> None:
        remaining_count = self._random.randint(1, 30 if point == "disk" else 2)

        def handle_event(name: str) -> None:
            nonlocal remaining_count
            remaining_count -= name == point
            if remaining_count == 0:
                disarm()
                self._record_fault(f"at_{point}", peer.name)
                action(peer)

        def disarm() -> None:
            if peer.on_event is handle_event:
                peer.on_event = lambda name: None

        peer.on_event = handle_event
        self._schedule_end(disarm, duration_s=20.0)

    def _stop_peer(self, name: str, peer: SimulatedPeer, loses_power: bool) -> None:
        self._record_fault(name, peer.name)
        peer.stop(loses_power)
        self._schedule_end(peer.start)
        if self._world.draw_boolean(0.3):  # Interrupt its catch-up or recovery, at either end.
            victim = self._random.choice([peer, self._choose_peer()])
            stop = partial(
                self._stop_peer, "kill_during_catch_up", victim, self._world.draw_boolean(0.5)
            )
            self._arm_fault_point(peer, self._random.choice(["catch_up", "disk"]), lambda _: stop())

    def _stop_all(self, name: str, loses_power: bool) -> None:
        self._record_fault(name)
        for peer in self._list_peers():
            peer.stop(loses_power)
            self._schedule_end(peer.start)

    def _split_mesh(self, name: str, is_one_way: bool, first: SimulatedPeer) -> None:
        names = [first.name] + [peer.name for peer in self._list_peers() if peer is not first]
        if len(names) > 1:
            size = self._random.choice([1, len(names) // 2, self._random.randrange(1, len(names))])
            senders, recipients = self._random.sample([names[:size], names[size:]], 2)
            self._record_fault(name, (senders, recipients))
            self._cut_links(set(product(senders, recipients)), is_one_way)

    def _claim_bad_disk(self, peer: SimulatedPeer) -> bool:
        if not self.is_tolerated(self.pending_members or self._checker.members, peer.name):
            return False
        self._checker.record_disk_damage(peer)
        return True

    def _damage_disk(self, name: str, damage: Callable[[SimulatedPeer], None]) -> None:
        def stop_and_damage(peer: SimulatedPeer) -> None:
            if self._claim_bad_disk(peer):
                self._stop_peer(name, peer, loses_power=self._world.draw_boolean(0.3))
                damage(peer)

        self._schedule_fault(stop_and_damage)

    def _damage_pages(self, peer: SimulatedPeer) -> None:
        disk = peer.disk
        names = [name for name in disk.list_files() if disk.get_size(name)]
        for name in self._random.sample(names, min(len(names), self._random.randint(1, 4))):
            offset = self._random.randrange(disk.get_size(name))
            self._world.record_event("unreadable_page", (name, offset))
            disk.damage_page(name, offset)
        if self._world.draw_boolean(0.4):
            self._schedule_end(disk.heal_pages)

    def _corrupt_files(self, peer: SimulatedPeer) -> None:
        for _ in range(self._random.randint(1, 3)):
            self._world.record_event("corrupt_file", peer.disk.corrupt_file(self._random))
