"""The peer process: joins the pool, the mesh node and storage to real sockets and disks."""

import asyncio
import contextlib
import logging
import secrets
import sys
import time
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    Member,
    format_address,
    load_founders_id,
    parse_address,
)
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.decisions import build_revocations
from burstmesh.directory.divergence_report import format_fork_advice
from burstmesh.directory.sockets import hold_socket
from burstmesh.directory.startup import get_disk_error
from burstmesh.directory.token_socket import serve_tokens
from burstmesh.directory.upgrades import load_upgrades, record_upgrade
from burstmesh.errors import DivergenceError, InputError
from burstmesh.launch.pilot_link import PILOT_PROTOCOL
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.context import NodePorts, NodeSettings
from burstmesh.mesh.decisions.commands import Upgrade
from burstmesh.monitoring.dashboard import DashboardData
from burstmesh.monitoring.load_meter import LoadMeter
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.monitor import Monitor
from burstmesh.monitoring.status import STARTING_SOCKET_NAME, serve_status
from burstmesh.monitoring.step_recorder import StepRecorder
from burstmesh.monitoring.timeline import TimelineRecorder
from burstmesh.monitoring.usage_ledger import UsageLedger
from burstmesh.monitoring.usage_recorder import UsageRecorder
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.runtime import AsyncioRuntime, run_process
from burstmesh.net.transport import start_task
from burstmesh.peer.control.client import lock_peer_directory
from burstmesh.peer.control.server import ControlServer
from burstmesh.peer.core import PeerCore
from burstmesh.peer.joining.founding import complete_founding, is_founding
from burstmesh.peer.joining.server import GuestServer
from burstmesh.peer.member_notices import MemberNotices, compute_notice_key
from burstmesh.peer.member_router import MemberRouter
from burstmesh.peer.mesh_protocol import build_mesh_protocol
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.upgrade import Upgrader
from burstmesh.peer.worker_access import WorkerAccess
from burstmesh.runtime import Link, LinkHandler
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS
from burstmesh.training.record import StepRecord
from burstmesh.transfer.messages import POOL_PROTOCOL
from burstmesh.version import get_version

POLL_INTERVAL_S = 1.0
GIL_SWITCH_INTERVAL_S = 0.002
"""After each kernel call, a job thread waits up to this long for the GIL. With less, the event
thread loses it so often that its messages queue up (journal/gil-convoy.md)."""

logger = logging.getLogger(__name__)


