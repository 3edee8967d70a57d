"""Answers requests for weight chunks, on the peer and on workers alike."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer, Link
from burstmesh.worker.messages import WeightCancel, WeightRequest, Weights
from burstmesh.worker.weight_coding import OddStreamCache

_MAX_QUEUED_CHUNKS = 2
_MAX_PINNED_CHUNKS = 4
"""A queued chunk outlives its eviction, and the plan's `transfer_bytes` allows for this many."""


@dataclass
class _Client:
    requested: dict[int, None] = field(default_factory=dict)
    queued: list[int] = field(default_factory=list)
    copied_bytes: int = 0


class WeightServer:
    """Sends each requested chunk once it is in `buffers`, with few chunks queued on a link.

    A compressed chunk is a copy. Beyond `max_copied_bytes` of queued copies, chunks go as they are.
    """

    def __init__(
        self, chunk_count: int, max_copied_bytes: int = 0, is_evicting: bool = False
    ) -> None:
        self.sent_bytes = 0
        self.odd_streams = OddStreamCache()
        self._chunk_count = chunk_count
        self._max_copied_bytes = max_copied_bytes
        self._is_evicting = is_evicting
        self._epoch = 0
        self._buffers: Mapping[int, Buffer] = {}
        self._clients: dict[Link, _Client] = {}

    def start_epoch(self, epoch: int, buffers: Mapping[int, Buffer]) -> None:
        self._epoch, self._buffers = epoch, buffers
        for client in self._clients.values():
            client.requested.clear()

    def handle_message(self, link: Link, message: WeightRequest | WeightCancel) -> None:
        if message.epoch != self._epoch:
            return
        client = self._clients.setdefault(link, _Client())
        if isinstance(message, WeightCancel):
            client.requested.pop(message.chunk_index, None)
            return
        if max(message.chunks, default=0) >= self._chunk_count:
            raise ProtocolError(f"requested weight chunk {max(message.chunks)} does not exist")
        client.requested.update(dict.fromkeys(message.chunks))
        self._send_chunks(link, client)

    def handle_new_chunk(self) -> None:
        for link, client in self._clients.items():
            self._send_chunks(link, client)

    def handle_close(self, link: Link) -> None:
        if self._clients.pop(link, None) and self._is_evicting:
            self.handle_new_chunk()

    def _send_chunks(self, link: Link, client: _Client) -> None:
        while len(client.queued) < (1 if self._is_evicting else _MAX_QUEUED_CHUNKS):
            index = self._select_chunk(client)
            if index is None:
                return
            del client.requested[index]
            client.queued.append(index)
            compressed = self._build_compressed(index)
            copied_bytes = len(compressed or b"")
            client.copied_bytes += copied_bytes
            buffer = compressed or self._buffers[index]
            self.sent_bytes += len(buffer)
            message = Weights(self._epoch, index, is_compressed=bool(compressed))
            on_sent = partial(self._handle_sent, link, client, index, copied_bytes)
            link.send(message, buffer, on_sent)

    def _build_compressed(self, index: int) -> Buffer | None:
        if not self.odd_streams.held_bytes:
            return None
        copied_bytes = sum(client.copied_bytes for client in self._clients.values())
        if copied_bytes + len(self._buffers[index]) > self._max_copied_bytes:
            return None
        return self.odd_streams.build_compressed(index, self._buffers[index])

    def _select_chunk(self, client: _Client) -> int | None:
        if self._is_evicting:
            # The client withdraws a request when it learns of the eviction.
            client.requested = {i: None for i in client.requested if i in self._buffers}
            pinned = {index for other in self._clients.values() for index in other.queued}
            if len(pinned) >= _MAX_PINNED_CHUNKS:
                return next((index for index in client.requested if index in pinned), None)
        return next((index for index in client.requested if index in self._buffers), None)

    def _handle_sent(self, link: Link, client: _Client, index: int, copied_bytes: int) -> None:
        client.queued.remove(index)
        client.copied_bytes -= copied_bytes
        if not self._is_evicting:
            self._send_chunks(link, client)
        elif self._clients.pop(link, None):
            self._clients[link] = client  # The others go first.
            self.handle_new_chunk()
