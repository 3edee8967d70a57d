"""A pilot job: keeps a number of capped workers running on a host that has no peer."""

import asyncio
import contextlib
import itertools
import logging
import math
import secrets
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import cast

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.host_plan import PILOT_BYTES, HostPlan
from burstmesh.launch.launcher import WorkerExit, build_worker_environment
from burstmesh.launch.local_launcher import LocalLauncher, create_launcher
from burstmesh.launch.memory_claims import MemoryClaim
from burstmesh.launch.pilot_credential import PilotCredential
from burstmesh.launch.pilot_link import PILOT_PROTOCOL, PilotClient
from burstmesh.launch.worker_health import HEALTHY_LIFETIME_S, SlotHealth
from burstmesh.net.credential import format_token
from burstmesh.net.proxy import PROXY_VARIABLE, get_proxy_url
from burstmesh.net.transport import REVOKED_REASON
from burstmesh.runtime import Runtime
from burstmesh.transfer.shared_memory import LinuxSharedFile
from burstmesh.worker.roles import (
    AGGREGATOR_ROLE,
    MAPPING_ROLE,
    REDUCER_ROLE,
    ROLE_VARIABLE,
    TOTALS_VARIABLE,
    parse_cached_stripe,
)
from burstmesh.worker.status_lines import (
    HEARTBEAT_INTERVAL_S,
    KILLED_WORKER_VARIABLE,
    PILOT_VARIABLE,
    WorkerStatus,
)

logger = logging.getLogger(__name__)

MIN_BACKOFF_S = 0.5
MAX_BACKOFF_S = 15.0
START_TIMEOUT_S = 120.0
"""For a worker with a whole core. It doubles whenever it has ended a start, which may be slow."""
SILENCE_TIMEOUT_S = PILOT_PROTOCOL.timeout_s
"""After this long, the peer has closed the link of a worker whose event loop does not run."""
TERMINATION_TIMEOUT_S = 15.0
POLL_INTERVAL_S = 2.0
HAND_OFF_TIMEOUT_S = 2.0
RUN_FINISHED = WorkerExit("exited", "the run has finished")
POOL_IDLE = WorkerExit("exited", "the pool has had no shard for the idle timeout")
_HOST_PLAN_TIMEOUT_S = 1.0
"""The plan follows the opening of the link, and decides the workers' role."""
_ROLES_BESIDE_CACHES = {"": MAPPING_ROLE, AGGREGATOR_ROLE: REDUCER_ROLE}


@dataclass(frozen=True, kw_only=True)
class PilotSettings:
    peer_address: str
    credential: PilotCredential
    worker_count: int
    worker_id: str | None
    """If set, run that one worker and never replace it."""
    has_aggregator: bool
    """Also keep one process running that computes no shards."""
    adds_aggregators: bool = False
    """Start the aggregators and weight caches of the peer's `HostPlan` that fit in memory."""
    failure_timeout_s: float
    """`Pilot.run` returns once every worker has failed for this long."""
    waits_for_peer: bool
    """Whether the time in which the peer is unreachable is exempt from `failure_timeout_s`."""
    idle_timeout_s: float = math.inf