class Peer:
    def __init__(
        self,
        opened: OpenedPeer,
        dashboard: DashboardData,
        close_starting_socket: Callable[[], None],
    ) -> None:
        self._opened, self._dashboard = opened, dashboard
        self._close_starting_socket = close_starting_socket
        dashboard.history.read_record = opened.stored.store.log.read_record
        self._dials: dict[str, Link] = {}
        self._errors: dict[str, str] = {}
        self._pending_digest: str | None = None

    async def serve(self, runtime: AsyncioRuntime, metrics_url: str) -> str:
        """Return only for an upgrade, with the program that takes over."""
        self._runtime, opened = runtime, self._opened
        directory, config, stored = opened.directory, opened.config, opened.stored
        opened.state_cache.record_step(stored.restored.state)
        opened.budget.prepare_versions(runtime, opened.run, stored.restored.state)
        runtime.event_listeners.append(TimelineRecorder(runtime, directory).record_event)
        recorder = StepRecorder(runtime, directory)
        runtime.event_listeners.append(recorder.record_event)
        ledger = UsageLedger(runtime, directory, config.name)
        network = self._open_network(ledger)
        transport = network.transport
        founders_id = load_founders_id(directory / FOUNDERS_FILE_NAME)
        protocol = build_mesh_protocol(stored.identity, opened.founders, opened.layout, founders_id)
        core = self._create_core()
        node, pool = core.node, core.pool
        self._workers.start_credential_renewal()
        node.decisions.on_change.append(self._follow_decisions)
        self._follow_decisions()
        self._notices = MemberNotices(
            node,
            transport,
            opened.own_member,
            compute_notice_key(opened.run_key, founders_id),
            lambda membership_step: runtime.fail(opened.mark_old_copy(membership_step)),
        )
        self._router = MemberRouter(node, network, protocol)
        route_task = start_task(self._router.monitor_routes())
        notice_task = asyncio.create_task(self._notices.send_notices())
        usage = UsageRecorder(ledger, pool.usage, self._workers.pilots, network)
        node.get_pool_usage = usage.get_pool_usage
        try:
            self._monitor = Monitor(
                opened.run,
                stored.store,
                node,
                pool,
                transport,
                self._dials,
                recorder,
                LoadMeter(runtime, node, lambda: network.relay_server.forwarded_bytes),
                metrics_url,
                usage,
                lambda: self._workers.limiter.limit,
            )
            run_id = stored.identity.fingerprint.hex() + stored.identity.fork_id + founders_id
            upgrader = Upgrader(runtime, node, run_id)
            self._monitor.jobs = self._workers.jobs
            self._monitor.relay_errors = network.relays.errors
            self._monitor.punch_errors = network.puncher.errors
            transport.create_note = upgrader.create_note
            transport.handle_note = upgrader.handle_note
            control = ControlServer(directory, node)
            transport.serve("member", protocol, node.links)
            transport.serve("worker", POOL_PROTOCOL, pool)
            transport.serve("worker", PILOT_PROTOCOL, self._workers.pilots)
            logger.info("%s starts after step %d", config.name, node.replica.head.step)
            async with (
                serve_status(directory, self._monitor.get_status),
                serve_tokens(directory, node.driver.tokens),
                control.serve_requests(),
            ):
                self._close_starting_socket()
                node.start()
                self._restore_vote_digest()
                while True:
                    opened.check_directory_path()
                    self._follow_decisions()
                    self._workers.update_pilots(node, pool, self._monitor.get_mesh_state())
                    if node.retention.is_idle and opened.budget.poll_disk_shortage():
                        node.retention.free_space()
                    opened.state_cache.renew_expiry()
                    self._monitor.log_stall()
                    upgrade = upgrader.poll_upgrade()
                    if upgrade and not control.lock.locked() and self._record_upgrade(upgrade):
                        opened.state_cache.keeps_files = True
                        return upgrade.program
                    await asyncio.sleep(POLL_INTERVAL_S)
        except asyncio.CancelledError:
            if node.is_finished or self._monitor.divergence:
                self._dashboard.final_status = self._monitor.get_status()
            raise
        finally:
            notice_task.cancel()
            route_task.cancel()
            self._workers.release_pilots(node)
            usage.close()
            pool.close()
            network.close()
            if self._workers.jobs:
                self._workers.jobs.close()
            logger.info("%s stops after step %d", config.name, stored.store.log.head.step)

    def list_other_kept_steps(self) -> list[int]:
        return [step for steps in self._node.faults.member_kept_steps.values() for step in steps]

    def _open_network(self, ledger: UsageLedger) -> MemberNetwork:
        opened = self._opened
        network = self._network = MemberNetwork(
            opened.credential, opened.directory, opened.config.relays, opened.config.hole_punching
        )
        network.transport.uplink.set_limit(opened.config.limits.upload_mbit)
        network.set_members(opened.membership.pinned_members, opened.membership.pinned_members_step)
        self._guests = GuestServer(opened.directory, network)
        network.transport.set_revocations(opened.revocations)
        # A peer that only dials out still needs a port for its own machine's workers.
        address = opened.config.listen or "127.0.0.1:0"
        address = format_address(parse_address(address)[0], network.transport.listen(address))
        self._workers = WorkerAccess(self._runtime, opened, network.transport, address, ledger)
        return network

    def _create_core(self) -> PeerCore:
        opened, network = self._opened, self._network
        config, stored = opened.config, opened.stored
        interval_steps = config.storage.snapshot_interval_steps
        settings = NodeSettings(
            name=config.name,
            until_step=opened.until_step,
            nonce=secrets.randbits(62),
            version=get_version(),
            snapshot_interval_steps=interval_steps or DEFAULT_SNAPSHOT_INTERVAL_STEPS,
        )
        ports = NodePorts(
            runtime=self._runtime,
            corpus=stored.corpus,
            connect=self._connect_member,
            measure_pool_bytes=network.transport.measure_remote_worker_bytes,
            measure_relayed_bytes=lambda: network.relay_server.forwarded_bytes,
            measure_cpu_s=time.process_time,
            create_initial_state=opened.create_initial_state,
            get_wall_time=time.time,
            manifests=stored.corpus.added_streams.manifests,
            request_file=opened.request_file,
            save_request_file=opened.save_request_file,
            save_members=opened.save_members,
            pin_members=self._pin_members,
            on_commit=self._handle_commit,
            on_divergence=self._handle_divergence,
        )
        core = PeerCore(
            settings,
            ports,
            self._workers.create_pool_setup(),
            opened.membership,
            stored.store,
            stored.restored,
            opened.vote_file,
        )
        node = self._node = core.node
        node.worker_memory_bytes = config.launcher.memory_cap_bytes
        node.is_vote_only = self._workers.limiter.is_vote_only
        stored.corpus.added_streams.list_servers = node.manifests.list_servers
        return core

    def _handle_commit(self, record: StepRecord) -> None:
        self._opened.state_cache.record_step(self._node.replica.state)
        self._monitor.handle_commit(record)

    def _handle_divergence(self, message: str) -> None:
        self._monitor.divergence = message
        self._runtime.fail(DivergenceError(message))

    def _connect_member(self, member: Member, handler: LinkHandler) -> Link:
        self._monitor.record_dial_result(member.name)
        link = self._dials[member.name] = self._router.connect_member(member)
        return link

    def _pin_members(self, members: Members) -> None:
        logger.info("the members are now %s", ", ".join(member.name for member in members))
        membership, self._workers.pinned_members = self._node.membership, members
        self._network.transport.set_members(members)
        if members == membership.pinned_members:  # Otherwise the step is a later one.
            self._network.relays.set_members(members, membership.pinned_members_step)
        self._notices.check_members()

    def _restore_vote_digest(self) -> None:
        def schedule_next(_: None) -> None:
            self._runtime.call_later(POLL_INTERVAL_S, self._restore_vote_digest)

        self._runtime.submit("disk", self._opened.restore_vote_digest, schedule_next)

    def _record_upgrade(self, upgrade: Upgrade) -> bool:
        """Bypass the disk queue, which could finish the write after the majority has ended."""
        try:
            record_upgrade(self._opened.directory, upgrade)
        except InputError as error:
            self._warn_once("upgrade", error)
            return False
        logger.info("upgrading to version %s in %s", upgrade.new_version, upgrade.program)
        return True

    def _follow_decisions(self) -> None:
        decisions = self._node.decisions
        own = decisions.own
        revocations = build_revocations(own.lab, self._opened.revocations.fork_ids)
        self._network.transport.set_revocations(revocations)
        if decisions.is_current:
            self._workers.admit_earlier_credentials()
        self._guests.set_invitations(own.lab.invitations.values(), own.state.members)
        for request_id, decision in own.file.requests:
            if reason := own.state.results.get((own.member.name, request_id)):
                problem = f"the log has refused this lab's decision on {decision.subject}: {reason}"
                self._warn_once(f"decision {decision.subject}", InputError(problem))
        approval = own.find_approval("amendments")
        is_outstanding = approval and own.preview.is_outstanding(approval)
        previous, self._pending_digest = self._pending_digest, None
        if approval and is_outstanding:
            self._pending_digest = approval.digest
        elif approval and previous == approval.digest not in own.state.committed_at:
            logger.warning("this lab's approval of amendments has lapsed without a majority")

    def _warn_once(self, subject: str, error: Exception) -> None:
        if self._errors.get(subject) != str(error):
            self._errors[subject] = str(error)
            logger.warning("%s", error)


def run_peer(peer_directory: Path, options: PeerOptions) -> str | None:
    """Run the peer in `peer_directory` until SIGTERM or SIGINT, or return its upgraded program."""
    if is_founding(peer_directory) and not run_process(
        lambda _: complete_founding(peer_directory), restore_handlers=True
    ):
        return None
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    with lock_peer_directory(peer_directory), contextlib.ExitStack() as resources:
        load_upgrades(peer_directory).check_version(get_version())
        address, dashboard = (
            load_peer_config(peer_directory).metrics.listen,
            DashboardData(peer_directory),
        )
        with (
            serve_metrics(peer_directory, address, dashboard) as metrics_url,
            contextlib.ExitStack() as starting,
        ):
            starting.enter_context(
                hold_socket(peer_directory / STARTING_SOCKET_NAME, get_disk_error)
            )
            peer = Peer(OpenedPeer(peer_directory, options, resources), dashboard, starting.close)
            try:
                return run_process(lambda runtime: peer.serve(runtime, metrics_url))
            except DivergenceError as error:
                advice = format_fork_advice(
                    peer_directory, other_kept_steps=peer.list_other_kept_steps()
                )
                raise InputError(f"{error}\n{advice}") from None
