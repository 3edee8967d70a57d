"""The file in a peer's directory that lists the worker credentials that it has revoked."""

import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec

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
_GENERATION_BITS = 40

_WriteFile: TypeAlias = Callable[[Path, bytes], None]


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


class _AncestorFile(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    fork_ids: tuple[str, ...]


def load_revocations(directory: Path, fork_id: str | None = None) -> Revocations:
    content = _read_file(directory / REVOCATIONS_FILE_NAME)
    fork_ids = None
    if fork_id is not None:
        # A fork of an earlier release lists no ancestors, but descends from the original run too.
        fork_ids = tuple(dict.fromkeys(("", *_load_ancestor_ids(directory), fork_id)))
    return Revocations(content.generation, frozenset(content.expiries), fork_ids)


def _load_ancestor_ids(directory: Path) -> tuple[str, ...]:
    """Only a fork that commit 4aa466f6 has written lists any."""
    ancestors = load_optional_toml(directory / ANCESTORS_FILE_NAME, _AncestorFile)
    return ancestors.fork_ids if ancestors else ()


def revoke_credential(
    directory: Path, credential: Credential, write_file: _WriteFile = replace_shared_file
) -> None:
    with _edit_file(directory / REVOCATIONS_FILE_NAME, write_file) as content:
        now, certificate = datetime.now(UTC), credential.certificate
        if len(content.expiries) >= MAX_REVOKED_COUNT:  # Only then, since the clock may be ahead.
            content.expiries = {key: time for key, time in content.expiries.items() if time >= now}
        expiry = get_certificate_expiry(certificate)
        if lifetime := get_renewal_lifetime(certificate):
            # The peer renews the credential until it has read this file.
            expiry = now + lifetime + timedelta(days=1)
        content.expiries[get_credential_digest(certificate)] = expiry
        if len(content.expiries) > MAX_REVOKED_COUNT:
            raise InputError(f"{MAX_REVOKED_COUNT} credentials are revoked; use --revoke-all")


def revoke_all_credentials(directory: Path, write_file: _WriteFile = replace_shared_file) -> None:
    with _edit_file(directory / REVOCATIONS_FILE_NAME, write_file) as content:
        # A file from a backup lacks later generations, which a counter would repeat.
        content.generation = 1 + secrets.randbits(_GENERATION_BITS)
        content.expiries = {}


def _read_file(path: Path) -> _RevocationFile:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=_RevocationFile)
    except FileNotFoundError:
        return _RevocationFile()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (msgspec.DecodeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from None


@contextmanager
def _edit_file(path: Path, write_file: _WriteFile) -> Iterator[_RevocationFile]:
    """Yield the content and then save it. The caller holds the lock of the peer's directory."""
    yield (content := _read_file(path))
    write_file(path, msgspec.json.format(msgspec.json.encode(content)) + b"\n")
