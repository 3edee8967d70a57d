"""A pilot job: keeps a number of capped workers running on a host that has no peer."""

import asyncio
import itertools
import logging
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.launcher import WorkerExit, build_worker_environment
from burstmesh.launch.local_launcher import create_launcher
from burstmesh.runtime import Runtime

logger = logging.getLogger(__name__)

MIN_BACKOFF_S = 0.5
MAX_BACKOFF_S = 15.0
HEALTHY_LIFETIME_S = 90.0
"""Longer than a connection attempt. A worker that has run for this long counts as healthy."""
RENEWAL_INTERVAL_S = 2.0
HAND_OFF_TIMEOUT_S = 2.0
_AGGREGATOR_PREFIX = "aggregator-"


@dataclass(frozen=True, kw_only=True)
class PilotSettings:
    peer_address: str
    read_token: Callable[[], str]
    """Returns the current credential, or raises InputError."""
    worker_count: int
    worker_id: str | None
    """If set, run that one worker and never replace it."""
    has_aggregator: bool
    """Also keep one process running that computes no shards."""
    failure_timeout_s: float
    """`Pilot.run` returns once every worker has failed for this long."""


class Pilot:
    def __init__(self, runtime: Runtime, config: LauncherConfig, settings: PilotSettings) -> None:
        self._runtime = runtime
        self._settings = settings
        self._token = settings.read_token()
        suffix = secrets.token_hex(4)
        self._new_ids = (f"{suffix}-{index}" for index in itertools.count())
        self._tokens: dict[str, str] = {}
        """The credential of each running worker."""
        self._exits: dict[str, asyncio.Future[WorkerExit]] = {}
        self._started_at: dict[str, float] = {}
        self._healthy_at = runtime.get_time()
        self._last_warning = ""
        launcher = create_launcher(runtime, config, self._get_environment, settings.worker_count)
        assert launcher
        self._launcher = launcher

    async def run(self) -> WorkerExit:
        """Return the exit of the single worker, or the last failure after `failure_timeout_s`."""
        self._launcher.start(self)
        if self._settings.worker_id:
            coroutines = [self._run_worker(self._settings.worker_id)]
        else:
            prefixes = [_AGGREGATOR_PREFIX] * self._settings.has_aggregator
            prefixes += ["pilot-"] * self._settings.worker_count
            coroutines = [*map(self._run_slot, prefixes), self._renew_credentials()]
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            return await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
            await self._stop_workers()

    def handle_worker_exit(self, worker_id: str, reason: WorkerExit) -> None:
        del self._tokens[worker_id]
        self._exits.pop(worker_id).set_result(reason)

    def _get_environment(self, worker_id: str) -> dict[str, str]:
        self._tokens[worker_id] = self._token
        environment = build_worker_environment(self._settings.peer_address, self._token, worker_id)
        if self._settings.has_aggregator and worker_id.startswith(_AGGREGATOR_PREFIX):
            environment["BURSTMESH_ROLE"] = "aggregator"
        return environment

    async def _run_worker(self, worker_id: str) -> WorkerExit:
        self._exits[worker_id] = asyncio.get_running_loop().create_future()
        self._launcher.launch(worker_id)
        return await asyncio.shield(self._exits[worker_id])

    async def _run_slot(self, id_prefix: str) -> WorkerExit:
        backoff_s = MIN_BACKOFF_S
        while True:
            worker_id = id_prefix + next(self._new_ids)
            self._started_at[worker_id] = self._runtime.get_time()
            reason = await self._run_worker(worker_id)
            now = self._runtime.get_time()
            has_failed = reason.kind not in ("exited", "killed")
            if not has_failed or now - min(self._started_at.values()) > HEALTHY_LIFETIME_S:
                self._healthy_at = now
            lifetime_s = now - self._started_at.pop(worker_id)
            if now - self._healthy_at > self._settings.failure_timeout_s:
                return reason
            if has_failed:
                self._warn_once(f"a worker failed: {reason.detail.replace(worker_id, 'ID')}")
            if reason.kind == "killed" or lifetime_s > HEALTHY_LIFETIME_S:
                backoff_s = MIN_BACKOFF_S
            else:
                await asyncio.sleep(backoff_s)
                backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    async def _renew_credentials(self) -> NoReturn:
        """Replace the workers that have an old credential, one at a time."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            try:
                self._token = self._settings.read_token()
            except InputError as error:
                self._warn_once(f"keeping the previous credential: {error}")
            if stale_ids := [key for key, token in self._tokens.items() if token != self._token]:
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

    def _warn_once(self, message: str) -> None:
        if message != self._last_warning:
            self._last_warning = message
            logger.warning(message)
