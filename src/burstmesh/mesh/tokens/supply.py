"""Gets the rows that this lab's pool needs, and serves those that other members request.

A lab reads its own copy of the corpus. It fetches rows from members instead if it has no copy, if a
read has failed, or if its copy is remote and an earlier plan gave those shards to another lab.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial, reduce
from itertools import islice
from operator import or_
from typing import Protocol, TypeAlias

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.data.shard_rows import Tokens
from burstmesh.errors import InputError, UnavailableError
from burstmesh.mesh.messages import Plan, ShardRange, TokenKey, TokenReply, TokenRequest
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.tokens.fetch import (
    NO_SERVER_ERROR,
    REPLY_TIMEOUT_S,
    RETRY_DELAY_S,
    ServerStates,
    TokenFetch,
)
from burstmesh.mesh.tokens.rows import Rows, StepRows, combine_digests, encode_rows, hash_rows
from burstmesh.runtime import Buffer, Runtime
from burstmesh.training.record import hash_bytes
from burstmesh.training.shards import ShardSet

MAX_FETCH_TOKENS = 1 << 18
CACHED_STEP_COUNT = 3
"""The uncommitted steps whose rows stay without a need, since a revised plan moves shards.

They are the latest to be added, and not the highest: a command can ask for any step.
"""

logger = logging.getLogger(__name__)

Need: TypeAlias = tuple[int, ShardRange]
"""A step, and some of its shards."""
_Request: TypeAlias = tuple[str, TokenRequest]


class RowReader(Protocol):
    """What the mesh needs of `burstmesh.data.corpus.Corpus`."""

    has_files: bool
    is_remote: bool

    def read_rows(
        self, step: int, shards: Iterable[int], amendments: Amendments, /
    ) -> dict[int, Tokens]: ...


class TokenSupply:
    def __init__(
        self,
        runtime: Runtime,
        neighbors: Neighbors,
        replica: Replica,
        corpus: RowReader,
        list_members: Callable[[], Collection[str]],
    ) -> None:
        self.on_change: Callable[[], None] = lambda: None
        """Called when tokens have arrived."""
        self.on_fault: Callable[[str], None] = lambda description: None
        self.run: RunConfig = replica.state.run
        self.command_needs: list[Need] = []
        """Those of commands. Their failure does not affect the lab's capacity."""
        self.failures: dict[Need, str] = {}
        self.error: str | None = None
        """Why this lab takes no shards."""
        self.failed_at = 0.0
        self._runtime, self._neighbors, self._replica = runtime, neighbors, replica
        self._corpus, self._list_members = corpus, list_members
        self._needs: dict[Need, bool] = {}
        """With whether another lab's single read suffices."""
        self._probe: Need | None = None
        """A failed need. It outlasts its plan, to detect the end of the outage."""
        self._steps: dict[int, StepRows] = {}
        self._fetches: dict[TokenKey, TokenFetch] = {}
        self._states = ServerStates()
        self._requests: dict[_Request, float] = {}
        """Those of other members, with their arrival times."""
        self._reading: TokenKey | None = None
        self._read_error: str | None = None
        """That of the latest read."""
        self._failed_reads: dict[Need, tuple[InputError, float]] = {}

    def set_run(self, run: RunConfig, first_step: int) -> None:
        """Drop the rows of the steps from `first_step`, whose settings change."""
        self.run, self._failed_reads = run, {}
        self._steps = {step: rows for step, rows in self._steps.items() if step < first_step}
        self._fetches = {key: f for key, f in self._fetches.items() if key.step < first_step}
        self._needs = {need: value for need, value in self._needs.items() if need[0] < first_step}

    def set_needs(self, planned: Iterable[Need], repeated: Iterable[Need]) -> None:
        """A repetition also checks the other lab's tokens, so it does not take them from there."""
        needs = dict.fromkeys(planned, True) | dict.fromkeys(repeated, False)
        if needs != self._needs:
            self._needs = needs
            self.update_transfers()

    def record_plan(self, plan: Plan) -> None:
        """The first lab to which a shard is assigned reads it, and passes it on to later ones."""
        readers = self._get_rows(plan.step).readers
        assigned = reduce(or_, readers.values(), ShardSet())
        for assignment in plan.assignments:
            shards = ShardSet.from_range(*assignment.shards) - assigned
            readers[assignment.name] = readers.get(assignment.name, ShardSet()) | shards
            assigned |= shards

    def get_tokens(self, step: int, shards: ShardRange) -> Tokens | None:
        rows = self._steps.get(step)
        return rows.get_tokens(shards) if rows and not self._get_placeholder_reason() else None

    def verify_tokens(self, step: int, shards: ShardRange) -> bool:
        """The pool is the caller, so a fault is reported only in the next event."""
        if not (rows := self._steps.get(step)) or rows.verify_tokens(shards):
            return True
        self._runtime.call_later(0, partial(self._report_fault, rows))
        return False

    def describe_wait(self, step: int) -> str | None:
        if self._reading and self._reading.step == step:
            return "a read is in progress"
        is_fetching = any(key.step == step for key in self._fetches)
        return "tokens from other members" if is_fetching else None

    def handle_request(self, sender: str, request: TokenRequest) -> None:
        if request.needs_new_read and (rows := self._steps.get(request.key.step)):
            rows.read_shards -= request.key.shards
        self._requests[sender, request] = self._runtime.get_time()
        self.update_transfers()

    def handle_reply(self, sender: str, reply: TokenReply, payload: Buffer) -> None:
        if fetch := self._fetches.get(reply.key):
            fetch.handle_reply(sender, reply, payload, self._runtime.get_time())
            self.update_transfers()

    def handle_link_close(self, name: str) -> None:
        for fetch in self._fetches.values():
            fetch.handle_link_close(name)

    def update_transfers(self) -> None:
        """Start the due reads and requests, send the replies that are ready, and drop the rest."""
        now, own_needs = self._runtime.get_time(), [*self._needs, *self._move_probe()]
        needs = dict.fromkeys([*own_needs, *self.command_needs])
        self._drop_unused(needs, now)
        for need in needs:
            self._start_fetches(need, now)
        self._advance_fetches(now)
        reads = [*self._list_own_reads(needs, now), *self._answer_requests()]
        if reads and not self._reading:
            self._start_read(*min(reads, key=lambda read: read[0].step))
        self.failures = {need: error for need in needs if (error := self._find_failure(need))}
        self._update_error(own_needs, now)

    def _get_rows(self, step: int) -> StepRows:
        if step not in self._steps:
            self._steps[step] = StepRows(step, get_settings_id(self.run.amendments, step))
        return self._steps[step]

    def _find_missing(self, need: Need) -> ShardSet:
        return ShardSet.from_range(*need[1]) - self._get_rows(need[0]).present

    def _list_fetches(self, step: int, shards: ShardSet) -> list[TokenFetch]:
        return [f for key, f in self._fetches.items() if key.step == step and key.shards & shards]

    def _list_servers(self, now: float) -> list[str]:
        """Each lab has its own order, which spreads the requests."""
        names = (n for n, h in self._neighbors.reachable.items() if h.fetch.has_corpus)
        ranks = {name: hash_bytes(f"{self._neighbors.name} {name}".encode()) for name in names}
        return sorted(ranks, key=lambda name: (self._states.is_late(name, now), ranks[name]))

    def _get_placeholder_reason(self) -> str | None:
        """Zeros stand for the initial weights, so the pool must not compute step 1."""
        return None if (state := self._replica.state).step else state.placeholder_reason

    def _move_probe(self) -> list[Need]:
        """Keep the probe within the shards of an uncommitted step."""
        if not self._probe:
            return []
        step = min(max(self._probe[0], self._replica.step), self.run.last_step)
        (start, stop), count = self._probe[1], self.run.get_shard_count(step)
        self._probe = step, (min(start, count - 1), min(stop, count))
        return [self._probe]

    def _drop_unused(self, needs: Collection[Need], now: float) -> None:
        self._requests = {r: at for r, at in self._requests.items() if now < at + REPLY_TIMEOUT_S}
        self._failed_reads = {n: f for n, f in self._failed_reads.items() if n in needs}
        fetches = (f for n in needs for f in self._list_fetches(n[0], self._find_missing(n)))
        self._fetches = {fetch.key: fetch for fetch in fetches}
        steps = [step for step in self._steps if step >= self._replica.step]
        steps = steps[-CACHED_STEP_COUNT:] + [step for step, _ in needs]
        steps += [request.key.step for _, request in self._requests]
        self._steps = {step: rows for step, rows in self._steps.items() if step in steps}
        for step, rows in self._steps.items():
            rows.stacked = {s: tokens for s, tokens in rows.stacked.items() if (step, s) in needs}

    def _start_fetches(self, need: Need, now: float) -> None:
        step, missing = need[0], self._find_missing(need)
        for fetch in self._list_fetches(step, missing):
            missing -= fetch.key.shards
        if not missing:
            return
        sources: dict[str | None, ShardSet] = {}
        if self._read_error or need in self._failed_reads or not self._corpus.has_files:
            sources[None] = missing
        elif self._corpus.is_remote and self._needs.get(need):
            readers = self._get_rows(step).readers
            names = (n for n in self._list_servers(now) if not self._states.is_late(n, now))
            sources = {name: missing & readers[name] for name in names if name in readers}
        row_count = max(1, MAX_FETCH_TOKENS // self.run.get_settings(step).model.context_length)
        for source, shards in sources.items():
            indices = iter(shards)
            while piece := ShardSet.from_indices(islice(indices, row_count)):
                key = self._get_rows(step).get_key(piece)
                self._fetches[key] = TokenFetch(key, self._neighbors.send, self._states, source)

    def _advance_fetches(self, now: float) -> None:
        servers = self._list_servers(now) if self._fetches else []
        for key, fetch in list(self._fetches.items()):
            if rows := fetch.advance([n for n in servers if fetch.source in (None, n)], now):
                del self._fetches[key]
                self._add_rows(self._get_rows(key.step), rows)
            elif fetch.source and fetch.error:
                del self._fetches[key]
                self._states.mark_late(fetch.source, now)

    def _list_own_reads(self, needs: Iterable[Need], now: float) -> Iterator[tuple[TokenKey, Need]]:
        for need in needs if self._corpus.has_files else ():
            missing, failure = self._find_missing(need), self._failed_reads.get(need)
            for fetch in self._list_fetches(need[0], missing):
                missing -= fetch.key.shards if fetch.source else ShardSet()
            if missing and not (failure and now < failure[1] + RETRY_DELAY_S):
                yield self._get_rows(need[0]).get_key(missing), need

    def _answer_requests(self) -> Iterator[tuple[TokenKey, None]]:
        """Yield the reads that the other requests wait for.

        A request with other settings stays, since this peer may be about to adopt them.
        """
        for sender, request in list(self._requests):
            key, rows = request.key, self._get_rows(request.key.step)
            if key.settings_id != rows.settings_id or not self._corpus.has_files:
                continue
            if key.step < 1 or key.shards.mask >> self.run.get_shard_count(key.step):
                self._send_reply(sender, request, error=f"step {key.step} has no such shards")
            elif missing := key.shards - rows.read_shards:
                yield rows.get_key(missing), None
            else:
                payload = encode_rows(rows.rows, key.shards) if request.needs_rows else b""
                self._send_reply(sender, request, combine_digests(rows.rows, key.shards), payload)

    def _send_reply(
        self,
        name: str,
        request: TokenRequest,
        digest: bytes = b"",
        payload: bytes = b"",
        error: str = "",
    ) -> None:
        del self._requests[name, request]
        self._neighbors.send(name, TokenReply(request.key, digest, error), payload)

    def _start_read(self, key: TokenKey, need: Need | None) -> None:
        """Only one read is in progress, since its result may include the next one's rows."""
        self._reading, rows, amendments = key, self._get_rows(key.step), self.run.amendments

        def read_rows() -> Rows:
            return hash_rows(self._corpus.read_rows(key.step, key.shards, amendments))

        def add_rows(new_rows: Rows) -> None:
            self._reading = self._read_error = None
            if self._steps.get(key.step) is rows and self._add_rows(rows, new_rows):
                rows.read_shards |= ShardSet.from_indices(new_rows)
            self.update_transfers()

        def handle_error(error: Exception) -> None:
            if not isinstance(error, InputError):
                raise error
            if str(error) != self._read_error:
                logger.warning("cannot read the corpus: %s", error)
            self._reading, self._read_error = None, str(error)
            if need and self._steps.get(key.step) is rows:
                self._failed_reads[need] = error, self._runtime.get_time()
            for sender, request in list(self._requests):
                shards = request.key.shards
                if request.key == rows.get_key(shards) and key.shards <= shards:
                    self._send_reply(sender, request, error=ascii(str(error))[1:-1])
            self.update_transfers()

        self._runtime.submit("corpus", read_rows, add_rows, handle_error)

    def _add_rows(self, rows: StepRows, new_rows: Rows) -> bool:
        if is_added := rows.add_rows(new_rows):
            self._runtime.call_later(0, self.on_change)
        else:
            self._runtime.call_later(0, partial(self._report_fault, rows))
        return is_added

    def _report_fault(self, rows: StepRows) -> None:
        if self._steps.get(rows.step) is rows:
            del self._steps[rows.step]
            self.on_fault(f"the tokens of step {rows.step} have changed in memory")

    def _find_failure(self, need: Need) -> str | None:
        """Raise the error of a read if the copies of all members contradict the manifest."""
        fetches = self._list_fetches(need[0], self._find_missing(need))
        if not (fetch := next((fetch for fetch in fetches if fetch.error), None)):
            return self._get_placeholder_reason()
        if not self._corpus.has_files:
            return fetch.error
        if need not in self._failed_reads:
            return None
        error = self._failed_reads[need][0]
        names = {self._neighbors.name, *fetch.refusing_names}
        if names >= {*self._list_members()} and not isinstance(error, UnavailableError):
            raise error
        return str(error) if fetch.error == NO_SERVER_ERROR else f"{error}; {fetch.error}"

    def _update_error(self, needs: Iterable[Need], now: float) -> None:
        error = None
        if failed := min((need for need in needs if need in self.failures), default=None):
            error = self.failures[failed]
            if not self._probe:
                logger.warning("taking no shards until the corpus can be read: %s", error)
            self._probe = failed
        elif self._probe and self._find_missing(self._probe):
            error = self.error
        elif self._probe:
            self._probe = None
            self._runtime.call_later(0, self.on_change)
        if not (error or self._corpus.has_files or self._list_servers(now)):
            error = NO_SERVER_ERROR
        if error and not self.error:
            self.failed_at = now
        self.error = error
