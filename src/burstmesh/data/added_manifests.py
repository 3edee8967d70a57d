"""The manifests of the streams that amendments add, as files that members pass to each other."""

import os
from collections.abc import Iterable
from pathlib import Path

from burstmesh.data.files import report_errors
from burstmesh.data.manifest import Manifest
from burstmesh.errors import InputError

MANIFEST_PATTERN = "manifest-*.bin"
PIECE_BYTES = 1 << 20


class InvalidManifestError(InputError):
    """The pieces do not form the expected manifest, as opposed to a failure of the local disk."""


class AddedManifests:
    """Each is named by its digest. All are checked when opened, so none needs an fsync."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def get_path(self, digest: str) -> Path:
        return self._directory / MANIFEST_PATTERN.replace("*", digest[:32])

    def select_present(self, digests: Iterable[str]) -> tuple[str, ...]:
        """Omit a manifest whose `stat` fails. It is listed or downloaded again."""
        return tuple(digest for digest in digests if os.path.exists(self.get_path(digest)))

    def read_piece(self, digest: str, index: int) -> bytes | None:
        """The last piece is shorter than PIECE_BYTES, and may be empty."""
        try:
            with self.get_path(digest).open("rb") as stream:
                stream.seek(index * PIECE_BYTES)
                return stream.read(PIECE_BYTES)
        except OSError:
            return None

    def write_piece(self, digest: str, index: int, piece: bytes) -> bool:
        """Add the pieces of one member's file in order. Return whether the manifest is complete."""
        path = self._directory / "partial-manifest-download.bin"
        with report_errors(str(path)):
            with path.open("ab" if index else "wb") as stream:
                stream.write(piece)
            if len(piece) == PIECE_BYTES:
                return False
            try:
                found_digest = Manifest(path).digest.hex()
            except InputError as error:
                raise InvalidManifestError(str(error)) from None
            if found_digest != digest:
                raise InvalidManifestError(f"{path} is not the manifest with digest {digest}")
            path.replace(self.get_path(digest))
        return True
