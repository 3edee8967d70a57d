"""Requests for stored data, spread over several servers.

An item that a slow server holds up is also requested from a faster one, and the first reply wins.
If the client's own link is the bottleneck, both replies cross it. So each repeat that proves
spurious makes the next ones wait longer.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from burstmesh.mesh.messages import Fetch, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.runtime import Runtime

REQUESTS_PER_SERVER = 8
REPLY_TIMEOUT_S = 10.0
"""A server's requests are cancelled when it has sent nothing for them for this long."""
RETRY_DELAY_S = 0.5
"""How long a server that lacked an item is not asked for another of that kind."""
MIN_REPEAT_AGE_RATIO, MAX_REPEAT_AGE_RATIO = 2.0, 256.0
"""A request is repeated on a server whose latest reply took less than its age over the ratio."""
REPEAT_AGE_RATIO_DECAY = 0.99
"""For each reply. A spurious repeat doubles the ratio, so about one in 70 replies can be one."""
SPURIOUS_AGE_FACTOR = 4.0
"""A repeat was spurious if the first server replies within this multiple of the request's age."""


class Fetcher:
    def __init__(self, runtime: Runtime, neighbors: Neighbors) -> None:
        self.progress_at = runtime.get_time()
        """When a requested item last arrived."""
        self._runtime = runtime
        self._neighbors = neighbors
        self._requests: defaultdict[str, dict[ItemKey, float]] = defaultdict(dict)
        """For each server, when each of its unanswered requests was sent."""
        self._reply_times_s: dict[tuple[str, str], float] = {}
        self._repeat_age_ratio = MIN_REPEAT_AGE_RATIO
        self._repeat_ages_s: defaultdict[str, dict[ItemKey, float]] = defaultdict(dict)
        """For each server, the ages at which its unanswered requests were repeated on another."""
        self._active_at: dict[str, float] = {}
        self._retry_at: dict[tuple[str, str], float] = {}
        self._expired_steps: dict[str, set[int]] = {}
        """For each server, the steps of the requests that last expired, until it sends an item."""

    def has_expired_request(self, server: str, step: int) -> bool:
        return step in self._expired_steps.get(server, ())

    def request_items(self, keys: Iterable[ItemKey], servers: Sequence[str]) -> None:
        """Request as many of `keys` as REQUESTS_PER_SERVER allows. Call again after each reply."""
        now = self._runtime.get_time()
        requested_at: dict[ItemKey, float] = {}
        for requests in self._requests.values():
            for key, sent_at in requests.items():
                requested_at[key] = max(sent_at, requested_at.get(key, sent_at))
        pending_keys = []
        for key in keys:
            if key in requested_at:
                pending_keys.append(key)
            elif self._request_item(key, servers):
                requested_at[key] = now
            else:
                return
        for key in pending_keys:
            limit_s = (now - requested_at[key]) / self._repeat_age_ratio
            faster = [
                n for n in servers if self._reply_times_s.get((n, key.kind), math.inf) < limit_s
            ]
            self._request_item(key, [name for name in faster if key not in self._requests[name]])

    def handle_reply(self, server: str, key: ItemKey, is_found: bool) -> None:
        now = self._active_at[server] = self._runtime.get_time()
        sent_at = self._requests[server].pop(key, None)
        repeat_age_s = self._repeat_ages_s[server].pop(key, 0.0)
        if not is_found:
            self._delay_retry(server, key)
            return
        self.progress_at = now
        self._expired_steps.pop(server, None)
        if sent_at is not None:
            reply_time_s = self._reply_times_s[server, key.kind] = now - sent_at
            is_spurious = reply_time_s < SPURIOUS_AGE_FACTOR * repeat_age_s
            ratio = self._repeat_age_ratio * (2 if is_spurious else REPEAT_AGE_RATIO_DECAY)
            self._repeat_age_ratio = min(max(ratio, MIN_REPEAT_AGE_RATIO), MAX_REPEAT_AGE_RATIO)

    def cancel_requests(self, server: str) -> None:
        self._requests.pop(server, None)
        self._repeat_ages_s.pop(server, None)

    def expire_requests(self) -> None:
        """A reply on a link does not expire, since the link closes if its bytes stop moving."""
        now, neighbors = self._runtime.get_time(), self._neighbors
        for server, requests in self._requests.items():
            heartbeat = neighbors.reachable.get(server)
            if heartbeat and neighbors.name in heartbeat.fetch.recipients:
                self._active_at[server] = now
            is_lost = server != neighbors.name and heartbeat is None
            if requests and (is_lost or now - self._active_at[server] > REPLY_TIMEOUT_S):
                for key in requests:
                    self._delay_retry(server, key)
                if not is_lost:
                    self._expired_steps[server] = {key.step for key in requests}
                requests.clear()
                self._repeat_ages_s.pop(server, None)

    def _request_item(self, key: ItemKey, servers: Sequence[str]) -> bool:
        """Ask the least busy of `servers`. Return False if none can take another request."""
        now = self._runtime.get_time()
        retry_times = {name: self._retry_at.get((name, key.kind), -math.inf) for name in servers}
        # The server that failed longest ago comes first, so hung ones cannot take turns.
        usable = sorted((n for n in servers if retry_times[n] <= now), key=retry_times.__getitem__)
        server = min(usable, key=lambda name: len(self._requests[name]), default=None)
        if server is None or len(self._requests[server]) >= REQUESTS_PER_SERVER:
            return False
        if not self._requests[server]:
            self._active_at[server] = now
        for name, requests in self._requests.items():
            if key in requests:
                self._repeat_ages_s[name][key] = now - requests[key]
        self._requests[server][key] = now
        self._neighbors.send(server, Fetch(key))
        return True

    def _delay_retry(self, server: str, key: ItemKey) -> None:
        self._retry_at[server, key.kind] = self._runtime.get_time() + RETRY_DELAY_S
        self._reply_times_s.pop((server, key.kind), None)
