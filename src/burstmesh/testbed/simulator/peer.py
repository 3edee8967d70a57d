"""One lab's machine: its disks, and the peer process with the real mesh node, storage and pool."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy as np

from burstmesh.config.members import ForkPoint, Member
from burstmesh.config.pool import PoolConfig
from burstmesh.mesh.consensus.membership import (
    MemberChange,
    Members,
    Membership,
    keep_local_addresses,
)
from burstmesh.mesh.context import NodePorts, NodeSettings
from burstmesh.mesh.decisions.commands import Decision
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.mesh.messages import MeshMessage
from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.net.frames import WireProtocol
from burstmesh.peer.core import PeerCore, PoolSetup
from burstmesh.runtime import Identity, Link, LinkHandler, Traffic
from burstmesh.storage.files import Directory, WriteError
from burstmesh.storage.identity import RunIdentity
from burstmesh.storage.lone_member import may_have_grown
from burstmesh.storage.reads import ReadError
from burstmesh.storage.recovery import recover_store
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.testbed.simulator.engine import FakeCorpus
from burstmesh.testbed.simulator.network import Network, SimulatedHost
from burstmesh.testbed.simulator.runtime import Process, ViolationError
from burstmesh.testbed.simulator.scenario import Scenario
from burstmesh.testbed.simulator.workers import SimulatedLauncher
from burstmesh.training.partial import CheckedPartial
from burstmesh.training.record import StepRecord
from burstmesh.training.state import TrainingState, hash_arrays
from burstmesh.transfer.messages import POOL_PROTOCOL

MESH_PROTOCOL = WireProtocol("mesh", MeshMessage, max_payload_bytes=1 << 20, timeout_s=20.0)


def create_initial_state(scenario: Scenario) -> TrainingState:
    weights = 0.01 * np.random.default_rng(0).standard_normal(scenario.layout.size, np.float32)
    state = TrainingState(scenario.run, scenario.layout, weights)
    state.initial_weights_hash = hash_arrays([weights]).hex()
    return state


def get_run_identity(scenario: Scenario) -> RunIdentity:
    return RunIdentity({"seed": str(scenario.seed)}, scenario.run)


def restore_state(scenario: Scenario, disk: Directory) -> tuple[Store, RestoredState]:
    store = Store(disk, scenario.run, scenario.layout, get_run_identity(scenario).fingerprint)
    return store, store.restore_state(scenario.run, lambda: create_initial_state(scenario))


def _copy_received_payloads(node: MeshNode) -> None:
    """Simulated links pass the sender's own buffer, whose flipped bits must not reach `node`."""
    handle_message = node.handle_message
    vars(node)["handle_message"] = lambda sender, message, payload: handle_message(
        sender, message, memoryview(payload).tobytes()
    )


class MembersFile(NamedTuple):
    """The content of a members.toml."""

    members: Members
    step: int
    record_hash: bytes


class PeerChecker(Protocol):
    def check_start(
        self, peer: "SimulatedPeer", store: Store, restored: RestoredState, /
    ) -> None: ...

    def check_commit(self, peer: "SimulatedPeer", record: StepRecord, /) -> None: ...

    def check_state(self, peer: "SimulatedPeer", state: TrainingState, /) -> None: ...

    def check_sent_message(self, peer: "SimulatedPeer", message: Any, /) -> None: ...


def has_key(members: Members, member: Member) -> bool:
    return (member.name, member.certificate) in [(m.name, m.certificate) for m in members]


