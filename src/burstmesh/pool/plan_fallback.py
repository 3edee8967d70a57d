"""Takes a smaller memory plan when a custom model allocates more than was measured."""

import logging
from collections import deque
from collections.abc import Callable

from burstmesh.errors import InputError
from burstmesh.pool.context import PoolContext

logger = logging.getLogger(__name__)

_MAX_WORKER_COUNT = 4096
_REFUSAL = (
    "the custom model exceeds the worker memory cap even with the smallest plan; "
    "raise launcher.worker_memory or --worker-memory"
)


class PlanFallback:
    """All workers of a pool have one plan, so `on_change` must remove the connected ones."""

    def __init__(self, context: PoolContext, on_change: Callable[[], None]) -> None:
        self._context = context
        self._on_change = on_change
        self._worker_ids: deque[str] = deque(maxlen=_MAX_WORKER_COUNT)
        """The latest workers that have received the current plan."""
        self._has_logged_refusal = False

    def add_worker(self, worker_id: str) -> None:
        self._worker_ids.append(worker_id)

    def handle_memory_kill(self, worker_id: str, is_launched: bool = True) -> None:
        """Raise InputError if the peer's own workers have no plan left, and never had a result."""
        context = self._context
        if not context.run.model.factory or worker_id not in self._worker_ids:
            return
        if plan := context.plan.smaller_plan:
            logger.warning("worker %s exceeded its cap; taking a smaller memory plan", worker_id)
            context.plan = plan
            self._worker_ids.clear()
            self._on_change()
        elif is_launched and not context.counters["pool_done"]:
            raise InputError(_REFUSAL)
        elif not self._has_logged_refusal:
            self._has_logged_refusal = True
            logger.error("%s", _REFUSAL)
