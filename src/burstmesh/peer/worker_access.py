"""How a running peer launches its workers, and what it tells them and pilots."""

import logging
from collections import Counter
from functools import partial

from msgspec.structs import replace

from burstmesh.config.members import (
    format_address,
    parse_address,
)
from burstmesh.config.run import RunConfig
from burstmesh.launch.batch.launcher import BatchLauncher
from burstmesh.launch.batch.pilot_job import PilotJobTemplate
from burstmesh.launch.credential_renewer import CredentialRenewer
from burstmesh.launch.host_plan import create_host_plan
from burstmesh.launch.launcher import Launcher, build_worker_environment
from burstmesh.launch.local_launcher import create_launcher
from burstmesh.launch.pilot_link import PilotServer, ReceivingPaused, WorkersNeeded
from burstmesh.memory import is_receiving_paused
from burstmesh.mesh.node import MeshNode
from burstmesh.monitoring.usage_ledger import UsageLedger
from burstmesh.net.connection import RemoteCertificate
from burstmesh.net.credential import parse_token
from burstmesh.net.identity import (
    get_credential_digest,
    issue_worker_token,
    renew_worker_certificate,
)
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.transport import Transport
from burstmesh.peer.core import PoolSetup
from burstmesh.peer.opened_peer import OpenedPeer
from burstmesh.peer.pool_limiter import PoolLimiter
from burstmesh.pool.audits.canary import ComputeCanary
from burstmesh.pool.context import AUDIT_WORKER_PREFIX
from burstmesh.pool.demand import MeshState
from burstmesh.pool.pool import PeerCompute, Pool
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.worker.canary import create_canary_function

logger = logging.getLogger(__name__)

JOB_CREDENTIAL_LIFETIME_S = 7 * 24 * 3600.0
"""It must outlast the job's time in the queue."""


