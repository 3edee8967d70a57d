"""The file in a peer's directory that lists the worker credentials that it has revoked."""

import secrets
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec

from burstmesh.config.file_reads import retry_read
from burstmesh.config.toml import load_optional_toml
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.net.credential import Credential, Revocations
from burstmesh.net.identity import (
    get_certificate_expiry,
    get_credential_digest,
    get_renewal_lifetime,
)

REVOCATIONS_FILE_NAME = "revocations.json"
ANCESTORS_FILE_NAME = "ancestors.toml"
MAX_REVOKED_COUNT = 10_000
"""Their digests fit in one frame."""
EMPTY_COPY = b"{}"
"""Among `copies`, it lets a corrupt file count as one without entries."""
_RANDOM_BITS = 20
_MIN_TIMED_GENERATION = 1 << 41
"""A generation is a Unix time in ns with random low bits.

The first one of a mesh is smaller, like all that earlier releases drew.
"""
_REPLACED_GENERATION_EXPIRY = datetime(9999, 1, 1, tzinfo=UTC)
"""Marks an entry of `expiries` that is no digest, but a generation. Earlier releases ignore it."""

_WriteFile: TypeAlias = Callable[[Path, bytes], None]


class CorruptRevocationsError(InputError):
    """The file is empty or corrupt, and no copy replaces it."""


