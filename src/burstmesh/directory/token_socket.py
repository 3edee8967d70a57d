"""Gives commands the tokens of a lab without a copy of the corpus, through its running peer."""

import asyncio
import contextlib
from pathlib import Path
from typing import Protocol

import msgspec
import numpy as np

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendments
from burstmesh.data.shard_rows import Tokens
from burstmesh.directory.sockets import PeerNotRunningError, connect_socket, serve_socket
from burstmesh.errors import InputError
from burstmesh.mesh.messages import ShardRange
from burstmesh.mesh.tokens.supply import TokenSupply

SOCKET_NAME = "tokens.sock"
TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.02


class ShardReader(Protocol):
    def read_shards(self, step: int, shards: range, amendments: Amendments, /) -> Tokens: ...


def serve_tokens(
    peer_directory: Path, supply: TokenSupply
) -> contextlib.AbstractAsyncContextManager[None]:
    async def fetch_tokens(step: int, settings_id: bytes, shards: ShardRange) -> bytes | str:
        need, run = (step, shards), supply.run
        if get_settings_id(run.amendments, step) != settings_id:
            return "its peer has other amendments"
        if not (step >= 1 and shards[0] < shards[1] <= run.get_shard_count(step)):
            return "it has no such shards"
        supply.command_needs.append(need)
        try:
            while supply.run is run and need not in supply.failures:
                if (tokens := supply.get_tokens(*need)) is not None:
                    return tokens.tobytes()
                await asyncio.sleep(POLL_INTERVAL_S)
            return supply.failures.get(need, "the amendments have changed meanwhile")
        finally:
            supply.command_needs.remove(need)

    async def send_tokens(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, msgspec.DecodeError):
            line = await reader.readline()
            request = msgspec.json.decode(line, type=tuple[int, bytes, ShardRange])
            writer.write(msgspec.msgpack.encode(await fetch_tokens(*request)))

    return serve_socket(peer_directory / SOCKET_NAME, send_tokens)


class PeerTokens:
    def __init__(self, peer_directory: Path) -> None:
        self._directory = peer_directory

    def read_shards(self, step: int, shards: range, amendments: Amendments) -> Tokens:
        request = (step, get_settings_id(amendments, step), (shards.start, shards.stop))
        try:
            with (
                connect_socket(self._directory / SOCKET_NAME, TIMEOUT_S) as connection,
                connection.makefile("rb") as stream,
            ):
                connection.sendall(msgspec.json.encode(request) + b"\n")
                try:
                    reply = msgspec.msgpack.decode(stream.read())
                except msgspec.DecodeError:  # The peer has ended during its reply.
                    raise EOFError from None
        except PeerNotRunningError as error:
            reply = f'{error}, and with corpus = "mesh" only a running peer can fetch them'
        if isinstance(reply, str):
            raise InputError(f"{self._directory} cannot get the tokens of step {step}: {reply}")
        return np.frombuffer(bytearray(reply), np.int32).reshape(len(shards), -1)
