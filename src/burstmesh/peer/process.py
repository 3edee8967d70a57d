"""The peer process: joins the pool, the mesh node and storage to real sockets and disks."""

import asyncio
import contextlib
import logging
import os
import secrets
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    compact_certificate,
    format_address,
    format_members,
    load_fork_id,
    load_fork_point,
    load_founding_step,
    load_members,
    load_membership_record_hash,
    load_membership_step,
    parse_address,
)
from burstmesh.config.peer import load_peer_config, load_peer_run_config
from burstmesh.config.run import RunConfig
from burstmesh.directory.amendments import (
    list_unapproved_steps,
    read_committed_amendments,
    use_peer_locations,
)
from burstmesh.directory.approval_files import save_all_approvals
from burstmesh.directory.divergence_report import format_fork_advice
from burstmesh.directory.host_evidence import open_evidence
from burstmesh.directory.members import save_members
from burstmesh.directory.memory_budget import create_memory_budget
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.directory.startup import (
    get_last_step,
    open_run,
)
from burstmesh.directory.upgrades import Upgrade, load_upgrades
from burstmesh.durable_files import replace_file
from burstmesh.errors import DivergenceError, InputError
from burstmesh.launch.credential_renewer import CredentialRenewer
from burstmesh.launch.host_plan import create_host_plan
from burstmesh.launch.launcher import build_worker_environment
from burstmesh.launch.local_launcher import create_launcher
from burstmesh.launch.pilot_link import PILOT_PROTOCOL, PilotServer
from burstmesh.launch.verifier_launcher import VerifierLauncher
from burstmesh.mesh.consensus.membership import MemberChange, Members, Membership
from burstmesh.mesh.context import NodePorts, NodeSettings
from burstmesh.mesh.messages import MeshMessage
from burstmesh.model.engines import create_engine
from burstmesh.model.function_sample import compare_handshake_sample, encode_handshake_sample
from burstmesh.model.layout import Layout
from burstmesh.monitoring.load_meter import LoadMeter
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.monitor import Monitor
from burstmesh.monitoring.status import serve_status
from burstmesh.monitoring.step_recorder import StepRecorder
from burstmesh.monitoring.timeline import TimelineRecorder
from burstmesh.net.frames import WireProtocol
from burstmesh.net.identity import (
    issue_worker_token,
    renew_worker_certificate,
)
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.revocation_file import load_revocations
from burstmesh.net.runtime import AsyncioRuntime, run_process
from burstmesh.net.transport import start_task
from burstmesh.peer.control.client import lock_peer_directory
from burstmesh.peer.control.server import ControlServer, RunningStore
from burstmesh.peer.control.store import DecisionStore
from burstmesh.peer.core import PeerCore, PoolSetup
from burstmesh.peer.joining.founding import complete_founding, is_founding
from burstmesh.peer.joining.server import GuestServer
from burstmesh.peer.member_notices import MemberNotices
from burstmesh.peer.member_router import MemberRouter
from burstmesh.peer.memory_use import estimate_peer_memory, prepare_versions, select_peer_budget
from burstmesh.peer.startup_checks import (
    explain_missing_corpus,
    find_own_member,
    load_own_credential,
    plan_worker_memory,
)
from burstmesh.peer.state_cache import StateCache
from burstmesh.peer.upgrade import Upgrader
from burstmesh.peer.vote_digest import (
    MemberDigests,
    find_digest_directory,
)
from burstmesh.pool.audits.canary import ComputeCanary
from burstmesh.pool.pool import PeerCompute
from burstmesh.runtime import Link, LinkHandler
from burstmesh.storage.identity import RunIdentity, claim_directory
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.storage.reader import load_initial_state
from burstmesh.storage.snapshots import list_chunk_bytes
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS
from burstmesh.storage.votes import VoteFile
from burstmesh.training.record import StepRecord, hash_bytes
from burstmesh.training.state import TrainingState
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import POOL_PROTOCOL
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.version import get_version
from burstmesh.worker.amended_plans import plan_step_memory
from burstmesh.worker.canary import create_canary_function