class _RevocationFile(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    version: Literal[1] = 1
    generation: int = 0
    expiries: Annotated[
        dict[
            Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")],
            Annotated[datetime, msgspec.Meta(tz=True)],
        ],
        msgspec.Meta(max_length=MAX_REVOKED_COUNT),
    ] = {}
    """For the digest of each revoked credential, when its entry is no longer needed."""

    def list_replaced_generations(self) -> set[int]:
        items = self.expiries.items()
        return {0, *(int(key, 16) for key, time in items if time == _REPLACED_GENERATION_EXPIRY)}

    def replace_generation(self, generation: int, *other_generations: int) -> None:
        """Also mark `other_generations` as replaced."""
        for replaced in {self.generation, *other_generations} - {0, generation}:
            self.expiries[f"{replaced:032x}"] = _REPLACED_GENERATION_EXPIRY
        self.generation = generation

    def drop_digests(self) -> None:
        items = self.expiries.items()
        self.expiries = {key: time for key, time in items if time == _REPLACED_GENERATION_EXPIRY}

    def drop_expired_digests(self) -> None:
        """Call this only if the list is full, since the clock may be ahead."""
        now = datetime.now(UTC)
        self.expiries = {key: time for key, time in self.expiries.items() if time >= now}


class _AncestorFile(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    fork_ids: tuple[str, ...]


def load_revocations(
    directory: Path, fork_id: str | None = None, copies: Iterable[bytes] = ()
) -> Revocations:
    return build_revocations(directory, merge_revocations(directory, copies), fork_id)


def merge_revocations(directory: Path, copies: Iterable[bytes]) -> bytes:
    """Return the file's content with that of `copies`, which may be empty, older or newer."""
    return _encode_file(_read_merged_file(directory, copies))


def build_revocations(directory: Path, encoded: bytes, fork_id: str | None) -> Revocations:
    content = msgspec.json.decode(encoded, type=_RevocationFile)
    digests = {key for key, time in content.expiries.items() if time != _REPLACED_GENERATION_EXPIRY}
    fork_ids = None
    if fork_id is not None:
        # A fork of an earlier release lists no ancestors, but descends from the original run too.
        fork_ids = tuple(dict.fromkeys(("", *_load_ancestor_ids(directory), fork_id)))
    return Revocations(content.generation, frozenset(digests), fork_ids)


def _load_ancestor_ids(directory: Path) -> tuple[str, ...]:
    """Only a fork that commit 4aa466f6 has written lists any."""
    ancestors = load_optional_toml(directory / ANCESTORS_FILE_NAME, _AncestorFile)
    return ancestors.fork_ids if ancestors else ()


def revoke_credential(
    directory: Path,
    credential: Credential,
    write_file: _WriteFile = replace_shared_file,
    copies: Iterable[bytes] = (),
) -> None:
    with _edit_file(directory, write_file, copies) as content:
        now, certificate = datetime.now(UTC), credential.certificate
        if len(content.expiries) >= MAX_REVOKED_COUNT:
            content.drop_expired_digests()
        expiry = get_certificate_expiry(certificate)
        if lifetime := get_renewal_lifetime(certificate):
            # The peer renews the credential until it has read this file.
            expiry = now + lifetime + timedelta(days=1)
        content.expiries[get_credential_digest(certificate)] = expiry
        if len(content.expiries) > MAX_REVOKED_COUNT:
            raise InputError(f"{MAX_REVOKED_COUNT} credentials are revoked; use --revoke-all")


def revoke_all_credentials(
    directory: Path, write_file: _WriteFile = replace_shared_file, copies: Iterable[bytes] = ()
) -> None:
    with _edit_file(directory, write_file, [*copies, EMPTY_COPY]) as content:
        # A file from a backup lacks later generations, which a counter would repeat.
        time_ns = max(int(1e9 * datetime.now(UTC).timestamp()), content.generation)
        content.drop_digests()
        content.replace_generation(time_ns + 1 + secrets.randbits(_RANDOM_BITS))


def draw_first_generation(directory: Path) -> None:
    """Every `revoke_all_credentials` supersedes it, whatever the clock of that machine shows."""
    with _edit_file(directory, replace_shared_file, ()) as content:
        content.replace_generation(1 + secrets.randbelow(_MIN_TIMED_GENERATION - 1))


def _read_merged_file(directory: Path, copies: Iterable[bytes]) -> _RevocationFile:
    intact_copies = []
    for copy in copies:
        with suppress(msgspec.DecodeError, ValueError):
            intact_copies.append(msgspec.json.decode(copy, type=_RevocationFile))
    try:
        content = _read_file(directory / REVOCATIONS_FILE_NAME)
    except CorruptRevocationsError:
        if not intact_copies:
            raise
        content = _RevocationFile()
    for intact_copy in intact_copies:
        _merge_copy(content, intact_copy)
    return content


def _merge_copy(content: _RevocationFile, copy: _RevocationFile) -> None:
    """Change `content` so that it admits no credential that either has revoked later."""
    replaced = content.list_replaced_generations() | copy.list_replaced_generations()
    generations = {content.generation, copy.generation}
    candidates = generations - replaced
    new_generation = max(generations | replaced) + 1
    if len(candidates) == 1 or generations == {0}:
        generation = max(candidates, default=0)
    elif candidates and content.generation > max(copy.generation, _MIN_TIMED_GENERATION):
        generation = content.generation  # `--revoke-all` has followed a restore.
    else:  # Their order is unknown, so neither stays valid.
        generation = new_generation
    # The digests of a replaced generation are needed only if they were added after a restore.
    if len(content.expiries) + len(copy.expiries) > MAX_REVOKED_COUNT // 2:
        for item in (content, copy):
            if item.generation != generation:
                item.drop_digests()
    for key, time in copy.expiries.items():
        content.expiries[key] = max(time, content.expiries.get(key, time))
    content.replace_generation(generation, copy.generation)
    if len(content.expiries) > MAX_REVOKED_COUNT:
        content.drop_expired_digests()
    if len(content.expiries) > MAX_REVOKED_COUNT:
        content.drop_digests()
        content.replace_generation(new_generation + 1)


def _encode_file(content: _RevocationFile) -> bytes:
    return msgspec.json.format(msgspec.json.encode(content, order="deterministic")) + b"\n"


def _read_file(path: Path) -> _RevocationFile:
    try:
        text = retry_read(lambda: path.read_text("utf-8-sig"))
        return msgspec.json.decode(text, type=_RevocationFile)
    except FileNotFoundError:
        return _RevocationFile()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptRevocationsError(
            f"{path} is empty or corrupt ({error}), so no pilot is admitted; unless another member "
            f"has its copy, restore it, or run `burstmesh credential {path.parent} --revoke-all` "
            "and issue new credentials"
        ) from None


@contextmanager
def _edit_file(
    directory: Path, write_file: _WriteFile, copies: Iterable[bytes]
) -> Iterator[_RevocationFile]:
    """Yield the content and then save it. The caller holds the lock of the peer's directory."""
    yield (content := _read_merged_file(directory, copies))
    write_file(directory / REVOCATIONS_FILE_NAME, _encode_file(content))
