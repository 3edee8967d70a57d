"""The requests to other members for one set of rows.

One member sends the rows, and a second only the digest of its own read. Rows count once they have a
digest that two members state. One member suffices if no other answers, unless it is in a conflict.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable, Sequence

from burstmesh.mesh.messages import TokenKey, TokenReply, TokenRequest
from burstmesh.mesh.tokens.rows import Rows, decode_rows
from burstmesh.runtime import Buffer

NO_SERVER_ERROR = 'no reachable member has a copy, and this lab has corpus = "mesh"'
REPLY_TIMEOUT_S = 20.0
"""A server may first have to read a whole step from a remote corpus."""
SOURCE_TIMEOUT_S = 2.0
"""The same for a lab that can read the rows itself."""
CONFIRMATION_TIMEOUT_S = 5.0
"""After the first reply, the others are awaited this long."""
LATE_PERIOD_S = 60.0
"""After a timeout, a server is asked last for this long, and its confirmation is not awaited."""
RETRY_DELAY_S = 2.0

logger = logging.getLogger(__name__)


class ServerStates:
    """What all fetches of a lab know about the members that have the corpus."""

    def __init__(self) -> None:
        self.disputed_names: set[str] = set()
        """Another member has contradicted their digest, and none has confirmed one since."""
        self._late_until: dict[str, float] = {}

    def mark_late(self, name: str, now: float) -> None:
        self._late_until[name] = now + LATE_PERIOD_S

    def is_late(self, name: str, now: float) -> bool:
        return now < self._late_until.get(name, -math.inf)


class TokenFetch:
    _replied_at: float
    _retry_at: float

    def __init__(
        self,
        key: TokenKey,
        send: Callable[[str, TokenRequest], None],
        states: ServerStates,
        source: str | None = None,
    ) -> None:
        """With `source`, no other member is asked."""
        self.key, self.source = key, source
        self.error: str | None = None
        """Why the latest round of requests has failed."""
        self.refusing_names: set[str] = set()
        """The servers that could not read the rows."""
        self._send, self._states = send, states
        self._needs_new_read = False
        self._start_round()

    def handle_reply(self, name: str, reply: TokenReply, payload: Buffer, now: float) -> None:
        if reply.error:
            self._errors[name] = reply.error
            self.refusing_names.add(name)
        else:
            self._digests[name] = reply.digest
            self._replied_at = min(self._replied_at, now)
        if len(payload) and (rows := decode_rows(payload, self.key.shards, reply.digest)):
            self._rows[reply.digest] = rows
        elif len(payload):
            logger.warning("step %d: the tokens from %s are corrupt", self.key.step, name)
            self._errors[name], self._needs_new_read = "its tokens contradict their digest", True
        if reply.error or len(payload) or not self._asked.get(name):
            self._sent_at.pop(name, None)

    def handle_link_close(self, name: str) -> None:
        if self._sent_at.pop(name, None) is not None:
            del self._asked[name]

    def advance(self, servers: Sequence[str], now: float) -> Rows | None:
        """Send the due requests to `servers`, preferring the first. Return the rows that count."""
        if now >= self._retry_at:
            self._start_round()
        self._expire_requests(now)
        counts = Counter(self._digests.values())
        digest = max(counts, key=lambda other: (counts[other], other in self._rows), default=b"")
        rows, count = self._rows.get(digest), counts[digest]
        disputed_names = self._states.disputed_names
        disputed_names.update(self._digests if len(counts) > 1 else ())
        if rows and count > 1:
            disputed_names -= {name for name, other in self._digests.items() if other == digest}
            for name in (name for name in self._digests if name in disputed_names):
                logger.warning("step %d: two members contradict %s's tokens", self.key.step, name)
                self._send(name, TokenRequest(self.key, needs_rows=False, needs_new_read=True))
            return rows

        def list_awaited() -> list[str]:
            names = (name for name in servers if name in self._sent_at)
            return [n for n in names if not (counts and self._states.is_late(n, now))]

        for name in (name for name in servers if name not in self._errors):
            awaited = list_awaited()
            needs_rows = not (rows or any(self._asked[other] for other in awaited))
            needs_digest = count + sum(other not in self._digests for other in awaited) < 2
            if (needs_rows and not self._asked.get(name)) or (
                needs_digest and name not in self._asked
            ):
                self._asked[name], self._sent_at[name] = needs_rows, now
                self._send(name, TokenRequest(self.key, needs_rows, self._needs_new_read))
        names = sorted(disputed_names.intersection(self._digests))
        if rows and not (names or list_awaited()):
            return rows
        if not self._sent_at.keys() & {*servers}:
            self._needs_new_read |= len(counts) > 1
            errors = (
                dict.fromkeys(names, "another member has contradicted its tokens") | self._errors
            )
            self.error = "; ".join(map(": ".join, sorted(errors.items()))) or NO_SERVER_ERROR
            self._retry_at = min(self._retry_at, now + RETRY_DELAY_S)
        return None

    def _start_round(self) -> None:
        self._errors: dict[str, str] = {}
        self._asked: dict[str, bool] = {}
        """With whether the request was for the rows."""
        self._sent_at: dict[str, float] = {}
        """Of the requests without a reply."""
        self._digests: dict[str, bytes] = {}
        self._rows: dict[bytes, Rows] = {}
        self._replied_at = self._retry_at = math.inf

    def _expire_requests(self, now: float) -> None:
        timeout_s = SOURCE_TIMEOUT_S if self.source else REPLY_TIMEOUT_S
        for name, sent_at in list(self._sent_at.items()):
            is_expired = now > sent_at + timeout_s
            if is_expired or now > max(sent_at, self._replied_at) + CONFIRMATION_TIMEOUT_S:
                self._states.mark_late(name, now)
            if is_expired:
                self._errors[name] = f"no reply for {timeout_s:g} s"
                del self._sent_at[name]
