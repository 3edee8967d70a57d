"""The segments of weights that one process owns or has opened, and who may write them.

A process writes only its own segment. It first claims that for a generation, under a claim number
that the segment has never had, and then announces each chunk that it has written with that number.
A generation cannot serve as one: an owner can return to it, and every session has the same ones.

A reader accepts an announcement only while the segment has its claim number, and a result only if
the segment still has it afterwards. So no lock is needed for a right result. A reader's shared lock
only saves its work: the owner waits a while for the exclusive one, unless the peer has closed the
segment's generation and so discards all of its results.

A segment has all chunks, or the stripe that its name gives. A table follows them: the claim number,
the generation last written to each chunk, and the segment's generation. The generations only locate
the bases of deltas, which are read without a claim, since the digest of the result decides.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from functools import cache, lru_cache, partial
from itertools import accumulate, chain

from burstmesh.runtime import Runtime
from burstmesh.transfer.messages import Stripe
from burstmesh.transfer.shared_memory import Segment, SharedMemory, get_segment_name

_ALIGNMENT = 64
_ENTRY_BYTES = 8
_NO_GENERATION = 0
ALL_CHUNKS = Stripe(0, 1)


@lru_cache(maxsize=256)
def _parse_stripe(segment_name: str) -> Stripe:
    match = re.match(r"stripe-(\d+)-(\d+)-", segment_name)
    return Stripe(int(match[1]), int(match[2])) if match else ALL_CHUNKS


class WeightSegments:
    def __init__(self, sizes: Sequence[int], memory: SharedMemory, stripe: Stripe) -> None:
        self.own: Segment | None = None
        self.own_generation: int | None = _NO_GENERATION
        """None for a kept segment, whose readers may use a generation of an earlier session."""
        self._memory = memory
        self._sizes = sizes
        self._stripe = stripe
        self._table_bytes = _ENTRY_BYTES * (len(sizes) + 2)
        self._own_claim_number = 0
        self._get_offsets = cache(self._compute_offsets)
        self._foreign: dict[str, Segment] = {}
        """By name. A segment outlasts its owner as long as some process has it open."""
        self._locked: dict[Segment, int] = {}
        """The foreign segments in use, with their claim numbers at acquisition."""

    @property
    def has_own_pages(self) -> bool:
        return self.own_generation != _NO_GENERATION

    def adopt_segment(self, segment: Segment) -> None:
        if len(segment.memory) == self._count_bytes(self._stripe):
            self.own, self.own_generation = segment, None
            self._own_claim_number = self._get_claim_entry(segment)[0]
            table = self._get_table(segment)
            for chunk_index in range(len(self._sizes)):
                table[chunk_index] = _NO_GENERATION
        elif self._memory.try_lock(segment, "exclusive"):
            self._memory.clear_segment(segment)

    def claim_own(self, generation: int, open_generations: Collection[int]) -> Segment | None:
        """Return the own segment for writing `generation`, or None while others depend on it."""
        own = self._get_own()
        if self.own_generation != generation:
            needs_lock = not self._is_own_closed(open_generations)
            if needs_lock and not self._memory.try_lock(own, "exclusive"):
                return None
            self.reclaim_own(generation)
            if needs_lock:
                self._memory.release_lock(own)
        return own

    def reclaim_own(self, generation: int) -> Segment:
        """Like `claim_own`, whatever the locks. Its readers then find `has_lost_claim`."""
        own = self._get_own()
        if self.own_generation != generation:
            self._get_claim_entry(own)[0] = self._own_claim_number = self._own_claim_number + 1
            self._get_table(own)[-1] = self.own_generation = generation
        return own

    def allocate_own(self, runtime: Runtime, chunk_index: int = 0) -> None:
        """Take the own segment's page faults in the background, before the first weights arrive."""
        own = self._get_own()
        if chunk_index < len(self._sizes):
            job = partial(self._memory.allocate_range, own, *self._get_range(own, chunk_index))
            runtime.submit("weights", job, lambda _: self.allocate_own(runtime, chunk_index + 1))

    def mark_chunk(self, chunk_index: int, is_written: bool) -> None:
        assert self.own and self.own_generation is not None
        self._get_table(self.own)[chunk_index] = self.own_generation * is_written

    def open_segment(self, location: str) -> Segment | None:
        name = get_segment_name(location)
        if self.own and name == self.own.name:
            return self.own
        if name not in self._foreign and (
            segment := self._memory.open_segment(location, self._count_bytes(_parse_stripe(name)))
        ):
            self._foreign[name] = segment
        return self._foreign.get(name)

    def list_locations(self) -> tuple[str, ...]:
        segments = (self.own if self.has_own_pages else None, *self._foreign.values())
        return tuple(segment.location for segment in segments if segment and segment.location)

    def is_open(self, segment: Segment) -> bool:
        return segment is self.own or segment in self._foreign.values()

    def acquire_segment(self, segment: Segment, claim_number: int) -> bool:
        """Return whether `segment` has `claim_number`. If so, lock it until `release_locks`."""
        is_new = segment is not self.own and segment not in self._locked
        if is_new and self._memory.try_lock(segment, "shared"):
            if self._get_claim_entry(segment)[0] == claim_number:
                self._locked[segment] = claim_number
            else:
                self._memory.release_lock(segment)
        return self.get_claim_number(segment) == claim_number == self._get_claim_entry(segment)[0]

    def get_claim_number(self, segment: Segment) -> int | None:
        """Return the one under which this process uses `segment`."""
        return self._own_claim_number if segment is self.own else self._locked.get(segment)

    def has_lost_claim(self) -> bool:
        """Return whether the owner of an acquired segment may have changed it since."""
        return any(self._get_claim_entry(s)[0] != number for s, number in self._locked.items())

    def is_own_claim_corrupt(self, generation: int) -> bool:
        """Return whether the own segment has lost the claim number of `generation`."""
        if not self.own or self.own_generation != generation:
            return False
        return self._get_claim_entry(self.own)[0] != self._own_claim_number

    def release_locks(self) -> None:
        while self._locked:
            self._memory.release_lock(self._locked.popitem()[0])

    def find_chunk(self, chunk_index: int, generation: int) -> Segment | None:
        """Return a segment to which that generation of the chunk was written last."""
        for segment in (self.own, *self._foreign.values()) if generation > 0 else ():
            if segment and self._get_table(segment)[chunk_index] == generation:
                return segment
        return None

    def view_chunk(self, segment: Segment, chunk_index: int) -> memoryview:
        start, _ = self._get_range(segment, chunk_index)
        return segment.memory[start : start + self._sizes[chunk_index]]

    def unmap_chunk(self, segment: Segment, chunk_index: int) -> None:
        self._memory.unmap_range(segment, *self._get_range(segment, chunk_index))

    def unmap_others(self, kept: Mapping[int, Segment]) -> None:
        """Unmap all but the `kept` chunks. A page fault also maps its neighbors."""
        for segment in filter(None, (self.own, *self._foreign.values())):
            ranges = [self._get_range(segment, i) for i in sorted(kept) if kept[i] is segment]
            bounds = [0, *chain.from_iterable(ranges), len(segment.memory) - self._table_bytes]
            for start, stop in zip(bounds[::2], bounds[1::2], strict=True):
                if start < stop:
                    self._memory.unmap_range(segment, start, stop)

    def close_foreign(self, kept_generations: Collection[int]) -> None:
        self._foreign = {
            name: segment
            for name, segment in self._foreign.items()
            if segment in self._locked or self._get_table(segment)[-1] in kept_generations
        }

    def clear_own(self, open_generations: Collection[int]) -> None:
        """Free the own segment's pages if the peer has closed its generation.

        A freed segment is freed again, since any process that reads a page of it allocates that.
        """
        if self.own and self._own_claim_number and self._is_own_closed(open_generations):
            if self.has_own_pages:
                self._get_claim_entry(self.own)[0] = 0  # The pages are freed in any order.
            self._memory.clear_segment(self.own)
            self.own_generation = _NO_GENERATION

    def _get_own(self) -> Segment:
        if not self.own:
            stripe = self._stripe
            prefix = "" if stripe == ALL_CHUNKS else f"stripe-{stripe.index}-{stripe.count}-"
            self.own = self._memory.create_segment(self._count_bytes(stripe), prefix)
        return self.own

    def _is_own_closed(self, open_generations: Collection[int]) -> bool:
        return self.own_generation is not None and self.own_generation not in open_generations

    def _get_table(self, segment: Segment) -> memoryview:
        return segment.memory[_ENTRY_BYTES - self._table_bytes :].cast("q")

    def _get_claim_entry(self, segment: Segment) -> memoryview:
        return segment.memory[-self._table_bytes :][:_ENTRY_BYTES].cast("q")

    def _get_range(self, segment: Segment, chunk_index: int) -> list[int]:
        stripe = self._stripe if segment is self.own else _parse_stripe(segment.name)
        return self._get_offsets(stripe)[chunk_index : chunk_index + 2]

    def _count_bytes(self, stripe: Stripe) -> int:
        return self._get_offsets(stripe)[-1] + self._table_bytes

    def _compute_offsets(self, stripe: Stripe) -> list[int]:
        sizes = (size * (i % stripe.count == stripe.index) for i, size in enumerate(self._sizes))
        return [0, *accumulate(size + -size % _ALIGNMENT for size in sizes)]
