"""Detects a lab that should compute but has no workers. The mesh may commit steps regardless."""

import logging

logger = logging.getLogger(__name__)

TIMEOUT_S = 60.0
"""Longer than the start of a worker."""


class EmptyPoolDetector:
    def __init__(self, now: float) -> None:
        self.lacks_workers = False
        self._empty_since = now

    def record_sample(self, worker_count: int, has_work: bool, now: float) -> None:
        if worker_count or not has_work:
            self._empty_since = now
        lacked_workers, self.lacks_workers = self.lacks_workers, now - self._empty_since > TIMEOUT_S
        if self.lacks_workers and not lacked_workers:
            logger.warning("this lab has had no workers for %.0f s", now - self._empty_since)
        elif lacked_workers and worker_count:
            logger.info("this lab has workers again")
