"""The token streams that amendments add. Each has its own manifest, named by its digest."""

import contextlib
import threading
from collections.abc import Callable, Mapping
from pathlib import Path

from blake3 import blake3

from burstmesh.config.amendments import AddedStream, get_stream_locations
from burstmesh.config.locations import remove_url_credentials
from burstmesh.config.run import RunConfig
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.data.files import REQUEST_CONCURRENCY, File, NoMatchError, report_errors
from burstmesh.data.formats import list_token_files
from burstmesh.data.manifest import Manifest, Split, build_manifest, describe_files
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.stream import TokenStream
from burstmesh.durable_files import add_read_permissions
from burstmesh.errors import InputError, UnavailableError


class AddedStreams:
    """Opens each stream when it is first needed. Threads may share it."""

    def __init__(self, run: RunConfig, manifest_directory: Path) -> None:
        locations = get_stream_locations(run.amendments)
        self.get_locations: Callable[[], Mapping[str, tuple[str, ...]]] = lambda: locations
        """Returns this lab's files by name. A stream that it lacks is read at its own `files`."""
        self.list_servers: Callable[[str], list[str]] = lambda digest: []
        """Returns the members from which a missing manifest is on its way."""
        self.on_open: Callable[[AddedStream, TokenStream], None] = lambda added, stream: None
        """Called once for each stream, before its first use."""
        self.manifests = AddedManifests(manifest_directory)
        self._run = run
        self._directory = manifest_directory
        self._streams: dict[AddedStream, TokenStream] = {}
        self._scanned_digests: dict[bytes, str] = {}
        """By the hash of the files' entries, locations and revisions, so a retry scans nothing."""
        self._lock = threading.RLock()

    def open_stream(self, stream: AddedStream) -> TokenStream:
        """Raise UnavailableError on any failure: a lab that lacks the files still votes."""
        with self._lock:
            if stream not in self._streams:
                digest = stream.digest or ""
                if self.list_servers(digest) and not self.manifests.select_present([digest]):
                    raise UnavailableError(
                        f"fetching the manifest of {stream.name!r} from a member"
                    )
                try:
                    self._streams[stream] = self._load_stream(stream)
                except InputError as error:
                    raise UnavailableError(
                        f"{error}; set data.sources.{stream.name} in peer.toml to this lab's copy"
                    ) from None
                self.on_open(stream, self._streams[stream])
            return self._streams[stream]

    def close_deleted_streams(self) -> None:
        """Let `open_stream` fetch or build again each manifest that has been deleted."""
        with self._lock:
            for stream in list(self._streams):
                if stream.digest and not self.manifests.select_present([stream.digest]):
                    del self._streams[stream]

    def locate_stream(self, stream: AddedStream) -> AddedStream:
        """Return `stream` with this lab's files."""
        return stream._replace(files=self.get_locations().get(stream.name, stream.files))

    def has_files(self, local: AddedStream) -> bool:
        try:
            return bool(list_token_files(local.files))
        except NoMatchError:
            return False

    def describe_ignored_files(self, table: AddedStream, committed: AddedStream) -> str | None:
        """Describe a `table` of run.toml that a peer ignores in favor of the `committed` files.

        As in the peer, `table` is hashed only if this lab has files at both locations.
        """
        with contextlib.suppress(InputError):
            if (
                tuple(map(remove_url_credentials, table.files)) != committed.files
                and table.files != committed.files
                and self.has_files(committed)
                and self.scan_stream(table).digest != committed.digest
            ):
                return (
                    f"{_get_split(table).key} in the run config hold other tokens than the "
                    f"committed ones ({', '.join(map(remove_url_credentials, committed.files))}), "
                    "which are in effect, or store their ids with another width. New files need a "
                    "new name, in a new amendment"
                )
        return None

    def scan_stream(self, stream: AddedStream) -> AddedStream:
        """Return `stream` with the digest of its files, and write their manifest if it is new."""
        key, has_revisions = self._get_scan_key(stream)
        with self._lock:
            if digest := self._read_scanned_digest(stream, key, has_revisions):
                self._scanned_digests[key] = digest
            if not (digest and self.manifests.select_present([digest])):
                path = self._directory / f"partial-manifest-{key[:8].hex()}.bin"
                build_manifest(self._run, path, [_get_split(stream)])
                digest = Manifest(path).digest.hex()
                add_read_permissions(path)  # `amend` may run as another user than the peer.
                with report_errors(str(path)):
                    path.replace(self.manifests.get_path(digest))
                    self._get_digest_path(key).write_text(digest)
                self._scanned_digests[key] = digest
            return stream._replace(digest=self._scanned_digests[key])

    def _get_scan_key(self, local: AddedStream) -> tuple[bytes, bool]:
        """Also return whether every file has a revision."""
        matches, entries = describe_files(self._run, [_get_split(local)])
        versions = map_in_threads(File.fetch_version_key, matches, REQUEST_CONCURRENCY)
        files = [(f.location, f.size, key) for f, key in zip(matches, versions, strict=True)]
        key = blake3(ascii((entries, files)).encode()).digest()
        return key, all(revision for *_, revision in files)

    def _get_digest_path(self, key: bytes) -> Path:
        return self._directory / f"scan-{key[:16].hex()}.digest"

    def _read_scanned_digest(
        self, local: AddedStream, key: bytes, has_revisions: bool
    ) -> str | None:
        if key not in self._scanned_digests and has_revisions:
            with contextlib.suppress(OSError, ValueError, InputError):
                digest = self._get_digest_path(key).read_text()
                self._open_manifest(local._replace(digest=digest), digest)
                return digest
        return self._scanned_digests.get(key)

    def _load_stream(self, stream: AddedStream) -> TokenStream:
        local = self.locate_stream(stream)
        if local.digest and self.manifests.select_present([local.digest]):
            try:
                return self._open_manifest(local, local.digest)
            except UnavailableError:
                raise
            except InputError:
                pass  # The manifest is corrupt, or describes another lab's encoding of the tokens.
        return self._open_manifest(self.scan_stream(local), local.digest)

    def _open_manifest(self, local: AddedStream, expected_digest: str | None) -> TokenStream:
        manifest = Manifest(self.manifests.get_path(local.digest or ""))
        if manifest.digest.hex() != (expected_digest or local.digest):
            raise InputError(
                f"{_get_split(local).key} ({', '.join(local.files)}) hold other tokens than "
                "those that were approved"
            )
        return TokenStream(self._run, manifest, _get_split(local), is_added=True)


def _get_split(stream: AddedStream) -> Split:
    key = f"the files of {'held-out set' if stream.is_held_out else 'source'} {stream.name!r}"
    return Split(stream.name, key, stream.files, stream.is_held_out)
