"""Writes a joining lab's directory. peer.toml comes last, so a failed call can be repeated."""

import asyncio
import contextlib
import fcntl
import glob
import hashlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

from burstmesh.config.loader import load_run_config
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    JOIN_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    check_member_name,
    compact_certificate,
    format_members,
    get_listen_address,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import PeerConfig, format_peer_config, is_peer_directory
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_optional_toml, load_toml
from burstmesh.data.checks import hash_configured_tokenizers
from burstmesh.data.files import report_errors
from burstmesh.directory.creation import TOKENIZERS_DIGEST_FILE_NAME, save_creation_id
from burstmesh.directory.decisions import create_request_file
from burstmesh.durable_files import (
    create_directories,
    remove_file,
    replace_file,
    write_atomically,
)
from burstmesh.errors import InputError, ProtocolError, UnavailableError
from burstmesh.mesh.decisions.commands import ApproveAmendments, Decision, RevokeAll
from burstmesh.net.connection import TlsConnection
from burstmesh.net.handshake import Refusal
from burstmesh.net.identity import (
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_member_credential,
    load_member_credential,
    save_member_credential,
)
from burstmesh.net.invitation import connect_to_inviter, parse_invitation_token
from burstmesh.peer.joining.messages import (
    REPLY_PROTOCOL,
    REQUEST_PROTOCOL,
    FilePiece,
    JoinRequest,
    Offer,
)
from burstmesh.peer.joining.run_files import UNCHECKED_BASE_COMMENT, is_run_file
from burstmesh.storage.files import DIRECTORY_MODE

MAX_ATTEMPT_COUNT = 3
_IDENTITY_FILE_NAMES = (JOIN_FILE_NAME, KEY_FILE_NAME, CERTIFICATE_FILE_NAME)

MessageT = TypeVar("MessageT", Offer, FilePiece)

logger = logging.getLogger(__name__)


class _JoinFile(Section, frozen=True, kw_only=True):
    token: str
    address: str | None = None


class _RefusalError(InputError):
    pass


class _BrokenConnectionError(UnavailableError):
    pass


async def join_mesh(
    token_text: str, directory: Path, address: str | None, corpus: str | None, timeout_s: float
) -> Offer:
    check_member_name(name := parse_invitation_token(token_text).name)
    with _lock_new_directory(directory):
        return await _write_directory(token_text, name, directory, address, corpus, timeout_s)


@contextlib.contextmanager
def _lock_new_directory(directory: Path) -> Iterator[None]:
    """Create and lock `directory`, and remove it again if it stays empty."""
    is_new = not directory.exists()
    create_directories(directory, DIRECTORY_MODE)
    with contextlib.ExitStack() as cleanups:
        with report_errors(str(directory)):
            descriptor = os.open(directory, os.O_RDONLY)
            cleanups.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_locked = os.path.samestat(os.fstat(descriptor), directory.stat())
            except (BlockingIOError, FileNotFoundError):
                is_locked = False
        if not is_locked:
            _check_unjoined(directory)
            raise InputError(f"another `burstmesh join` is writing {directory}; wait for it to end")
        try:
            yield
        finally:
            if is_new:
                with contextlib.suppress(OSError):
                    directory.rmdir()


async def _write_directory(
    token_text: str,
    name: str,
    directory: Path,
    address: str | None,
    corpus: str | None,
    timeout_s: float,
) -> Offer:
    listen = None if address is None else get_listen_address(address)
    state = _JoinFile(token="".join(token_text.split()), address=address)
    _check_directory(directory, name)
    for remaining_count in reversed(range(MAX_ATTEMPT_COUNT)):
        try:
            offer = await _download_run(state, directory, timeout_s)
            break
        except _BrokenConnectionError as error:  # As when the last founder lets the inviter start.
            if not remaining_count:
                raise InputError(f"{error}; repeat this command") from None
    assert offer.run
    run_text = offer.run.run_text.removeprefix(UNCHECKED_BASE_COMMENT)
    replace_file(directory / "run.toml", run_text.encode())
    _save_members(directory, offer)
    run = load_run_config(directory / "run.toml")
    # Generation 0 would admit the credentials of every other directory with this key. If the log
    # has a later one than the inviter knew, this request has no effect.
    generation = offer.run.generation
    decisions: list[Decision] = [
        RevokeAll(generation=generation) if generation else RevokeAll.draw_generation()
    ]
    if offer.is_founder:
        digest = hash_configured_tokenizers(run) if run_text == offer.run.run_text else b""
        replace_file(directory / TOKENIZERS_DIGEST_FILE_NAME, digest)
        if amendments := offer.run.founding_amendments:
            decisions.append(ApproveAmendments.from_list((0, 0), amendments, is_default=True))
    create_request_file(directory, decisions)
    save_creation_id(directory)
    config = PeerConfig(
        name=name, listen=listen, relays=offer.run.relays, corpus=corpus, storage=offer.run.storage
    )
    text = format_peer_config(config, run)
    replace_file(directory / "peer.toml", text.encode())
    if offer.founders_text:
        remove_file(directory / JOIN_FILE_NAME)
    return offer


def awaits_founders(directory: Path) -> bool:
    return (directory / JOIN_FILE_NAME).exists() and not (directory / FOUNDERS_FILE_NAME).exists()