class WorkerAccess:
    def __init__(
        self,
        runtime: AsyncioRuntime,
        opened: OpenedPeer,
        transport: Transport,
        own_address: str,
        ledger: UsageLedger,
    ) -> None:
        """`own_address` is the one at which `transport` listens."""
        self.pilots = PilotServer()
        self.pilots.counted_ages_s = dict(ledger.restored.pilot_ages_s)
        self.limiter = PoolLimiter(opened.directory, opened.config)
        self.limiter.update_limit(ledger.own_totals.held_s)
        self._ledger, self._is_suspended = ledger, bool(self.limiter.limit.suspension)
        self._launcher_size = self.limiter.limit.max_workers
        self.pinned_members = opened.membership.pinned_members
        self._runtime, self._opened, self._transport = runtime, opened, transport
        host, port = parse_address(own_address)
        host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        self._local_address = format_address(host, port)
        self._launcher_config = opened.config.launcher.resolve_paths(opened.directory)
        self._own_digests: set[str] | None = set()
        """Those of the credentials that this process has issued, until it admits all others."""
        self._pending_renewer: CredentialRenewer | None = None
        self._audit_launcher: Launcher | None = None
        self.jobs: BatchLauncher | None = None
        if self._launcher_config.submits_jobs:
            identity = opened.credential.certificate + opened.stored.identity.fork_id
            issue_token = partial(self._issue_token, lifetime_s=JOB_CREDENTIAL_LIFETIME_S)
            self.jobs = BatchLauncher(
                runtime, self._launcher_config, opened.directory, identity, issue_token
            )
        if warning := opened.config.describe_loopback_dial(self._get_worker_address()):
            logger.warning("%s", warning)
        transport.is_worker_deferred = self._is_worker_deferred

    def admit_earlier_credentials(self) -> None:
        """Call this once the transport has all revocations, which a restored directory may lack."""
        self._own_digests = None
        renewer, self._pending_renewer = self._pending_renewer, None
        if renewer:
            renewer.start(self._runtime, lambda: self._transport.revocations)

    def create_pool_setup(self) -> PoolSetup:
        opened = self._opened
        return PoolSetup(
            replace(opened.config.pool, workers=self.limiter.worker_count),
            opened.memory_plan,
            None if self.jobs else self._create_launcher(self._launcher_size),
            LinuxSharedMemory(),
            PeerCompute(
                create_canary_function(opened.run, opened.memory_plan),
                self._prepare_model,
                self._prepare_audit_launcher,
            ),
        )

    def start_credential_renewal(self) -> None:
        """The first renewal waits for the next call of `admit_earlier_credentials`."""
        if (config := self._launcher_config).credential_file:
            self._pending_renewer = CredentialRenewer(config, self._opened.credential)

    def update_pilots(self, node: MeshNode, pool: Pool, mesh: MeshState) -> None:
        opened = self._opened
        self._transport.renew_credentials(partial(renew_worker_certificate, opened.credential))
        pool.manager.is_run_finished = node.decisions.is_run_finished
        self.release_pilots(node)
        fields = (pool.context.run, node.replica.head.step, opened.layout, pool.context.plan)
        self.pilots.announce_host_plan(plan := create_host_plan(*fields))
        if is_receiving_paused():
            self.pilots.send_message(ReceivingPaused())
        if self._apply_limit(node, pool, mesh):
            self.pilots.send_message(WorkersNeeded())
        if self.jobs:
            config, workers = pool.context.config, pool.manager.ready
            address, generation = self._get_worker_address(), self._transport.revocations.generation
            self.jobs.update_jobs(
                pool.manager.launches.desired_count,
                config.workers,
                Counter(w.link.remote.name for w in workers if not w.registration.is_aggregator),
                PilotJobTemplate(self._launcher_config, address, config.idle_timeout_s, plan),
                generation,
            )

    def release_pilots(self, node: MeshNode) -> None:
        """Pilots stay for a pause at `until_step`, and until a majority has shown any extension."""
        if node.decisions.is_run_finished:
            self.pilots.announce_finished_run()

    def _apply_limit(self, node: MeshNode, pool: Pool, mesh: MeshState) -> bool:
        """Return the result of `Pool.update_demand`."""
        limiter, manager = self.limiter, pool.manager
        limiter.update_limit(self._ledger.own_totals.held_s)
        node.is_vote_only, count = limiter.is_vote_only, limiter.worker_count
        if self._launcher_config.kind == "local" and count not in (0, self._launcher_size):
            # Local workers share a number of cores that is fixed for the life of their launcher.
            if manager.launches.replace_launcher(partial(self._create_launcher, count)):
                self._launcher_size = count
            else:
                count = 0
        is_suspended = bool(limiter.limit.suspension)
        is_needed = pool.update_demand(
            mesh._replace(is_blocked=mesh.is_blocked or is_suspended), count
        )
        # Pilots that others have started wait as in an outage, until the run has finished.
        self._is_suspended = is_suspended and not manager.is_run_finished
        if self._is_suspended:
            self.pilots.close_links()
            manager.audit_launches.cancel_request()
            for worker in list(manager.connected.values()):
                manager.remove_worker(worker)
        return is_needed

    def _create_launcher(self, worker_count: int) -> Launcher | None:
        config = self._launcher_config
        return create_launcher(self._runtime, config, self._create_environment, worker_count)

    def _is_worker_deferred(self, certificate: RemoteCertificate) -> bool:
        digests = self._own_digests
        is_earlier = digests is not None and certificate.subject.get("serialNumber") not in digests
        return is_earlier or self._is_suspended

    def _prepare_model(self, run: RunConfig, step: int) -> tuple[MemoryPlan, ComputeCanary | None]:
        plan = self._opened.budget.admit_model(run, step)
        return plan, create_canary_function(run.apply_model_amendments(step), plan)

    def _prepare_audit_launcher(self) -> Launcher:
        self._opened.budget.reserve_audit_worker()
        if not self._audit_launcher:
            remote_keys = {"command": None, "function": None, "program": None, "submit_options": ()}
            config = replace(self._launcher_config, kind="local", **remote_keys)
            self._audit_launcher = create_launcher(self._runtime, config, self._create_environment)
        assert self._audit_launcher
        return self._audit_launcher

    def _create_environment(self, worker_id: str) -> dict[str, str]:
        is_audit_worker = worker_id.startswith(AUDIT_WORKER_PREFIX)
        address = self._local_address if is_audit_worker else self._get_worker_address()
        return build_worker_environment(address, self._issue_token(worker_id), worker_id)

    def _get_worker_address(self) -> str:
        """A removed member has no advertised address."""
        certificate = self._opened.credential.certificate
        addresses = (m.address for m in self.pinned_members if m.has_certificate(certificate))
        return self._opened.config.get_worker_address(next(addresses, None), self._local_address)

    def _issue_token(self, name: str, lifetime_s: float | None = None) -> str:
        """With `lifetime_s`, the credential is renewed while it is in use."""
        token = issue_worker_token(
            self._opened.credential,
            name,
            lifetime_s,
            self._transport.revocations.generation,
            is_renewable=bool(lifetime_s),
            fork_id=self._opened.stored.identity.fork_id,
        )
        if self._own_digests is not None:
            self._own_digests.add(get_credential_digest(parse_token(token).certificate))
        return token
