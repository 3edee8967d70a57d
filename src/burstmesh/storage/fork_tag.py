"""The tag that binds log entries, votes and snapshots to the fork in a directory's identity.

Forks share their parent's fingerprint and records, so no hash tells their later steps apart.
"""

import msgspec

from burstmesh.errors import InputError
from burstmesh.storage.files import Directory, WriteError
from burstmesh.storage.frames import Frame, read_frame
from burstmesh.training.record import hash_bytes

TAGGED_FORMAT_VERSION = 5
"""The files of earlier formats have no tag."""
IDENTITY_NAME = "identity"
IDENTITY_NAMES = (IDENTITY_NAME, "identity-copy")
"""No other file, and no other member, can replace all that a corrupt identity has held."""


class IdentityFile(msgspec.Struct, omit_defaults=True):
    format_version: int
    identity: msgspec.Raw
    reference_id: str = ""
    """Random for each reference run, which has no fork id."""
    has_untagged_files: bool = False
    """The directory was created with a format before TAGGED_FORMAT_VERSION."""

    @property
    def requires_tags(self) -> bool:
        return self.format_version >= TAGGED_FORMAT_VERSION and not self.has_untagged_files


class _ForkIdentity(msgspec.Struct):
    fork_id: str = ""
    founders_id: str = ""


class ForkTag:
    """Without an intact identity, it accepts every file."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._tag: str | None = None
        self._load_identity()

    def get_written_tag(self) -> str | None:
        """Raise WriteError while the identity is unreadable, since its format may need a tag."""
        if self._tag is None and IDENTITY_NAME in self._directory.list_files():
            self._load_identity()
            if self._tag is None:
                raise WriteError(f"cannot read the fork id from {self._directory}/{IDENTITY_NAME}")
        return self._tag

    def is_foreign(self, tag: str | None) -> bool:
        if self._tag is None or self._is_required:
            return self._tag not in (None, tag)
        # An identity that was lost and written again may have another suffix than its files.
        return tag is not None and tag.partition("/")[0] != self._tag.partition("/")[0]

    def check_tag(self, name: str, tag: str | None) -> None:
        """Raise InputError if `tag`, which the file `name` holds, is foreign."""
        if self.is_foreign(tag):
            raise InputError(
                f"{self._directory}/{name} belongs to another fork or run than {IDENTITY_NAME} "
                "beside it; put this run's own file back, or restore the whole directory"
            )

    def check_tag_hash(self, name: str, tag_hash: int) -> None:
        """Like `check_tag`, for the result of `hash_tag`."""
        candidates = (None, self._tag, (self._tag or "").partition("/")[0])
        tags = {hash_tag(tag): tag for tag in candidates}
        self.check_tag(name, tags.get(tag_hash, f"{tag_hash:x}"))

    def _load_identity(self) -> None:
        stored = read_identity_file(self._directory)
        self._is_required = bool(stored and stored.requires_tags)
        if stored:
            identity = msgspec.json.decode(stored.identity, type=_ForkIdentity)
            suffix = stored.reference_id or identity.founders_id
            self._tag = f"{identity.fork_id}/{suffix}" if suffix else identity.fork_id


def hash_tag(tag: str | None) -> int:
    """Return a 32-bit number, which is 0 only for None."""
    return 0 if tag is None else int.from_bytes(hash_bytes(tag.encode())[:4]) or 1


def read_identity_file(directory: Directory) -> IdentityFile | None:
    frames = (read_frame(directory, name) for name in IDENTITY_NAMES)
    frame: Frame | None = next(filter(None, frames), None)
    return msgspec.json.decode(frame.payload, type=IdentityFile) if frame else None