async def fetch_founders(directory: Path, timeout_s: float) -> str | None:
    """Complete a directory that `awaits_founders`, or else return whom the inviter waits for."""
    state = load_toml(directory / JOIN_FILE_NAME, _JoinFile)
    connection = await connect_to_inviter(parse_invitation_token(state.token), timeout_s)
    with connection.socket:
        offer = await _request_offer(connection, _build_request(state, directory, needs_run=False))
    if not offer.founders_text:
        return offer.admission
    _save_members(directory, offer)
    remove_file(directory / JOIN_FILE_NAME)
    return None


def adopt_copied_founders(directory: Path) -> None:
    """Complete a directory with a copied founders.toml: `join` has listed only earlier founders."""
    if not (directory / JOIN_FILE_NAME).exists() or awaits_founders(directory):
        return
    founders, path = load_members(directory / FOUNDERS_FILE_NAME), directory / MEMBERS_FILE_NAME
    keys, listed_keys = (
        {compact_certificate(member.certificate) for member in members}
        for members in (founders, load_members(path))
    )
    is_founder = compact_certificate(load_member_credential(directory).certificate) in keys
    if is_founder and keys != listed_keys and not load_membership_step(path):
        replace_file(path, format_members(founders).encode())
    remove_file(directory / JOIN_FILE_NAME)


def _check_unjoined(directory: Path) -> None:
    if is_peer_directory(directory):
        raise InputError(f"{directory / 'peer.toml'} already exists, so that lab has joined")


def _check_directory(directory: Path, name: str) -> None:
    _check_unjoined(directory)
    names = {path.name for path in directory.glob("[!.]*")} - {"lost+found"}
    if JOIN_FILE_NAME not in names and names - {*_IDENTITY_FILE_NAMES}:
        raise InputError(f"--dir {directory} is not empty; name the new peer's own directory")
    if KEY_FILE_NAME in names and load_member_credential(directory).name != name:
        raise InputError(f"{directory} holds a key that is not member {name}'s")


async def _download_run(state: _JoinFile, directory: Path, timeout_s: float) -> Offer:
    token = parse_invitation_token(state.token)
    connection = await connect_to_inviter(token, timeout_s)
    with connection.socket:
        paths = [directory / name for name in _IDENTITY_FILE_NAMES]
        new_paths = [path for path in paths if not path.exists()]
        previous = load_optional_toml(directory / JOIN_FILE_NAME, _JoinFile)
        # The key is durable before the token is bound to it.
        if not (directory / KEY_FILE_NAME).exists():
            save_member_credential(create_member_credential(token.name), directory)
        request = _build_request(state, directory, needs_run=True)
        if previous == state:
            names = glob.glob("**", root_dir=directory, recursive=True)
            request.present_names = frozenset(filter(is_run_file, names))
        try:
            offer = await _request_offer(connection, request)
        except _RefusalError:
            for path in new_paths:
                with contextlib.suppress(OSError):
                    path.unlink()
            raise
        if not offer.run or not all(map(is_run_file, offer.run.file_names)):
            raise InputError("the inviter has offered files that are not those of a run")
        if previous != state:
            for name in offer.run.file_names:  # Another token's files may be of another run.
                (directory / name).unlink(missing_ok=True)
            replace_file(directory / JOIN_FILE_NAME, format_toml(state).encode(), mode=0o600)
        for name in offer.run.file_names:
            await _receive_file(connection, directory / name)
    return offer


def _build_request(state: _JoinFile, directory: Path, needs_run: bool) -> JoinRequest:
    credential = load_member_credential(directory)
    member = Member(name=credential.name, address=state.address, certificate=credential.certificate)
    key_proof = hashlib.sha256(f"{state.token} {credential.key}".encode()).digest()
    return JoinRequest(member, key_proof, needs_run)


async def _request_offer(connection: TlsConnection, request: JoinRequest) -> Offer:
    with contextlib.suppress(OSError):  # The read fails too.
        async with asyncio.timeout(REQUEST_PROTOCOL.timeout_s):
            await connection.send_message(REQUEST_PROTOCOL, request)
    return await _receive_reply(connection, Offer)


async def _receive_file(connection: TlsConnection, path: Path) -> None:
    logger.info("receiving %s", path)
    for partial_path in path.parent.glob(f".{glob.escape(path.name)}.{'[0-9a-f]' * 32}"):
        partial_path.unlink()  # A killed `join` has left it.
    with write_atomically(path) as stream:
        while data := (await _receive_reply(connection, FilePiece)).data:
            stream.write(data)


async def _receive_reply(connection: TlsConnection, message_type: type[MessageT]) -> MessageT:
    try:
        async with asyncio.timeout(REPLY_PROTOCOL.timeout_s):
            reply = await connection.receive_message(REPLY_PROTOCOL)
    except (OSError, ProtocolError) as error:
        cause = str(error) or "timed out"
        raise _BrokenConnectionError(f"the connection to the inviter has failed: {cause}") from None
    if isinstance(reply, Refusal):
        raise _RefusalError(f"the inviter refuses: {reply.reason}")
    if not isinstance(reply, message_type):
        raise InputError(f"the inviter has sent an unexpected {type(reply).__name__}")
    return reply


def _save_members(directory: Path, offer: Offer) -> None:
    """No peer starts without founders.toml, so none can start with a partial list."""
    text = format_members(offer.members, offer.membership_step or None)
    replace_file(directory / MEMBERS_FILE_NAME, text.encode())
    if offer.founders_text:
        replace_file(directory / FOUNDERS_FILE_NAME, offer.founders_text.encode())
