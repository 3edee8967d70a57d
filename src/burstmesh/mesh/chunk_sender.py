"""Entropy-codes the all-reduce's payloads on a job thread, and gives them their priority."""

from functools import partial

from msgspec.structs import replace

from burstmesh.mesh.messages import FinishedChunk, PoolSum
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.sum_coding import request_coded_sum
from burstmesh.model.layout import Layout
from burstmesh.runtime import Buffer, Priority
from burstmesh.transfer.kernel_jobs import KernelJobs

MIN_CODED_BYTES = 1 << 14
"""Coding a smaller payload would save less than one packet."""


class ChunkSender:
    """To the protocol, the time in the job's queue is a delay of the network."""

    def __init__(self, jobs: KernelJobs, layout: Layout, neighbors: Neighbors) -> None:
        self._jobs = jobs
        self._layout = layout
        self._neighbors = neighbors
        self._recipients: dict[int, list[tuple[str, PoolSum | FinishedChunk]]] = {}
        """By the id of each buffer that is being coded, so that a broadcast takes one job."""

    @property
    def is_coding(self) -> bool:
        return bool(self._recipients)

    def send_chunk(self, name: str, message: PoolSum | FinishedChunk, packed: Buffer) -> None:
        if len(packed) < MIN_CODED_BYTES:
            self._queue_payload(name, message, packed)
            return
        if id(packed) not in self._recipients:
            size = self._layout.gradient_chunks[message.gradient_index].size
            encode = partial(request_coded_sum, packed, size)
            finish = partial(self._finish_coding, packed)
            self._jobs.submit_job(_get_priority(message), encode, finish)
        self._recipients.setdefault(id(packed), []).append((name, message))

    def cancel_chunks(self, name: str, step: int, needed_masks: tuple[int, int]) -> list[int]:
        """Drop the queued sums and finished chunks outside `needed_masks`. Return their masks."""

        def is_obsolete(priority: Priority) -> bool:
            return priority[:1] == (step,) and not needed_masks[priority[1]] >> priority[2] & 1

        link, masks = self._neighbors.get_link(name), [0, 0]
        if link and link.queued_bytes:
            for _, is_finished, index in link.cancel_payloads(is_obsolete):
                masks[is_finished] |= 1 << index
        return masks

    def _finish_coding(self, packed: Buffer, coded: Buffer | None) -> None:
        for name, message in self._recipients.pop(id(packed)):
            self._queue_payload(name, replace(message, is_coded=bool(coded)), coded or packed)

    def _queue_payload(self, name: str, message: PoolSum | FinishedChunk, payload: Buffer) -> None:
        if link := self._neighbors.get_link(name):
            link.send(message, payload or None, None, _get_priority(message))


def _get_priority(message: PoolSum | FinishedChunk) -> Priority:
    """Older steps go first. Within a step, pool sums do, since they need a further hop."""
    return message.step_id.step, isinstance(message, FinishedChunk), message.gradient_index
