"""A pool of real worker processes on the loopback interface, without a mesh."""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.pool import PoolConfig
from burstmesh.launch.launcher import WorkerExit
from burstmesh.net.identity import create_member_credential, issue_worker_token
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.transport import Transport
from burstmesh.pool.pool import PeerCompute, Pool
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import POOL_PROTOCOL
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.worker.canary import create_canary_function
from tests.support import gated_worker
from tests.support.links import wait_until
from tests.support.tasks import TaskRunner

_TIMEOUT_S = 60.0


class ProcessPool:
    """Runs step 1 of `runner` any number of times. It is the pool's launcher and listener."""

    def __init__(
        self,
        runner: TaskRunner,
        config: PoolConfig,
        plan: MemoryPlan | None = None,
        workers_per_host: int = 1,
    ):
        """With `workers_per_host` 0, the workers share the peer's host."""
        self.workers_per_host = workers_per_host
        self.host_names: dict[str, str] = {}
        self.runner = runner
        self.runtime = AsyncioRuntime()
        self.processes: dict[str, subprocess.Popen] = {}
        self.environment: dict[str, str] = {}
        self.sums: dict[int, bytes] = {}
        self.failures: list[str] = []
        self._gate_directory = Path(tempfile.mkdtemp(prefix="burstmesh-gate-"))
        self._step_count = 0
        self._credential = create_member_credential("peer")
        self._transport = Transport(self._credential)
        self._port = self._transport.listen("127.0.0.1:0")
        self.pool = Pool(
            self.runtime,
            runner.run,
            runner.layout,
            plan or runner.plan,
            config,
            self,
            LinuxSharedMemory(),
            self,
            PeerCompute(create_canary_function(runner.run, runner.plan)),
        )
        self._transport.serve("worker", POOL_PROTOCOL, self.pool)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.pool.close()
        self._transport.close()
        self.runtime.close()
        shutil.rmtree(self._gate_directory)

    @property
    def counters(self) -> Counter[str]:
        return Counter(self.pool.get_status().counters)

    async def wait_until(self, condition: Callable[[], object]) -> None:
        """Also raise any exception of the pool's callbacks."""
        failure = asyncio.create_task(self.runtime.wait_for_failure())
        await wait_until(lambda: failure.done() or condition())
        if not failure.cancel():
            failure.result()

    async def wait_for_workers(self, worker_count: int) -> None:
        await self.wait_until(lambda: self.pool.get_capacity().worker_count >= worker_count)

    def start_step(self) -> None:
        runner, shard_count = self.runner, self.runner.run.batch.sequences
        gradient_indices = range(len(runner.layout.gradient_chunks))
        self.pool.close_step(self.pool.step.step_id)
        self._step_count += 1
        step_id = StepId(1, str(self._step_count).encode())
        self.sums = {}
        for chunk_index, buffer in enumerate(runner.buffers):
            self.pool.publish_weights(step_id, chunk_index, buffer)
        shards = ShardSet.from_range(0, shard_count)
        self.pool.assign(step_id, shards, runner.tokens[:shard_count], gradient_indices)

    async def wait_for_sums(self) -> dict[int, bytes]:
        await self.wait_until(self._is_step_finished)
        return self.sums

    async def run_steps_until(
        self, condition: Callable[[], object], expected: dict[int, bytes]
    ) -> None:
        """Run and check steps until `condition` holds between two of them."""
        async with asyncio.timeout(_TIMEOUT_S):
            while not condition():
                self.start_step()
                assert await self.wait_for_sums() == expected

    async def run_to_middle_of_step(
        self, kind: gated_worker.SourceKind, expected: dict[int, bytes], min_sum_count: int = 1
    ) -> str:
        """Return the id of a worker whose source of `kind` has produced sums and withholds others.

        The peer has at least `min_sum_count` totals of the step, and not all. The sums stay
        withheld until `release_sums`. Steps without such a source are checked against `expected`.
        """

        def list_closed_gates() -> list[Path]:
            return list(self._gate_directory.glob(gated_worker.CLOSED_PREFIX + "*"))

        def is_gated() -> bool:
            return len(self.sums) >= min_sum_count and bool(list_closed_gates())

        async with asyncio.timeout(_TIMEOUT_S):
            while True:
                (self._gate_directory / kind).touch()
                self.start_step()
                await self.wait_until(lambda: is_gated() or self._is_step_finished())
                if not self._is_step_finished():
                    (path,) = list_closed_gates()
                    return path.name.removeprefix(gated_worker.CLOSED_PREFIX)
                assert self.sums == expected
                self.release_sums()

    def release_sums(self) -> None:
        for path in self._gate_directory.iterdir():
            path.unlink()

    def get_environment(self, worker_id: str) -> dict[str, str]:
        return os.environ | {
            "BURSTMESH_PEER": f"127.0.0.1:{self._port}",
            "BURSTMESH_CREDENTIAL": issue_worker_token(self._credential, worker_id),
            "BURSTMESH_WORKER_ID": worker_id,
            "BURSTMESH_HOST": self.host_names.get(worker_id, ""),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
            **self.environment,
        }

    def handle_pool_sum(self, partial):
        assert partial.gradient_index not in self.sums
        assert len(partial.shards) == self.runner.run.batch.sequences
        self.sums[partial.gradient_index] = bytes(partial.packed)

    def handle_pool_failure(self, step_id, shards, message):
        self.failures.append(message)

    def handle_pool_quarantine(self, host_names, delivered_steps):
        """A step counts as committed once its sums are delivered."""

    def has_other_lab(self):
        return False

    def request_repetition(self, step_id, shards, is_required, has_mismatch):
        return False

    def handle_pool_canary(self, step, answer, variant):
        pass

    def is_canary_disputed(self):
        return False

    def handle_pool_fault(self, description):
        self.failures.append(description)

    def start(self, listener):
        self._listener = listener
        self._report_exits()

    def launch(self, worker_id):
        counts = Counter(self.host_names[other] for other in self.processes)
        names = (f"host-{index}" for index in range(len(counts) + 1))
        self.host_names[worker_id] = next(
            (n for n in names if counts[n] < self.workers_per_host), ""
        )
        self.processes[worker_id] = subprocess.Popen(
            [sys.executable, "-P", gated_worker.__file__, self._gate_directory],
            env=self.get_environment(worker_id),
            stdout=subprocess.DEVNULL,
        )

    def terminate(self, worker_id):
        if worker_id in self.processes:
            self.processes[worker_id].kill()

    def close(self):
        while self.processes:
            _, process = self.processes.popitem()
            process.kill()
            process.wait()

    def _is_step_finished(self) -> bool:
        return len(self.sums) == len(self.runner.layout.gradient_chunks) or bool(self.failures)

    def _report_exits(self):
        for worker_id, process in list(self.processes.items()):
            if (status := process.poll()) is not None:
                del self.processes[worker_id]
                kind = "killed" if status < 0 else "error" if status else "exited"
                self._listener.handle_worker_exit(worker_id, WorkerExit(kind))
        self.runtime.call_later(0.02, self._report_exits)
