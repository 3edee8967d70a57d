"""One step's all-reduce: pool sums go to each chunk's owner, and finished chunks go to everyone.

Any peer that receives sums covering the step's shards exactly finishes that chunk, so competing
plans only cost traffic. A sender keeps each sum until it holds the finished chunk, and repeats
whatever a recipient's receipts keep omitting. A peer that holds a finished chunk passes it to a
new owner, which makes recomputing that chunk unnecessary.

An owner checks its addition against the sums' linear checksums. It drops a sum that contradicts its
checksum, and the sender checks its own copy before it repeats that sum. No checksum survives the
rounding, so the owner rounds again, with the portable kernel.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from burstmesh.config.run import RunConfig
from burstmesh.errors import ProtocolError
from burstmesh.mesh.chunk_sender import ChunkSender
from burstmesh.mesh.messages import (
    FinishedChunk,
    Plan,
    PoolSum,
    Receipt,
    ShardRange,
)
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.pipeline import get_min_committed_step
from burstmesh.mesh.sum_coding import decode_sum
from burstmesh.model.layout import Layout
from burstmesh.runtime import Buffer, Runtime
from burstmesh.training.batches import request_hash
from burstmesh.training.codec import check_packed
from burstmesh.training.fixed_point import finish_chunk
from burstmesh.training.norm_summary import NormSummary, merge_summaries, set_lab_name
from burstmesh.training.partial import CheckedPartial, StepId, add_checksum, merge_partials
from burstmesh.training.record import hash_bytes
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.kernel_jobs import KernelJobs

logger = logging.getLogger(__name__)


class _Addend(NamedTuple):
    sender: str
    pool_sum: CheckedPartial
    weights_digest: bytes
    is_coded: bool = False

    def decode(self, size: int) -> CheckedPartial:
        if not self.is_coded:
            return self.pool_sum
        return replace(self.pool_sum, packed=decode_sum(self.pool_sum.packed, size))


def find_exact_cover(ranges: Collection[ShardRange], shard_count: int) -> list[ShardRange] | None:
    """Return disjoint members of `ranges` that together hold every shard, if there are any."""
    covers: dict[int, list[ShardRange]] = {0: []}
    for start, stop in sorted(ranges):
        if start in covers and stop not in covers:
            covers[stop] = [*covers[start], (start, stop)]
    return covers.get(shard_count)


def check_shard_range(run: RunConfig, step: int, shards: ShardRange) -> None:
    if not 0 <= shards[0] < shards[1] <= run.get_shard_count(step):
        raise ProtocolError(f"shard range {shards} of step {step} is invalid")


class AllReduce:
    """Chunk sets are held as integer bit masks."""

    def __init__(
        self,
        runtime: Runtime,
        run: RunConfig,
        layout: Layout,
        neighbors: Neighbors,
        step_id: StepId,
        epoch: int,
        jobs: KernelJobs,
        coding_jobs: KernelJobs,
        has_backlog: Callable[[str], bool],
        is_collecting_earlier_sum: Callable[[str], bool],
        on_finished: Callable[["AllReduce", int, Buffer], None],
        on_corruption: Callable[[], None],
        on_weights_mismatch: Callable[[str], None],
    ) -> None:
        """`on_corruption` is called if this peer has miscomputed, or holds a changed sum."""
        self.step_id = step_id
        self.epoch = epoch
        """See `MeshStep`. The messages of other epochs are ignored."""
        self.digests: dict[int, bytes] = {}
        """The hash of each finished chunk, by gradient index."""
        self.summaries: dict[int, NormSummary] = {}
        """Of each finished chunk. That of a chunk from a record's gradient is empty."""
        self.has_passed_gate = False
        """This peer has checked the complete gradient as the leader. See `GrossErrorGate`."""
        self.created_at = self.progress_at = runtime.get_time()
        """The latter is when a finished chunk last arrived."""
        self._runtime = runtime
        self._run = run
        self._min_committed_step = get_min_committed_step(run, step_id.step)
        self._layout = layout
        self._neighbors = neighbors
        self._jobs = jobs
        self._sender = ChunkSender(coding_jobs, layout, neighbors)
        self._on_finished = on_finished
        self._on_corruption = on_corruption
        self._on_weights_mismatch = on_weights_mismatch
        self._is_closed = False
        self._has_backlog = has_backlog
        self._is_collecting_earlier_sum = is_collecting_earlier_sum
        self._first_weights: tuple[str, bytes] | None = None
        """The sender and the weights digest of the first sum that this peer received as owner."""
        self._owners: dict[str, ChunkSet] = {}
        self._planned: list[ShardRange] = []
        """This peer's assignments. It sends no other sums."""
        self._own_sums: defaultdict[ShardRange, dict[int, _Addend]] = defaultdict(dict)
        self._own_masks: defaultdict[ShardRange, int] = defaultdict(int)
        self._received_sums: defaultdict[int, dict[ShardRange, _Addend]] = defaultdict(dict)
        self._received_masks: defaultdict[ShardRange, int] = defaultdict(int)
        self._senders: set[tuple[str, ShardRange]] = set()
        self._finished: dict[int, Buffer] = {}
        self._finished_mask = 0
        self._claimed_mask = 0
        """Chunks that are finished, or being merged or hashed."""
        self._sent_masks: defaultdict[str, dict[ShardRange | None, int]] = defaultdict(dict)
        """For each recipient, the chunks sent of each own sum, and under None the finished ones."""
        self._active_at: dict[str, float] = {}
        self._receipts: dict[str, Receipt] = {}

    def get_gradient_digests(self) -> tuple[bytes, ...] | None:
        count = len(self._layout.gradient_chunks)
        return tuple(map(self.digests.__getitem__, range(count))) if self.is_complete else None

    @property
    def is_complete(self) -> bool:
        return len(self.digests) == len(self._layout.gradient_chunks)

    def has_backlogged_owner(self) -> bool:
        """Return whether the owner of an unfinished chunk has data queued for this peer."""
        reachable = self._neighbors.reachable
        return any(
            self._neighbors.name in reachable[name].speed.backlogged_members
            for name, chunks in self._owners.items()
            if name in reachable and chunks.mask & ~self._finished_mask
        )

    def list_unfinished(self) -> list[int]:
        return [i for i in range(len(self._layout.gradient_chunks)) if i not in self.digests]

    def build_receipt(self, sender: str | None) -> Receipt:
        """Confirm only the assignments of `sender`, or with None those of all labs."""
        pool_sums = tuple(
            (shards, ChunkSet(mask))
            for shards, mask in self._received_masks.items()
            if sender is None or (sender, shards) in self._senders
        )
        return Receipt(self.step_id, ChunkSet(self._claimed_mask), pool_sums)

    def close(self) -> None:
        """Discard the results of the jobs that are still running."""
        self._is_closed = True

    def follow_plan(self, plan: Plan) -> None:
        self._owners = plan.owners
        self._planned = plan.list_shard_ranges(self._neighbors.name)
        self._send_to_all()

    def add_own_sum(
        self, shards: ShardRange, pool_sum: CheckedPartial, weights_digest: bytes
    ) -> None:
        if (gradient_index := pool_sum.gradient_index) not in self._finished:
            summary = set_lab_name(pool_sum.summary, self._neighbors.name)
            # The pool's identifier of the step lacks the checksum of its weights.
            pool_sum = replace(pool_sum, step_id=self.step_id, summary=summary)
            addend = _Addend(self._neighbors.name, pool_sum, weights_digest)
            self._own_sums[shards][gradient_index] = addend
            self._own_masks[shards] |= 1 << gradient_index
            for name, chunks in self._owners.items():
                if gradient_index in chunks:
                    self._send_due(name)

    def add_finished(
        self, gradient_index: int, digest: bytes, packed: Buffer, summary: NormSummary | None = None
    ) -> None:
        """Keep the first finished chunk for each index."""
        if gradient_index in self._finished:
            return
        bit = 1 << gradient_index
        self._finished[gradient_index], self.digests[gradient_index] = packed, digest
        self.summaries[gradient_index] = summary or NormSummary()
        self._finished_mask |= bit
        self._claimed_mask |= bit
        self.progress_at = self._runtime.get_time()
        self._received_sums.pop(gradient_index, None)
        for shards, sums in self._own_sums.items():
            sums.pop(gradient_index, None)
            self._own_masks[shards] &= ~bit
        self._on_finished(self, gradient_index, packed)
        for name, chunks in self._owners.items():
            if gradient_index not in chunks:
                continue
            if name == self._neighbors.name:
                self._send_to_all()
            else:
                self._send_due(name)

    def handle_message(self, sender: str, message: PoolSum | FinishedChunk, packed: Buffer) -> None:
        if message.epoch != self.epoch:
            return
        index = message.gradient_index
        if index >= len(self._layout.gradient_chunks):
            raise ProtocolError(f"gradient index {index} is out of range")
        for term in message.summary.largest_terms:
            check_shard_range(self._run, self.step_id.step, (term.shard_start, term.shard_stop))
        if isinstance(message, PoolSum):
            if not message.is_coded:
                check_packed(packed, self._layout.gradient_chunks[index].size)
            check_shard_range(self._run, self.step_id.step, message.shards)
            self._senders.add((sender, message.shards))
            shards = ShardSet.from_range(*message.shards)
            pool_sum = CheckedPartial(
                self.step_id, index, shards, packed, message.checksum, message.summary
            )
            self._add_received_sum(
                message.shards, _Addend(sender, pool_sum, message.weights_digest, message.is_coded)
            )
            return
        sent_masks = self._sent_masks[sender]
        sent_masks[None] = sent_masks.get(None, 0) | 1 << index
        self._active_at[sender] = self._runtime.get_time()
        if not self._claimed_mask >> index & 1:
            self._check_finished(sender, message, packed)

    def handle_receipt(self, name: str, receipt: Receipt | None) -> None:
        """Repeat what `name` has not confirmed for a timeout after the link fell idle."""
        now, link = self._runtime.get_time(), self._neighbors.get_link(name)
        is_link_busy = (link and link.queued_bytes) or self._has_backlog(name)
        if receipt != self._receipts.get(name) or is_link_busy or self._sender.is_coding:
            self._active_at[name] = now
        if receipt:
            self._receipts[name] = receipt
        else:
            self._receipts.pop(name, None)
        if now - self._active_at.get(name, now) > self._neighbors.timeout_s:
            self._reset_sent(name)
        self._cancel_obsolete(name)
        self._send_due(name)

    def handle_link_close(self, name: str) -> None:
        self._reset_sent(name)
        self._receipts.pop(name, None)

    def _add_received_sum(self, shards: ShardRange, addend: _Addend) -> None:
        index = addend.pool_sum.gradient_index
        self._first_weights = self._first_weights or (addend.sender, addend.weights_digest)
        first_sender, first_digest = self._first_weights
        if addend.weights_digest != first_digest:
            self._on_weights_mismatch(f"{first_sender} and {addend.sender} used different weights")
        elif not self._claimed_mask >> index & 1:
            self._received_sums[index].setdefault(shards, addend)
            self._received_masks[shards] |= 1 << index
            self._merge_cover(index)

    def _merge_cover(self, index: int) -> None:
        addends, step = self._received_sums[index], self.step_id.step
        cover = find_exact_cover(addends, self._run.get_shard_count(step))
        if not cover:
            return
        chunk, terms = self._layout.gradient_chunks[index], [addends[shards] for shards in cover]

        def decode_sums() -> Callable[[], tuple[bytes, Buffer] | list[ShardRange]]:
            return partial(merge_sums, [term.decode(chunk.size) for term in terms])

        def merge_sums(sums: list[CheckedPartial]) -> tuple[bytes, Buffer] | list[ShardRange]:
            """Return the finished chunk with its hash, or else the corrupt addends."""
            with suppress(ProtocolError):
                total = merge_partials(sums, chunk.size)
                packed = finish_chunk(self._run, step, chunk, total.packed)
                digest = hash_bytes(packed)
                repeated = finish_chunk(self._run, step, chunk, total.packed, is_scalar=True)
                checked = add_checksum(total, sum(s.checksum for s in sums))
                if digest == hash_bytes(repeated) and checked.is_intact(chunk.size):
                    return digest, packed
            return [r for r, s in zip(cover, sums, strict=True) if not s.is_intact(chunk.size)]

        def finish_merge(result: tuple[bytes, Buffer] | list[ShardRange]) -> None:
            if self._is_closed:
                return
            if isinstance(result, tuple):
                summary = merge_summaries([term.pool_sum.summary for term in terms])
                self._gather_chunk(index, *result, summary)
            elif not result or any(addends[s].sender == self._neighbors.name for s in result):
                self._on_corruption()
            else:
                for shards in result:
                    self._received_masks[shards] &= ~(1 << index)
                    self._drop_claim(index, addends.pop(shards).sender)

        self._claimed_mask |= 1 << index
        self._jobs.submit_job((step,), decode_sums, finish_merge)

    def _check_finished(self, sender: str, message: FinishedChunk, payload: Buffer) -> None:
        size = self._layout.gradient_chunks[message.gradient_index].size

        def decode_intact_chunk() -> Callable[[], Buffer | None]:
            packed = decode_sum(payload, size) if message.is_coded else payload
            digest = request_hash([packed])
            return lambda: packed if digest == message.digest else None

        def finish_check(packed: Buffer | None) -> None:
            if self._is_closed:
                return
            if packed is not None:
                self._gather_chunk(message.gradient_index, message.digest, packed, message.summary)
            else:
                self._drop_claim(message.gradient_index, sender)

        self._claimed_mask |= 1 << message.gradient_index
        self._jobs.submit_job((self.step_id.step,), decode_intact_chunk, finish_check)

    def _gather_chunk(
        self, index: int, digest: bytes, packed: Buffer, summary: NormSummary
    ) -> None:
        self._runtime.record_event("gather", self.step_id.step, gradient_index=index)
        self.add_finished(index, digest, packed, summary)

    def _drop_claim(self, index: int, sender: str) -> None:
        step = self.step_id.step
        logger.warning("gradient chunk %d of step %d from %s is corrupt", index, step, sender)
        self._claimed_mask &= self._finished_mask | ~(1 << index)
        self._send_due(self._neighbors.name)

    def _reset_sent(self, name: str) -> None:
        """Check what `name` has not confirmed, since it drops whatever has changed in memory."""
        sent_masks, receipt = self._sent_masks.pop(name, {}), self._receipts.get(name)
        confirmed = dict(receipt.pool_sums) if receipt else {}
        needed_mask = ~receipt.finished.mask if receipt else -1
        indices = ChunkSet(sent_masks.pop(None, 0) & self._finished_mask & needed_mask)
        chunks = [(self._finished[index], self.digests[index]) for index in indices if receipt]
        sums = [
            self._own_sums[shards][index].pool_sum
            for shards, mask in sent_masks.items()
            if shards
            for index in ChunkSet(mask & self._own_masks[shards] & needed_mask)
            if index not in confirmed.get(shards, ())
        ]

        def are_intact() -> bool:
            return all(hash_bytes(packed) == digest for packed, digest in chunks) and all(
                s.is_intact(self._layout.gradient_chunks[s.gradient_index].size) for s in sums
            )

        def finish_check(is_intact: bool) -> None:
            if not (is_intact or self._is_closed):
                self._on_corruption()

        if chunks or sums:
            self._jobs.submit_job((self.step_id.step,), lambda: are_intact, finish_check)

    def _cancel_obsolete(self, name: str) -> None:
        """Keep in the link's queue only what `_send_due` would send now."""
        owned, own = (self._owners.get(n, ChunkSet()).mask for n in (name, self._neighbors.name))
        needed = ~receipt.finished.mask if (receipt := self._receipts.get(name)) else -1
        sum_mask = owned & needed & ~self._finished_mask if self._planned else 0
        needed_masks = sum_mask, (owned | own) & needed
        masks = self._sender.cancel_chunks(name, self.step_id.step, needed_masks)
        for shards in (sent_masks := self._sent_masks[name]):
            sent_masks[shards] &= ~masks[shards is None]

    def _send_to_all(self) -> None:
        for name in [self._neighbors.name, *self._neighbors.reachable]:
            self._send_due(name)

    def _send_due(self, name: str) -> None:
        """Send `name` every chunk that it should have from this peer and has not been sent."""
        own_name, step = self._neighbors.name, self.step_id.step
        owned_mask = self._owners[name].mask if name in self._owners else 0
        if name == own_name:
            for shards in self._planned:
                mask = self._own_masks[shards]
                due_mask = mask & owned_mask & ~self._claimed_mask & ~self._received_masks[shards]
                for index in ChunkSet(due_mask):
                    self._add_received_sum(shards, self._own_sums[shards][index])
            return
        heartbeat = self._neighbors.reachable.get(name)
        if not heartbeat or not self._min_committed_step <= heartbeat.committed_step < step:
            return
        receipt = self._receipts.get(name)
        needed_mask = ~receipt.finished.mask if receipt else -1
        confirmed = dict(receipt.pool_sums) if receipt else {}
        for shards in () if self._is_collecting_earlier_sum(name) else self._planned:
            confirmed_mask = confirmed[shards].mask if shards in confirmed else 0
            due_mask = self._own_masks[shards] & owned_mask & needed_mask & ~confirmed_mask
            for index in self._take_unsent(name, shards, due_mask):
                _, pool_sum, weights_digest, _ = self._own_sums[shards][index]
                message = PoolSum(
                    self.step_id,
                    index,
                    shards,
                    pool_sum.checksum,
                    weights_digest,
                    self.epoch,
                    pool_sum.summary,
                )
                self._sender.send_chunk(name, message, pool_sum.packed)
                self._runtime.record_event("scatter", step, gradient_index=index)
        if own_name in self._owners:
            owned_mask |= self._owners[own_name].mask
        for index in self._take_unsent(name, None, self._finished_mask & owned_mask & needed_mask):
            finished = FinishedChunk(
                self.step_id, index, self.digests[index], self.epoch, self.summaries[index]
            )
            self._sender.send_chunk(name, finished, self._finished[index])

    def _take_unsent(self, name: str, shards: ShardRange | None, due_mask: int) -> ChunkSet:
        sent_masks = self._sent_masks[name]
        unsent_mask = due_mask & ~sent_masks.get(shards, 0)
        if unsent_mask:
            sent_masks[shards] = sent_masks.get(shards, 0) | unsent_mask
            self._active_at[name] = self._runtime.get_time()
        return ChunkSet(unsent_mask)
