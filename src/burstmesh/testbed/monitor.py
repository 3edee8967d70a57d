"""Watches a local mesh through its logs and `status`, as an outside client would."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Sequence

from burstmesh.local.mesh import POLL_INTERVAL_S, LocalMesh
from burstmesh.monitoring.status import PeerStatus
from burstmesh.storage.reader import StepReader, StepSummary
from burstmesh.testbed.history import History, Observation


class MeshMonitor:
    def __init__(self, mesh: LocalMesh, report_step: Callable[[StepSummary], None]) -> None:
        self._mesh = mesh
        self._report_step: Callable[[StepSummary], None] = lambda summary: None
        self._readers = [StepReader(peer.directory) for peer in mesh.peers]
        self.history = History(len(mesh.peers), mesh.last_step)
        self.steps = [0] * len(mesh.peers)
        """The last step in each peer's log."""
        self.highest_step = 0
        self.advanced_at = time.monotonic()
        self.read_logs()
        self._report_step = report_step  # Steps of an earlier run are not reported again.

    def read_logs(self) -> None:
        for index, reader in enumerate(self._readers):
            for summary in reader.read_new_steps():
                if summary.step <= self.steps[index]:
                    self.history.observations.append(Observation(time.time(), index, 0, ""))
                observation = Observation(time.time(), index, summary.step, summary.checksum)
                self.history.observations.append(observation)
                self.steps[index] = summary.step
                if summary.step > self.highest_step:
                    self.highest_step, self.advanced_at = summary.step, time.monotonic()
                    self._report_step(summary)

    async def fetch_statuses(self, indices: Sequence[int]) -> list[PeerStatus | None]:
        peers = [self._mesh.peers[index] for index in indices]
        return await asyncio.gather(*(asyncio.to_thread(peer.get_status) for peer in peers))

    async def fetch_explanations(self, indices: Sequence[int]) -> dict[int, str]:
        """Return what each of these peers says that it is waiting for."""
        statuses = zip(indices, await self.fetch_statuses(indices), strict=True)
        return {index: status.waiting_for if status else "no answer" for index, status in statuses}

    async def fetch_pool_counters(self, indices: Sequence[int]) -> Counter[str]:
        counters: Counter[str] = Counter()
        for status in filter(None, await self.fetch_statuses(indices)):
            counters.update(status.pool["counters"])
        return counters

    async def describe_stall(self) -> str:
        """Return one line for each group of peers that wait for the same thing."""
        groups: dict[str, list[str]] = {}
        for index, text in (await self.fetch_explanations(range(len(self.steps)))).items():
            name = self._mesh.peers[index].name
            groups.setdefault(f"after step {self.steps[index]}: {text}", []).append(name)
        return "\n".join(f"  {', '.join(names)} {text}" for text, names in groups.items())

    async def wait_for_step(self, step: int) -> None:
        """Return once any peer has committed `step`, or the last step."""
        while self.highest_step < min(step, self._mesh.last_step):
            await asyncio.sleep(POLL_INTERVAL_S / 4)

    async def wait_for_recovery(self, step: int) -> None:
        """Return once every peer has applied `step` and has finished recovering."""
        await self.wait_for_step(step)
        for peer in self._mesh.peers:
            while not await asyncio.to_thread(peer.has_step, step):
                await asyncio.sleep(POLL_INTERVAL_S)
        self.read_logs()