class Pilot:
    def __init__(self, runtime: Runtime, config: LauncherConfig, settings: PilotSettings) -> None:
        self._runtime = runtime
        self._settings = settings
        self._credential = settings.credential
        self._proxy_url = get_proxy_url()
        suffix = secrets.token_hex(4)
        self._new_ids = (f"{suffix}-{index}" for index in itertools.count())
        self._credential_digests: dict[str, str] = {}
        """That of each running worker."""
        self._exits: dict[str, asyncio.Future[WorkerExit]] = {}
        self._health_by_id: dict[str, SlotHealth] = {}
        self._required_slots: list[SlotHealth] = []
        """The pilot stays while one of these has a working worker."""
        self._healthy_at = runtime.get_time()
        """When the latest working worker ended."""
        self._start_timeout_s = START_TIMEOUT_S / min(1.0, config.worker_cpus)
        self._last_warnings: dict[str, str] = {}
        self._killed_worker_ids: list[str] = []
        """Those that exceeded their cap. The next workers report them to the peer."""
        self._is_revoked = False
        self._has_cpu_set = config.worker_cpus >= 1
        self._core_count = max(1, settings.worker_count) * config.worker_cpus
        self._memory_claim = MemoryClaim()
        self._available_bytes = math.inf
        """The minimum so far. It never rises, since a change of roles can restart all workers."""
        self._host_plans: asyncio.Queue[HostPlan] = asyncio.Queue()
        self._has_host_plan = asyncio.Event()
        self._planned_roles: tuple[str, ...] = ()
        self._roles: dict[str, str] = {}
        """By the id of each running process."""
        self._total_locations: dict[str, str] = {}
        """By the id of each aggregator that is being launched."""
        self._plan_count = 0
        """How often the aggregators' memory plans may have changed."""
        self._reconnection = asyncio.Event()
        """Set, and replaced, when the peer accepts this pilot's link."""
        self._peer_answer = asyncio.Event()
        """Cleared while the peer is unreachable. No worker is launched meanwhile."""
        self._peer_answer.set()
        launcher = create_launcher(runtime, config, self._get_environment, settings.worker_count)
        self._launcher = cast(LocalLauncher, launcher)  # A pilot's kind is always "local".
        self._launcher.on_status = self._handle_status

    async def run(self) -> WorkerExit:
        """Return the exit of the single worker, or an error after `failure_timeout_s`.

        Return RUN_FINISHED after the last step. Raise InputError if the credential is invalid.
        """
        self._launcher.start(self)
        if self._settings.worker_id:
            coroutines = [self._run_worker(self._settings.worker_id)]
        else:
            roles = [AGGREGATOR_ROLE] * self._settings.has_aggregator
            roles += [""] * self._settings.worker_count
            coroutines = [self._watch_peer(), self._follow_host_plans()]
            coroutines += map(self._run_slot, roles)
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            return await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
            await self._stop_workers()

    def handle_worker_exit(self, worker_id: str, reason: WorkerExit) -> None:
        del self._credential_digests[worker_id]
        self._roles.pop(worker_id, None)
        if reason.kind == "out_of_memory":
            self._killed_worker_ids.append(worker_id)
        self._exits.pop(worker_id).set_result(reason)

    def _get_environment(self, worker_id: str) -> dict[str, str]:
        self._credential_digests[worker_id] = self._credential.digest
        token = format_token(self._credential.current)
        environment = build_worker_environment(self._settings.peer_address, token, worker_id)
        if self._proxy_url:  # No worker inherits it, since a peer's own must not use its proxy.
            environment[PROXY_VARIABLE] = self._proxy_url
        if not self._settings.worker_id:
            environment[PILOT_VARIABLE] = "1"
        if self._killed_worker_ids:
            environment[KILLED_WORKER_VARIABLE] = self._killed_worker_ids.pop()
        role = self._roles.get(worker_id, "")
        if role := _ROLES_BESIDE_CACHES.get(role, role) if self._has_caches() else role:
            environment[ROLE_VARIABLE] = role
        if location := self._total_locations.pop(worker_id, None):
            environment[TOTALS_VARIABLE] = location
        return environment

    def _has_caches(self) -> bool:
        return any(map(parse_cached_stripe, self._planned_roles))

    def _launch_worker(self, worker_id: str) -> asyncio.Future[WorkerExit]:
        self._exits[worker_id] = asyncio.get_running_loop().create_future()
        self._launcher.launch(worker_id)
        return self._exits[worker_id]

    async def _run_worker(self, worker_id: str) -> WorkerExit:
        return await asyncio.shield(self._launch_worker(worker_id))

    async def _supervise_worker(self, worker_id: str, health: SlotHealth) -> WorkerExit:
        """Run a worker, and end it if it hangs. Time in which this process is paused is exempt."""
        self._health_by_id[worker_id] = health
        worker_exit, start_s = self._launch_worker(worker_id), 0.0
        start_timeout_s = self._start_timeout_s
        try:
            while True:
                await asyncio.wait([worker_exit], timeout=HEARTBEAT_INTERVAL_S)
                if worker_exit.done():
                    error = health.error
                    return WorkerExit("error", error) if error else worker_exit.result()
                is_starting = health.ready_at is None and self._peer_answer.is_set()
                start_s = start_s + HEARTBEAT_INTERVAL_S if is_starting else 0.0
                health.silence_s += HEARTBEAT_INTERVAL_S
                if start_s > start_timeout_s:
                    self._start_timeout_s = max(self._start_timeout_s, 2 * start_timeout_s)
                    detail = f"it was not ready {start_timeout_s:g} s after its start"
                    break
                if health.ready_at is not None and health.silence_s > SILENCE_TIMEOUT_S:
                    detail = f"it has not responded for {SILENCE_TIMEOUT_S:g} s"
                    break
        finally:
            del self._health_by_id[worker_id]
        self._launcher.terminate(worker_id)
        # A process in an uninterruptible system call survives SIGKILL.
        await asyncio.wait([worker_exit], timeout=TERMINATION_TIMEOUT_S)
        return WorkerExit("error", detail)

    def _handle_status(self, worker_id: str, status: WorkerStatus) -> None:
        if health := self._health_by_id.get(worker_id):
            if health.ready_at and status.state == "starting" and health.is_working:
                self._healthy_at = self._runtime.get_time()
            health.handle_status(status, self._runtime.get_time())

    async def _run_slot(self, role: str) -> WorkerExit:
        """Keep one process running. `role` is empty for a worker.

        An aggregator's slot holds its segment of totals, which so outlasts a kill. After a failure
        or a change of the plan, the next process gets a new one.
        """
        backoff_s, health = MIN_BACKOFF_S, SlotHealth()
        segments: dict[int, LinuxSharedFile] = {}
        # An aggregator is of no use to a host whose workers all fail.
        is_required = not (role and self._settings.worker_count)
        if is_required:
            self._required_slots.append(health)
        while True:
            await self._peer_answer.wait()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_HOST_PLAN_TIMEOUT_S * self._settings.adds_aggregators):
                    await self._has_host_plan.wait()
            worker_id = f"{role or 'pilot'}-{next(self._new_ids)}"
            self._roles[worker_id], started_at = role, self._runtime.get_time()
            if role == AGGREGATOR_ROLE and self._settings.worker_count:
                if self._plan_count not in segments:
                    segments = {self._plan_count: LinuxSharedFile.create_empty("totals-")}
                self._total_locations[worker_id] = segments[self._plan_count].location
            reconnection = self._reconnection
            reason = await self._supervise_worker(worker_id, health)
            now = self._runtime.get_time()
            if health.handle_exit(reason, now) and is_required:
                self._healthy_at = now
            if is_required and self._is_failure_timeout_over():
                self._credential.check_expiry()
                if self._is_revoked:
                    raise InputError(REVOKED_REASON)
                return WorkerExit("error", reason.detail or "no worker has completed an attempt")
            if reason.kind not in ("exited", "killed"):
                segments.clear()
                self._warn_once("worker", f"a worker failed: {reason.detail}", worker_id)
            if reason.kind == "killed" or now - started_at > HEALTHY_LIFETIME_S:
                backoff_s = MIN_BACKOFF_S
            else:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(reconnection.wait(), backoff_s)
                backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    async def _follow_host_plans(self) -> WorkerExit:
        """Never returns. A lone worker stays alone, since it may have only one batch slot."""
        settings = self._settings
        slots: defaultdict[str, list[asyncio.Task[WorkerExit]]] = defaultdict(list)
        plan, previous_plan = await self._host_plans.get(), None
        async with asyncio.TaskGroup() as group:
            while True:
                had_caches, previous_roles = self._has_caches(), self._planned_roles
                await self._adopt_plan(plan)
                self._has_host_plan.set()
                is_new = previous_plan not in (None, plan) or had_caches != self._has_caches()
                self._plan_count += is_new
                counts = Counter(self._planned_roles)
                counts[AGGREGATOR_ROLE] -= settings.has_aggregator
                # The processes of a second version stay, since an open step may use them, unless
                # another pilot needs their memory.
                is_resized = plan == previous_plan and self._planned_roles != previous_roles
                for role, tasks in slots.items():
                    is_unused = parse_cached_stripe(role) and not counts[role]
                    if (is_resized or is_unused) and len(tasks) > max(0, counts[role]):
                        while len(tasks) > max(0, counts[role]):
                            tasks.pop().cancel()
                        self._terminate_role(role)
                if had_caches != self._has_caches():
                    self._terminate_role(AGGREGATOR_ROLE)
                    if is_resized:  # The workers' plans depend on the caches too.
                        self._terminate_role("")
                for role, count in counts.items():
                    while len(slots[role]) < count:
                        slots[role].append(group.create_task(self._run_slot(role)))
                previous_plan = plan
                with contextlib.suppress(TimeoutError):  # Other pilots' claims may have changed.
                    async with asyncio.timeout(POLL_INTERVAL_S):
                        plan = await self._host_plans.get()

    async def _adopt_plan(self, plan: HostPlan) -> None:
        """Two pilots that chose at once could claim the same memory, and would then both yield."""
        async with self._memory_claim.lock_limits():
            if self._settings.adds_aggregators and self._settings.worker_count > 1:
                self._planned_roles = self._choose_roles(plan)
            self._claim_memory(plan)

    def _claim_memory(self, plan: HostPlan) -> None:
        """Without options, no pilot of this run could use less memory for another one."""
        option = next((o for o in plan.options if o.roles == self._planned_roles), plan.fallback)
        # Without an aggregator, one worker holds the weights in its place.
        has_aggregator = bool(option.roles) or self._settings.has_aggregator
        needed_bytes = option.get_needed_bytes(self._settings.worker_count - (not has_aggregator))
        self._memory_claim.set_claimed_bytes(needed_bytes + PILOT_BYTES if plan.options else 0)

    def _terminate_role(self, role: str) -> None:
        for worker_id in [key for key, own in self._roles.items() if own == role]:
            self._launcher.terminate(worker_id)

    def _choose_roles(self, plan: HostPlan) -> tuple[str, ...]:
        worker_count = self._settings.worker_count
        if not self._has_cpu_set:  # The peer divides only a CPU set's aggregators among steps.
            plan = HostPlan(tuple(o for o in plan.options if o.roles.count(AGGREGATOR_ROLE) == 1))
        available_bytes = self._memory_claim.read_available_bytes() - PILOT_BYTES
        self._available_bytes = min(self._available_bytes, available_bytes)
        roles = plan.choose_roles(worker_count, self._available_bytes)
        if plan.options and roles != (best := plan.options[0]).roles:
            needed_mib = math.ceil((best.get_needed_bytes(worker_count) + PILOT_BYTES) / 2**20)
            self._warn_once(
                "memory",
                f"this run is faster with {len(best.roles)} processes for weights and sums on each "
                f"host; with its {worker_count} workers, this pilot needs {needed_mib}MiB for that",
            )
        return roles

    def _is_failure_timeout_over(self) -> bool:
        if any(slot.is_working or not slot.has_failed for slot in self._required_slots):
            return False
        return self._runtime.get_time() - self._healthy_at > self._settings.failure_timeout_s

    def _handle_pause(self) -> None:
        """No worker can register or complete an attempt, so the failure timeout restarts."""
        self._healthy_at = self._runtime.get_time()

    def _end_backoffs(self) -> None:
        self._peer_answer.set()
        self._last_warnings.pop("peer", None)
        self._reconnection.set()
        self._reconnection = asyncio.Event()

    async def _watch_peer(self) -> WorkerExit:
        """Return at the end of the run, or once an outage has exceeded the failure timeout."""
        result = None
        while not result:
            self._peer_answer.clear()
            address, credential = self._settings.peer_address, self._credential.current
            handlers = (self._end_backoffs, self._host_plans.put_nowait, self._handle_pause)
            client = PilotClient(address, credential, *handlers, self._core_count)
            try:
                result = await self._poll_client(client)
            finally:
                client.transport.close()
        return result

    async def _poll_client(self, client: PilotClient) -> WorkerExit | None:
        """Return the result of `_watch_peer`, or None once `client` needs another credential."""
        credential = self._credential
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if client.is_run_finished:
                logger.info(RUN_FINISHED.detail)
                return RUN_FINISHED
            if client.idle_s >= self._settings.idle_timeout_s:
                return POOL_IDLE
            client.idle_s += POLL_INTERVAL_S
            client.restore_link()
            close_reason = client.failed_link.close_reason if client.failed_link else None
            self._is_revoked = (close_reason or "").endswith(REVOKED_REASON)
            used, digest = client.transport.credential, credential.digest
            credential.add_renewal(used.certificate)
            try:
                credential.synchronize_files()
            except InputError as error:
                self._warn_once("credential", f"keeping the current credential: {error}")
            if client.failed_link or client.is_peer_unreachable:  # No renewal can arrive.
                credential.check_expiry()
            if not client.is_peer_unreachable:
                self._peer_answer.set()
            elif close_reason and (failure := self._handle_outage(close_reason)):
                return failure
            self._replace_stale_worker()
            if credential.digest != digest or (client.failed_link and credential.current != used):
                return None

    def _handle_outage(self, close_reason: str) -> WorkerExit | None:
        """Return the pilot's failure if the unreachable peer has exhausted its timeout."""
        self._peer_answer.clear()
        detail = f"cannot connect to peer {self._credential.current.peer_name}: {close_reason}"
        self._warn_once("peer", f"waiting, since this pilot {detail}")
        now = self._runtime.get_time()
        if self._settings.waits_for_peer or any(s.ready_at for s in self._required_slots):
            self._healthy_at = now
        is_over = now - self._healthy_at > self._settings.failure_timeout_s
        return WorkerExit("error", f"error: {detail}") if is_over else None

    def _replace_stale_worker(self) -> None:
        """Workers receive renewals from the peer, so only a replaced file makes one stale."""
        digest = self._credential.digest
        if stale_ids := [key for key, own in self._credential_digests.items() if own != digest]:
            self._launcher.terminate(stale_ids[0])

    async def _stop_workers(self) -> None:
        """Give the workers time to hand off their tasks, then end them."""
        try:
            for worker_id in self._exits:
                self._launcher.terminate(worker_id)
            if self._exits:
                await asyncio.wait(list(self._exits.values()), timeout=HAND_OFF_TIMEOUT_S)
        finally:
            self._launcher.close()
            self._memory_claim.close()

    def _warn_once(self, subject: str, message: str, worker_id: str = "") -> None:
        """A message that differs from the previous one only in `worker_id` is a repetition."""
        if (pattern := message.replace(worker_id, "")) != self._last_warnings.get(subject):
            self._last_warnings[subject] = pattern
            logger.warning("%s", message)
