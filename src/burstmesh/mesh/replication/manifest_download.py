"""Fetches the manifests of added streams from members, so that only one lab hashes a source.

It starts as soon as any lab approves the stream. Two labs' manifests of equal tokens can name
other files, so all pieces of one download come from one member.
"""

import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from burstmesh.config.amendments import list_added_streams
from burstmesh.config.run import Amendments
from burstmesh.data.added_manifests import AddedManifests, InvalidManifestError
from burstmesh.mesh.messages import FetchReply, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.fetcher import Fetcher
from burstmesh.runtime import Buffer, Runtime

LISTING_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


@dataclass
class _Download:
    server: str
    digest: str
    piece_index: int = 0

    @property
    def key(self) -> ItemKey:
        return ItemKey("manifest", 0, bytes.fromhex(self.digest), self.piece_index)


class ManifestDownloader:
    def __init__(
        self,
        runtime: Runtime,
        neighbors: Neighbors,
        manifests: AddedManifests | None,
        list_amendments: Callable[[], Iterable[Amendments]],
    ) -> None:
        self.fetcher = Fetcher(runtime, neighbors)
        self.present_digests: tuple[str, ...] = ()
        self._runtime = runtime
        self._neighbors = neighbors
        self._manifests = manifests
        self._list_amendments = list_amendments
        self._download: _Download | None = None
        self._rejected: set[tuple[str, str]] = set()
        """The servers and digests of the downloads that gave no valid file."""
        self._is_busy = False
        self._listed_at = -math.inf
        self._logged_error = ""

    def list_servers(self, digest: str) -> list[str]:
        """Return the members that can supply a manifest. Any thread may call this."""
        return [
            name
            for name, heartbeat in self._neighbors.reachable.copy().items()
            if digest in heartbeat.fetch.manifest_digests and (name, digest) not in self._rejected
        ]

    def handle_tick(self) -> None:
        self.fetcher.expire_requests()
        download, now = self._download, self._runtime.get_time()
        if self._is_busy or self._manifests is None:
            return
        if download and download.server in self.list_servers(download.digest):
            self.fetcher.request_items([download.key], [download.server])
        elif now - self._listed_at > LISTING_INTERVAL_S:
            streams = (s for lists in self._list_amendments() for s in list_added_streams(lists))
            if digests := list(dict.fromkeys(s.digest for s in streams if s.digest)):
                self._download, self._is_busy, self._listed_at = None, True, now
                select = partial(self._manifests.select_present, digests)
                self._runtime.submit("manifest", select, partial(self._start_download, digests))

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        download, manifests = self._download, self._manifests
        self.fetcher.handle_reply(server, reply.key, reply.is_found)
        if self._is_busy or not (manifests and download):
            return
        if reply.is_found and (server, reply.key) == (download.server, download.key):
            self._is_busy = True
            piece = bytes(payload)
            self._runtime.submit(
                "manifest",
                partial(manifests.write_piece, download.digest, download.piece_index, piece),
                partial(self._finish_write, download),
                partial(self._reject_download, download),
            )

    def _start_download(self, digests: list[str], present_digests: tuple[str, ...]) -> None:
        self._is_busy, self.present_digests = False, present_digests
        missing = (digest for digest in digests if digest not in present_digests)
        downloads = (_Download(name, d) for d in missing for name in self.list_servers(d))
        self._download = next(downloads, None)

    def _finish_write(self, download: _Download, is_complete: bool) -> None:
        self._is_busy = False
        download.piece_index += 1
        if is_complete:
            logger.info("fetched manifest %.32s from %s", download.digest, download.server)
            self._download = None
        self.handle_tick()

    def _reject_download(self, download: _Download, error: Exception) -> None:
        """After a failed write, the next listing starts the download again."""
        if str(error) != self._logged_error:
            logger.warning("cannot use the manifest from %s: %s", download.server, error)
        self._logged_error = str(error)
        if isinstance(error, InvalidManifestError):
            self._rejected.add((download.server, download.digest))
        self._is_busy, self._download = False, None
