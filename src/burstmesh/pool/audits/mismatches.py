"""Remembers the audit mismatches that no third host has decided, beyond their assignments."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.sources import Task
from burstmesh.transfer.digests import hash_attempt_input


class Result(NamedTuple):
    """One attempt's term in the sum of one chunk."""

    worker: Worker
    checksum: int
    norm: float


class MismatchLog:
    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._suspect_hosts: set[str] = set()
        self._results: defaultdict[tuple[bytes, int], list[Result]] = defaultdict(list)
        """The undecided results of this generation, by the digest of their input and position."""

    def start_generation(self) -> None:
        self._results.clear()

    def is_suspect(self, worker: Worker) -> bool:
        return worker.memory_domain in self._suspect_hosts

    def add_suspects(self, results: Iterable[Result]) -> None:
        self._suspect_hosts.update(result.worker.memory_domain for result in results)

    def clear_suspects(self, results: Iterable[Result]) -> None:
        self._suspect_hosts.difference_update(result.worker.memory_domain for result in results)

    def add_results(self, task: Task, position: int, results: Iterable[Result]) -> None:
        self._results[self._hash_input(task), position] += results

    def pop_results(self, task: Task, position: int) -> list[Result]:
        """Return the undecided results of earlier attempts with the same input as `task`."""
        if not self._results:
            return []
        return self._results.pop((self._hash_input(task), position), [])

    def _hash_input(self, task: Task) -> bytes:
        step, tokens = self._context.step_id.step, task.assignment.encode_tokens(task.indices)
        settings = self._context.run.get_shard_settings(step)
        return hash_attempt_input(step, settings, task.shards, tokens)