MESH_PROTOCOL_VERSION = 5
LINK_TIMEOUT_S = 20.0
MAX_MESSAGE_BYTES = 1 << 24
POLL_INTERVAL_S = 1.0
GIL_SWITCH_INTERVAL_S = 0.0005
"""After each kernel call, a job thread waits up to this long for the GIL (journal/muon.md)."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PeerOptions:
    workers: int | None = None
    until_step: int | None = None
    memory_bytes: int | None = None


class Peer:
    """Construction reads and checks the whole directory, and `serve` runs the peer."""

    def __init__(
        self, directory: Path, options: PeerOptions, resources: contextlib.ExitStack | None = None
    ) -> None:
        """The memory budget and the state cache apply until `resources` is closed."""
        self._directory, self._options = directory, options
        self._config = config = load_peer_config(directory)
        self._directory_status = directory.stat()
        self.metrics_address = config.metrics.listen
        # A peer that only dials out still needs a port for its own machine's workers.
        self._listen_address = config.listen or "127.0.0.1:0"
        self._run = run = load_peer_run_config(directory, config)
        if options.until_step is not None:
            committed = replace(run, amendments=read_committed_amendments(directory).amendments)
            get_last_step(max(run, committed, key=lambda r: r.last_step), options.until_step)
        self._credential = load_own_credential(directory, config)
        self._founders = load_members(directory / FOUNDERS_FILE_NAME)
        self._pinned_members = load_members(directory / MEMBERS_FILE_NAME)
        self._own_member = find_own_member(directory, self._credential, self._pinned_members)
        engine = create_engine(run)
        self._layout = engine.layout
        worker_count = config.pool.workers if options.workers is None else options.workers
        self._memory_plan = plan_worker_memory(
            directory, run, engine, config.launcher, worker_count
        )
        local_count = worker_count if config.launcher.kind == "local" else 0
        plan, cap_bytes = self._memory_plan, config.launcher.memory_cap_bytes
        steps = [1, *(amendment.from_step for amendment in run.amendments)]
        step = max(steps, key=lambda step: run.get_settings(step).model.context_length)
        if run.get_settings(step).model.context_length > run.model.context_length:
            engine = create_engine(run.apply_model_amendments(step))
            plan = plan_step_memory(run, step, cap_bytes)
        memory = estimate_peer_memory(run, engine, plan, len(self._pinned_members), local_count > 0)
        budget_bytes = select_peer_budget(directory, memory, options.memory_bytes, local_count)
        budget = self._budget = create_memory_budget(directory, budget_bytes, memory.reserved_bytes)
        self._state_cache = StateCache(directory, self._layout, budget)
        if resources:
            resources.enter_context(budget)
            resources.enter_context(self._state_cache)
        with explain_missing_corpus(directory, run):
            self._opened = open_run(
                run,
                self._layout,
                directory,
                member_count=len(self._pinned_members),
                keep_interval_steps=config.storage.keep_interval_steps,
                fork_id=load_fork_id(directory / FOUNDERS_FILE_NAME),
                founding_step=load_founding_step(directory / FOUNDERS_FILE_NAME),
                load_cached_state=partial(self._state_cache.load_state, run),
            )
        use_peer_locations(self._opened.corpus, directory)
        self._digests = MemberDigests(directory, self._run_key)
        self._load_latest_members()
        self._digests.remove_replaced_digest()
        self._digests.remove_other_digests()
        self._vote_file = VoteFile(self._opened.directory, self._digests.open_directory())
        self._errors: dict[str, str] = {}
        with contextlib.suppress(InputError):  # Each reload reports an invalid approval.
            if run.amendments and (steps := list_unapproved_steps(directory, run)):
                logger.warning(
                    "run.toml has amendments with from_step %s that this lab has not approved; "
                    "`burstmesh amend` does so",
                    ", ".join(map(str, steps)),
                )

    async def serve(self, runtime: AsyncioRuntime, metrics_url: str) -> str:
        """Return only for an upgrade, with the program that takes over."""
        self._runtime = runtime
        self._state_cache.record_step(self._opened.restored.state)
        prepare_versions(runtime, self._budget, self._run, self._opened.restored.state)
        runtime.event_listeners.append(TimelineRecorder(runtime, self._directory).record_event)
        recorder = StepRecorder(runtime, self._directory)
        runtime.event_listeners.append(recorder.record_event)
        network = self._network = MemberNetwork(
            self._credential, self._opened.identity.fork_id, self._config.relays
        )
        network.set_members(self._pinned_members, self._pinned_step)
        transport = self._transport = network.transport
        self._relays = network.relays
        self._guests = GuestServer(self._directory, network)
        self._guests.reload_invitations()
        transport.set_revocations(load_revocations(self._directory, self._opened.identity.fork_id))
        self._port = transport.listen(self._listen_address)
        self._protocol = build_mesh_protocol(self._opened.identity, self._founders, self._layout)
        self._dials: dict[str, Link] = {}
        core = self._create_core()
        node, pool = core.node, core.pool
        self._node = node
        node.worker_memory_bytes = self._config.launcher.memory_cap_bytes
        is_external = self._config.launcher.kind == "external"
        node.is_vote_only = not (is_external or pool.context.config.workers)
        node.get_pool_usage = pool.usage.get_usage
        self._opened.corpus.added_streams.list_servers = node.manifests.list_servers
        self._pilots = PilotServer()
        if (launcher := self._config.launcher.resolve_paths(self._directory)).credential_file:
            renewer = CredentialRenewer(launcher, self._credential)
            renewer.start(runtime, lambda: transport.revocations)
        self._notices = MemberNotices(
            node, transport, self._own_member, self._run_key, self._stop_lone_member
        )
        self._router = MemberRouter(node, transport, self._relays, self._protocol)
        route_task = start_task(self._router.monitor_routes())
        notice_task = asyncio.create_task(self._notices.send_notices())
        try:
            self._monitor = Monitor(
                self._run,
                self._opened.store,
                node,
                pool,
                transport,
                self._dials,
                recorder,
                LoadMeter(runtime, node, lambda: self._network.relay_server.forwarded_bytes),
                metrics_url,
                not node.is_vote_only,
            )
            identity = self._opened.identity
            run_id = identity.fingerprint.hex() + identity.fork_id
            upgrader = Upgrader(runtime, node, self._own_member, run_id)
            self._monitor.get_upgrade_offers = upgrader.get_offers
            self._monitor.relay_errors = self._relays.errors
            transport.create_note = upgrader.create_note
            transport.handle_note = upgrader.handle_note
            # Before the node starts, so that no step commits without this lab's decisions.
            decisions = RunningStore(self._directory, core, upgrader)
            control = ControlServer(decisions, self._monitor.get_status, self._reload_decisions)
            transport.serve("member", self._protocol, node.links)
            transport.serve("worker", POOL_PROTOCOL, pool)
            transport.serve("worker", PILOT_PROTOCOL, self._pilots)
            logger.info("%s starts after step %d", self._config.name, node.replica.head.step)
            async with (
                serve_status(self._directory, self._monitor.get_status),
                control.serve_requests(),
            ):
                node.start()
                self._restore_vote_digest()
                self._raise_format_version()
                while True:
                    decisions.report_lapse(self._own_member)
                    self._reload_decisions()
                    transport.renew_credentials(partial(renew_worker_certificate, self._credential))
                    self._release_pilots()
                    fields = (pool.context.run, node.replica.head.step, self._layout)
                    self._pilots.announce_host_plan(create_host_plan(*fields, pool.context.plan))
                    self._monitor.log_stall()
                    upgrade = upgrader.poll_upgrade()
                    if upgrade and not control.lock.locked() and self._record_upgrade(upgrade):
                        self._state_cache.keeps_files = True
                        return upgrade.program
                    await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            notice_task.cancel()
            route_task.cancel()
            self._release_pilots()
            pool.close()
            network.close()
            logger.info(
                "%s stops after step %d", self._config.name, self._opened.store.log.head.step
            )

    def _load_latest_members(self) -> None:
        path = self._digests.find_latest_members()
        self._pinned_members, self._pinned_step = load_members(path), load_membership_step(path)
        self._pinned_record_hash = load_membership_record_hash(path)
        if not path.samefile(own_path := self._directory / MEMBERS_FILE_NAME):
            logger.warning(
                "%s lacks the change of members in step %d, so the peer uses %s; delete that file "
                "only if all labs have abandoned the change",
                *(own_path, self._pinned_step, path),
            )
        self._check_pinned_record(path)

    def _check_pinned_record(self, members_path: Path) -> None:
        """Refuse a log of another history, whose records the pinned members would fetch."""
        record = self._opened.store.log.read_record(self._pinned_step)
        if record is None or len(self._pinned_members) == 1:
            return
        if not record.members or self._pinned_record_hash not in (b"", get_record_hash(record)):
            raise InputError(
                f"{members_path} names a change of members in step {record.step}, but the log has "
                "another record of that step, so this directory has trained apart from those "
                f"members; delete {self._opened.directory}, and start the peer again"
            )

    def list_other_kept_steps(self) -> list[int]:
        return [step for steps in self._node.faults.member_kept_steps.values() for step in steps]

    @property
    def _run_key(self) -> bytes:
        identity = self._opened.identity
        return hash_bytes(
            identity.fingerprint + identity.fork_id.encode() + _hash_founders(self._founders)
        )

    def _create_core(self) -> PeerCore:
        opened, interval_steps = self._opened, self._config.storage.snapshot_interval_steps
        settings = NodeSettings(
            name=self._config.name,
            until_step=self._options.until_step,
            nonce=secrets.randbits(62),
            version=get_version(),
            snapshot_interval_steps=interval_steps or DEFAULT_SNAPSHOT_INTERVAL_STEPS,
        )
        ports = NodePorts(
            runtime=self._runtime,
            read_shards=opened.corpus.read_shards,
            connect=self._connect_member,
            measure_pool_bytes=self._transport.measure_remote_worker_bytes,
            measure_relayed_bytes=lambda: self._network.relay_server.forwarded_bytes,
            create_initial_state=self._create_initial_state,
            get_wall_time=time.time,
            manifests=opened.corpus.added_streams.manifests,
            save_approvals=self._save_approvals,
            save_members=self._save_members,
            pin_members=self._pin_members,
            on_commit=self._handle_commit,
            on_divergence=lambda message: self._runtime.fail(DivergenceError(message)),
        )
        membership = Membership(
            self._own_member,
            self._founders,
            self._pinned_members,
            self._pinned_step,
            load_fork_point(self._directory / FOUNDERS_FILE_NAME),
            self._pinned_record_hash,
            load_membership_step(self._directory / MEMBERS_FILE_NAME),
        )
        pool_config = self._config.pool
        if self._options.workers is not None:
            pool_config = replace(pool_config, workers=self._options.workers)
        launcher_config = self._config.launcher.resolve_paths(self._directory)
        launcher = create_launcher(
            self._runtime, launcher_config, self._get_worker_environment, pool_config.workers
        )
        pool_setup = PoolSetup(
            pool_config,
            self._memory_plan,
            launcher,
            LinuxSharedMemory(),
            PeerCompute(
                VerifierLauncher(
                    self._runtime, partial(self._get_worker_environment, is_verifier=True)
                ),
                create_canary_function(self._run, self._memory_plan),
                self._prepare_model,
            ),
            open_evidence(
                self._directory,
                lambda *job: self._node.disk.submit(*job),
                partial(find_digest_directory, self._directory),
                self._digests.write_copy,
            ),
        )
        return PeerCore(
            settings, ports, pool_setup, membership, opened.store, opened.restored, self._vote_file
        )

    def _handle_commit(self, record: StepRecord) -> None:
        self._state_cache.record_step(self._node.replica.state)
        self._monitor.handle_commit(record)

    def _prepare_model(self, run: RunConfig, step: int) -> tuple[MemoryPlan, ComputeCanary | None]:
        plan = plan_step_memory(run, step, self._config.launcher.memory_cap_bytes)
        return plan, create_canary_function(run.apply_model_amendments(step), plan)

    def _create_initial_state(self) -> TrainingState:
        weights_hash = self._opened.identity.fields["initial_weights"]
        return load_initial_state(self._run, self._layout, self._directory, weights_hash)

    def _connect_member(self, member: Member, handler: LinkHandler) -> Link:
        self._monitor.record_dial_result(member.name)
        link = self._dials[member.name] = self._router.connect_member(member)
        return link

    def _get_worker_environment(self, worker_id: str, is_verifier: bool = False) -> dict[str, str]:
        launcher = LauncherConfig() if is_verifier else self._config.launcher
        host = parse_address(self._listen_address)[0]
        address = format_address({"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host), self._port)
        if launcher.kind != "local":
            own_member = find_own_member(self._directory, self._credential, self._pinned_members)
            address = own_member.address or address
        generation = self._transport.revocations.generation
        token = issue_worker_token(
            self._credential,
            worker_id,
            generation=generation,
            fork_id=self._opened.identity.fork_id,
        )
        return build_worker_environment(launcher.peer_address or address, token, worker_id)

    def _pin_members(self, members: Members) -> None:
        logger.info("the members are now %s", ", ".join(member.name for member in members))
        self._pinned_members = members
        self._transport.set_members(members)
        if members == self._node.membership.pinned_members:  # Otherwise the step is a later one.
            self._relays.set_members(members, self._node.membership.pinned_members_step)
        self._notices.check_members()

    def _save_members(self, change: MemberChange) -> None:
        with convert_write_errors(self._directory):
            save_members(self._directory, change, self._node.membership.pinned_members)
        self._digests.copy_latest_members()

    def _stop_lone_member(self, membership_step: int) -> None:
        """The step in members.toml keeps later starts from leading, even without a notice."""
        path = self._directory / MEMBERS_FILE_NAME
        content = format_members(self._node.membership.pinned_members, membership_step).encode()
        with contextlib.suppress(InputError):
            replace_file(path, content)
        message = (
            f"{path} lists only {self._config.name}, but another member has the change of members "
            f"in step {membership_step}, so this directory is an old copy; replace that file with "
            f"a member's, delete {self._opened.directory}, and start the peer again"
        )
        self._runtime.fail(InputError(message))

    def _raise_format_version(self) -> None:
        """Wait for a majority, so that a peer that has upgraded alone can go back."""
        if self._node.ledger.is_current:
            opened = self._opened
            self._node.disk.submit(partial(claim_directory, opened.directory, opened.identity))
        else:
            self._runtime.call_later(POLL_INTERVAL_S, self._raise_format_version)

    def _restore_vote_digest(self) -> None:
        def schedule_next(_: None) -> None:
            self._runtime.call_later(POLL_INTERVAL_S, self._restore_vote_digest)

        def restore_files() -> None:
            self._vote_file.restore_digest()
            self._digests.repeat_failed_copies()

        self._runtime.submit("disk", restore_files, schedule_next)

    def _save_approvals(self, approvals: ApprovalSet) -> None:
        with convert_write_errors(self._directory):
            save_all_approvals(self._directory, self._own_member, approvals)
        self._digests.copy_ledger()

    def _record_upgrade(self, upgrade: Upgrade) -> bool:
        """Bypass the disk queue, which could finish the write after the majority has ended."""
        try:
            upgrades = load_upgrades(self._directory).apply_upgrade(upgrade)
            DecisionStore(self._directory).save_upgrades(upgrades, upgrade.new_version)
        except InputError as error:
            self._warn_once("upgrade", error)
            return False
        logger.info("upgrading to version %s in %s", upgrade.new_version, upgrade.program)
        return True

    def _reload_decisions(self) -> None:
        self._reload_revocations()
        self._guests.reload_invitations()

    def _reload_revocations(self) -> None:
        try:
            revocations = load_revocations(self._directory, self._opened.identity.fork_id)
        except InputError as error:
            self._warn_once("revocations", error)
            revocations = self._transport.revocations
        self._check_directory_path()  # After the read, in which a moved file counts as empty.
        self._transport.set_revocations(revocations)

    def _check_directory_path(self) -> None:
        """Raise InputError if the path no longer names the directory that this process locked."""
        try:
            is_moved = not os.path.samestat(self._directory.stat(), self._directory_status)
        except OSError as error:
            is_moved = isinstance(error, FileNotFoundError | NotADirectoryError)
        if is_moved:
            raise InputError(
                f"{self._directory} has been moved, replaced or deleted while its peer was "
                "running; start the peer again with the directory's current path"
            )

    def _release_pilots(self) -> None:
        """Pilots stay for a pause at `until_step`, and until a majority has shown any extension."""
        if self._node.completion.is_confirmed:
            self._pilots.announce_finished_run()

    def _warn_once(self, subject: str, error: Exception) -> None:
        if self._errors.get(subject) != str(error):
            self._errors[subject] = str(error)
            logger.warning("%s", error)


def _hash_founders(founders: Members) -> bytes:
    founder_keys = sorted((m.name, compact_certificate(m.certificate)) for m in founders)
    return hash_bytes(msgspec.json.encode(founder_keys))


def build_mesh_protocol(identity: RunIdentity, founders: Members, layout: Layout) -> WireProtocol:
    fields = {
        "mesh_protocol_version": str(MESH_PROTOCOL_VERSION),
        **identity.fields,
        "fork_id": identity.fork_id,
        FOUNDERS_FILE_NAME: _hash_founders(founders).hex(),
    }
    largest_chunk_bytes = max(list_chunk_bytes(identity.run, layout))
    return WireProtocol(
        "mesh",
        MeshMessage,
        max_payload_bytes=max(largest_chunk_bytes, MAX_MESSAGE_BYTES),
        max_message_bytes=MAX_MESSAGE_BYTES,
        fields=fields,
        timeout_s=LINK_TIMEOUT_S,
        sample=encode_handshake_sample(identity.run),
        compare_sample=partial(compare_handshake_sample, identity.run),
    )


def run_peer(peer_directory: Path, options: PeerOptions) -> str | None:
    """Run the peer in `peer_directory` until SIGTERM or SIGINT, or return its upgraded program."""
    if is_founding(peer_directory) and not run_process(lambda _: complete_founding(peer_directory)):
        return None
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    with lock_peer_directory(peer_directory), contextlib.ExitStack() as resources:
        load_upgrades(peer_directory).check_version(get_version())
        peer = Peer(peer_directory, options, resources)
        with serve_metrics(peer_directory, peer.metrics_address) as metrics_url:
            try:
                return run_process(lambda runtime: peer.serve(runtime, metrics_url))
            except DivergenceError as error:
                advice = format_fork_advice(
                    peer_directory, other_kept_steps=peer.list_other_kept_steps()
                )
                raise InputError(f"{error}\n{advice}") from None