class SimulatedPeer:
    version = "0"
    """The version that the peer's next start runs."""

    def __init__(
        self,
        scenario: Scenario,
        network: Network,
        checker: PeerChecker,
        member: Member,
        founders: Members,
        pool_config: PoolConfig,
    ) -> None:
        self.name = member.name
        self.member = member
        self.pinned_members, self.pinned_members_step = founders, 0
        self._pinned_record_hash = b""
        self.fork_point: ForkPoint | None = None
        self.request_file = RequestFile()
        self._unsaved_decisions: dict[int, Decision] = {}
        self.before_start: Callable[[], None] = lambda: None
        self.corpus = FakeCorpus()
        self.disk = SimulatedDisk()
        self.vote_digest_disk = SimulatedDisk()
        self.has_unnoticed_corruption = False
        """The disk was corrupted under the running process, which may therefore stop itself."""
        self.is_retired = False
        self.on_event: Callable[[str], None] = lambda name: None
        """Receives the names of recorded events, and "disk" before each change of a disk."""
        self.get_write_error: Callable[[str], WriteError | None] = lambda name: None
        """Returns the error, if any, with which the write of a file beside data/ fails."""
        self.node: MeshNode | None = None
        self._scenario = scenario
        self._network = network
        self._world = network.world
        self._checker = checker
        self._founders = founders
        self.pool_config = pool_config
        self.pool_traffic = Traffic()
        for disk in (self.disk, self.vote_digest_disk):
            disk.before_change = lambda: self._reach_fault_point("disk")
        self.host = self._create_host()
        self.host.stop()

    @property
    def process(self) -> Process:
        return self.host.process

    @property
    def committed_step(self) -> int:
        return self.node.replica.head.step if self.node else -1

    @property
    def members_file(self) -> MembersFile:
        return MembersFile(self.pinned_members, self.pinned_members_step, self._pinned_record_hash)

    @members_file.setter
    def members_file(self, content: MembersFile) -> None:
        self.pinned_members, self.pinned_members_step, self._pinned_record_hash = content

    def find_latest_members(self) -> MembersFile:
        """Return members.toml, or its later copy beside the vote digest."""
        files = [self.members_file]
        if content := self.vote_digest_disk.copy_contents().get(self._members_copy_name):
            files.append(msgspec.msgpack.decode(content, type=MembersFile))
        return max(files, key=lambda file: file.step)

    def start(self) -> None:
        if not self.process.is_alive and not self.is_retired:
            self.host = self._create_host()
            self.process.call_later(0, self._start_node)

    def stop(self, loses_power: bool = False) -> None:
        """Kill the process. Its workers exit when their links close."""
        self.host.stop(resets_links=not loses_power)
        self.node = None
        for request_id in list(self._unsaved_decisions):  # Their commands save them now.
            decision = self._unsaved_decisions.pop(request_id)
            self.request_file = self.request_file.add_request(request_id, decision)
        if loses_power:
            self.disk.lose_power(self._world.random)
            self.vote_digest_disk.replace_contents({})

    def submit_decision(self, decision: Decision) -> int:
        """Return the request's id. Only the log can refuse it."""
        request_id = self._world.random.getrandbits(62)

        def finish_write() -> None:
            del self._unsaved_decisions[request_id]

        if self.node:
            self._unsaved_decisions[request_id] = decision
            file = self.node.decisions.own.file.add_request(request_id, decision)
            self.node.decisions.save_file(file, finish_write)
        else:
            self.request_file = self.request_file.add_request(request_id, decision)
        return request_id

    def describe_state(self) -> str:
        if self.node is None:
            return f"{self.name}: not running"
        wait = self._core.describe_wait()
        return f"{self.name}: at step {self.committed_step}, waiting for {wait}"

    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        assert self.node
        self.node.handle_pool_sum(partial)

    def _create_host(self) -> SimulatedHost:
        scenario, generator = self._scenario, self._world.random
        process = Process(self._world, self.name, scenario.job_duration_s)
        process.on_event, process.on_error = self._handle_event, self._handle_error
        latency_s = scenario.latency_s * generator.uniform(0.1, 1)
        bytes_per_s = scenario.bytes_per_s * generator.uniform(1, 4)
        host = SimulatedHost(
            self._network, process, Identity("member", self.name), latency_s, bytes_per_s
        )
        host.certificate = self.member.certificate
        host.accepts_remote = self._accepts_remote
        host.on_send = lambda message: self._checker.check_sent_message(self, message)
        return host

    def _start_node(self) -> None:
        scenario, process, host = self._scenario, self.process, self.host
        self.has_unnoticed_corruption = False
        self.before_start()
        if not has_key(self.pinned_members, self.member):
            self._world.record_event("start_with_former_key", self.name)
            process.call_later(1.0, self._start_node)
            return
        try:
            is_lone = len(self.find_latest_members().members) == 1
            if is_lone and may_have_grown(self.disk, self.vote_digest_disk):
                self._world.record_event("earlier_lone_directory_refused", self.name)
                return
            store, restored = recover_store(
                self.disk,
                scenario.layout,
                get_run_identity(scenario),
                lambda: create_initial_state(scenario),
                len(self.pinned_members),
                scenario.keep_interval_steps,
            )
        except (WriteError, ReadError):
            process.call_later(1.0, self._start_node)
            return
        store.max_recent_log_bytes = scenario.max_recent_log_bytes
        self._checker.check_start(self, store, restored)
        vote_file = VoteFile(self.disk, self.vote_digest_disk)
        settings = NodeSettings(
            name=self.name,
            nonce=self._world.random.getrandbits(62),
            version=self.version,
            snapshot_interval_steps=scenario.snapshot_interval_steps,
        )
        ports = NodePorts(
            runtime=process,
            corpus=self.corpus,
            connect=self._connect_member,
            measure_pool_bytes=lambda: self.pool_traffic,
            measure_relayed_bytes=lambda: host.relayed_bytes,
            measure_cpu_s=lambda: process.cpu_s,
            create_initial_state=lambda: create_initial_state(scenario),
            get_wall_time=process.get_time,
            request_file=self.request_file,
            save_request_file=self._save_request_file,
            save_members=self._save_pinned_members,
            pin_members=lambda _: self._close_unpinned_links(),
            on_commit=lambda record: self._checker.check_commit(self, record),
            on_divergence=self._handle_divergence,
        )
        self._copy_latest_members()
        latest = self.find_latest_members()
        if latest != self.members_file:
            self._world.record_event("members_copy_used", latest.step)
        membership = Membership(
            self.member,
            self._founders,
            latest.members,
            latest.step,
            self.fork_point,
            latest.record_hash,
            self.pinned_members_step,
        )
        self.launcher = SimulatedLauncher(host, self.name, scenario.layout, scenario.worker_profile)
        pool_setup = PoolSetup(
            self.pool_config,
            scenario.memory_plan,
            self.launcher,
            self.launcher.peer_memory,
            self.launcher.create_peer_compute(scenario.run),
        )
        core = self._core = PeerCore(
            settings, ports, pool_setup, membership, store, restored, vote_file, self._start_pool()
        )
        self.node, self.pool = core.node, core.pool
        host.services[MESH_PROTOCOL.name] = core.node.links
        host.services[POOL_PROTOCOL.name] = core.pool
        _copy_received_payloads(core.node)
        host.listen(self.member.address or self.name)
        core.node.start()

    def _start_pool(self) -> WorkerPool | None:
        """Return the pool that replaces the peer's own, if any."""
        return None

    def _handle_divergence(self, message: str) -> None:
        raise ViolationError("progress", f"{self.name} halted the run: {message}")

    def _connect_member(self, member: Member, handler: LinkHandler) -> Link:
        assert member.address
        remote = Identity("member", member.name)
        return self.host.connect(member.address, remote, MESH_PROTOCOL, handler)

    def _accepts_remote(self, remote: SimulatedHost) -> bool:
        members = self.node.membership.pinned_members if self.node else self.pinned_members
        pinned = [(member.name, member.certificate) for member in members]
        role, name = remote.identity
        return role == "worker" or (name, remote.certificate) in pinned

    def _save_request_file(self, file: RequestFile) -> None:
        self._start_write("requests.json")
        self.request_file = file

    def _save_pinned_members(self, change: MemberChange) -> None:
        self._start_write("members.toml")
        members = keep_local_addresses(change.members, change.previous, self.pinned_members)
        self.members_file = MembersFile(members, change.step, change.record_hash)
        self._copy_latest_members()

    @property
    def _members_copy_name(self) -> str:
        return f"members_copy-{self.member.certificate}"

    def _copy_latest_members(self) -> None:
        """No vote waits for this copy, so a failed write leaves the previous one for a while."""
        disk, latest = self.vote_digest_disk, self.find_latest_members()
        if latest.step:
            try:
                disk.truncate("members_copy", 0)
                disk.write("members_copy", 0, msgspec.msgpack.encode(latest))
                disk.rename("members_copy", self._members_copy_name)
            except WriteError:
                self.process.call_later(1.0, self._copy_latest_members)

    def _start_write(self, name: str) -> None:
        self._reach_fault_point("disk")
        if error := self.get_write_error(name):
            raise error

    def _close_unpinned_links(self) -> None:
        for link in list(self.host.links):
            if link.other_end and not self._accepts_remote(link.other_end.host):
                link.abort("the member's certificate is no longer pinned")

    def _handle_event(self, name: str, step: int) -> None:
        if name == "apply" and self.node:
            self._checker.check_state(self, self.node.replica.state)
        self._reach_fault_point(name)

    def _reach_fault_point(self, event_name: str) -> None:
        process = self.process
        self.on_event(event_name)
        process.exit_if_killed()

    def _handle_error(self, error: Exception) -> None:
        if not self.has_unnoticed_corruption:
            raise error
        self._world.record_event("stopped_by_corruption", error)
        self.stop()
        self.start()
