"""Combines a lab's `[limits]` with its operator's `burstmesh pool` commands."""

import datetime
import logging
from pathlib import Path

from burstmesh.config.peer import PeerConfig, load_peer_config
from burstmesh.directory.pool_request import PoolLimit, PoolRequest, load_pool_request
from burstmesh.errors import InputError

logger = logging.getLogger(__name__)


class PoolLimiter:
    def __init__(self, directory: Path, config: PeerConfig) -> None:
        """`config` includes the option --workers."""
        self._directory, self._config = directory, config
        self._file_workers = load_peer_config(directory).pool.workers
        self.limit = PoolLimit(PoolRequest(), config.pool.workers, None)

    def update_limit(self, held_core_s: float) -> None:
        config, previous = self._config, self.limit
        suspension = config.limits.find_reached_limit(held_core_s, datetime.datetime.now())
        try:
            request = load_pool_request(self._directory)
        except InputError as error:  # It may have held a pause.
            request, suspension = previous.request, str(error)
        count = config.pool.workers
        if request.workers is not None and self._file_workers == request.replaced_workers:
            # The peer's memory budget has room for only its configured local workers.
            is_local = config.launcher.kind == "local"
            count = max(0, min(count, request.workers) if is_local else request.workers)
        if request.is_paused:
            suspension = "paused until `burstmesh pool PEER_DIR resume`"
        self.limit = PoolLimit(request, count, suspension)
        if suspension != previous.suspension:
            logger.warning(
                "the pool %s", f"admits no workers: {suspension}" if suspension else "resumes"
            )
        if count != previous.max_workers:
            logger.info("`burstmesh pool` has resized the pool to %d workers", count)

    @property
    def worker_count(self) -> int:
        return 0 if self.limit.suspension else self.limit.max_workers

    @property
    def is_vote_only(self) -> bool:
        has_pilots = self._config.launcher.kind == "external" and not self.limit.suspension
        return not (has_pilots or self.worker_count)
