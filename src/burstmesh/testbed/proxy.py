"""TCP proxies between peers, in which each direction of each link can be cut."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import partial

DirectedLink = tuple[int, int]


class ProxyNetwork:
    """A cut holds back data and end of file, as lost packets do: neither end sees an error."""

    def __init__(self) -> None:
        self.blocked_counts: Counter[DirectedLink] = Counter()
        """How often a cut has held something back."""
        self._cut_counts: Counter[DirectedLink] = Counter()
        self._healed = asyncio.Event()
        self._servers: list[asyncio.Server] = []

    async def open_proxies(self, source: int, ports: Sequence[int]) -> dict[int, int]:
        """Return the port that peer `source` must dial in place of each other peer's port."""
        proxy_ports = {}
        for destination, port in enumerate(ports):
            if destination != source:
                handler = partial(self._serve_connection, (source, destination), port)
                self._servers.append(await asyncio.start_server(handler, "127.0.0.1", 0))
                proxy_ports[port] = self._servers[-1].sockets[0].getsockname()[1]
        return proxy_ports

    def close(self) -> None:
        for server in self._servers:
            server.close()

    @contextlib.contextmanager
    def cut_links(self, links: Iterable[DirectedLink]) -> Iterator[None]:
        cut = Counter(links)
        self._cut_counts += cut
        try:
            yield
        finally:
            self._cut_counts -= cut
            self._healed.set()
            self._healed = asyncio.Event()

    async def _wait_until_open(self, link: DirectedLink) -> None:
        while self._cut_counts[link]:
            self.blocked_counts[link] += 1
            await self._healed.wait()

    async def _serve_connection(
        self,
        link: DirectedLink,
        port: int,
        client_reader: asyncio.StreamReader,
        client_writer: asyncio.StreamWriter,
    ) -> None:
        with (
            contextlib.closing(client_writer),
            contextlib.suppress(OSError, asyncio.CancelledError),
        ):
            await self._wait_until_open(link)
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self._forward_data(link, client_reader, server_writer),
                self._forward_data((link[1], link[0]), server_reader, client_writer),
            )

    async def _forward_data(
        self, link: DirectedLink, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 18):
                    await self._wait_until_open(link)
                    if writer.is_closing():
                        return
                    writer.write(data)
                    await writer.drain()
            await self._wait_until_open(link)
