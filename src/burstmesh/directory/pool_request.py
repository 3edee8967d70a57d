"""PEER_DIR/pool.json: what `burstmesh pool` has requested. Only that command writes it."""

from pathlib import Path

import msgspec

from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError

POOL_REQUEST_FILE_NAME = "pool.json"


class PoolRequest(msgspec.Struct, frozen=True, kw_only=True):
    is_paused: bool = False
    workers: int | None = None
    replaced_workers: int | None = None
    """`pool.workers` of peer.toml at the resize. A later change of that key has precedence."""


class PoolLimit(msgspec.Struct, frozen=True):
    """What a running peer applies."""

    request: PoolRequest
    max_workers: int
    suspension: str | None
    """Why the pool admits no worker."""


def load_pool_request(peer_directory: Path) -> PoolRequest:
    path = peer_directory / POOL_REQUEST_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=PoolRequest)
    except FileNotFoundError:
        return PoolRequest()
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}; `burstmesh pool` replaces it") from None


def save_pool_request(peer_directory: Path, request: PoolRequest) -> None:
    replace_shared_file(peer_directory / POOL_REQUEST_FILE_NAME, msgspec.json.encode(request))
