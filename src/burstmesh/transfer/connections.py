"""A worker's outbound links, opened on demand and shared by all users of an address."""

from collections.abc import Callable

from burstmesh.runtime import Link, Runtime

_REDIAL_DELAY_S = 0.25
_MAX_UNUSED_GENERATIONS = 4


class Connections:
    def __init__(self, runtime: Runtime, peer_link: Link, dial: Callable[[str], Link]) -> None:
        self._runtime = runtime
        self._peer_link = peer_link
        self._dial = dial
        self._links: dict[str, Link] = {}
        self._addresses: dict[Link, str] = {}
        self._redial_times: dict[str, float] = {}
        self._used_generations: dict[str, int] = {}
        self._generation = 0
        self._remote_bytes = {peer_link: 0}
        """What each open link to another host, inbound ones included, has carried."""
        self._closed_bytes = 0

    def get_link(self, address: str | None) -> Link | None:
        """Return a link that is open or opening, or None shortly after one has closed."""
        if address is None:
            return self._peer_link
        self._used_generations[address] = self._generation
        if address not in self._links:
            if self._runtime.get_time() < self._redial_times.get(address, 0.0):
                return None
            link = self._links[address] = self._dial(address)
            self._addresses[link] = address
        return self._links[address]

    def start_generation(self) -> None:
        self._generation += 1
        self._redial_times.clear()
        for address, generation in list(self._used_generations.items()):
            if self._generation - generation > _MAX_UNUSED_GENERATIONS:
                del self._used_generations[address]
                if link := self._links.pop(address, None):
                    del self._addresses[link]
                    link.close()

    def measure_remote_bytes(self) -> int:
        """Return the bytes that all links to other hosts have delivered, in both directions."""
        for link in self._remote_bytes:
            statistics = link.get_statistics()
            self._remote_bytes[link] = statistics.acknowledged_bytes + statistics.received_bytes
        return self._closed_bytes + sum(self._remote_bytes.values())

    def handle_open(self, link: Link) -> None:
        if not link.get_statistics().is_same_host:
            self._remote_bytes[link] = 0

    def handle_close(self, link: Link) -> None:
        self._closed_bytes += self._remote_bytes.pop(link, 0)
        if (address := self._addresses.pop(link, None)) is not None:
            del self._links[address]
            self._redial_times[address] = self._runtime.get_time() + _REDIAL_DELAY_S
