"""A worker that can withhold its later sums, so that a test's fault hits a step in progress.

Usage: python -P gated_worker.py GATE_DIRECTORY

A test arms the gate with a file in GATE_DIRECTORY that is named after a `SourceKind`. The first
source of that kind to produce a sum in the second half of the chunk order, after an earlier sum,
renames the file to `CLOSED_PREFIX` plus its worker's id. It withholds that sum and all further ones
until the test deletes the file.
"""

import asyncio
import os
import sys
from pathlib import Path
from typing import Literal

from burstmesh.transfer.outbox import RetainedSum
from burstmesh.worker.__main__ import main
from burstmesh.worker.worker import WorkerStateMachine

SourceKind = Literal["attempt", "leaf", "root"]
"""A root node sends to the peer, and a leaf node to another node."""

CLOSED_PREFIX = "closed-"
_POLL_INTERVAL_S = 0.005


class SumGate:
    """Replaces `worker.outbox.add_sum`."""

    def __init__(self, worker: WorkerStateMachine, chunk_count: int, directory: Path) -> None:
        self._worker = worker
        self._middle_gradient_index = chunk_count // 2
        self._directory = directory
        self._closed_path = directory / (CLOSED_PREFIX + os.environ["BURSTMESH_WORKER_ID"])
        self._withheld: dict[int, list[tuple[int, RetainedSum]]] = {}
        self._add_sum = worker.outbox.add_sum
        worker.outbox.add_sum = self.add_sum

    def add_sum(self, role_id: int, gradient_index: int, retained: RetainedSum) -> None:
        if gradient_index >= self._middle_gradient_index and self._claim_trigger(
            role_id, gradient_index
        ):
            self._withheld[role_id] = []
            self._release_when_opened(role_id)
        if role_id in self._withheld:
            self._withheld[role_id].append((gradient_index, retained))
        else:
            self._add_sum(role_id, gradient_index, retained)

    def _claim_trigger(self, role_id: int, gradient_index: int) -> bool:
        source = self._worker.outbox.sources.get(role_id)
        if not (source and source.produced and gradient_index in source.spec.missing):
            return False
        kind: SourceKind = "attempt"
        if role_id not in self._worker.step.attempts:
            kind = "root" if any(r.address is None for r in source.spec.routes) else "leaf"
        try:
            (self._directory / kind).rename(self._closed_path)
        except FileNotFoundError:
            return False
        return True

    def _release_when_opened(self, role_id: int) -> None:
        if self._closed_path.exists():
            loop = asyncio.get_running_loop()
            loop.call_later(_POLL_INTERVAL_S, self._release_when_opened, role_id)
            return
        for gradient_index, retained in self._withheld.pop(role_id):
            self._add_sum(role_id, gradient_index, retained)


def install_gate(directory: Path) -> None:
    initialize_worker = WorkerStateMachine.__init__

    def initialize_gated_worker(worker, runtime, setup, resources, *arguments):
        initialize_worker(worker, runtime, setup, resources, *arguments)
        SumGate(worker, len(resources.layout.gradient_chunks), directory)

    WorkerStateMachine.__init__ = initialize_gated_worker


if __name__ == "__main__":
    install_gate(Path(sys.argv.pop()))
    main()
