"""Creates the directories that peers run from."""

import logging
import secrets
import shutil
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.amendments import (
    check_list_size,
    find_dropped_streams,
    format_amendments,
    hash_amendments,
    remove_digests,
)
from burstmesh.config.loader import format_run_config
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    ForkPoint,
    Member,
    check_member_name,
    check_members,
    check_new_members,
    format_founders,
    format_members,
)
from burstmesh.config.peer import PeerConfig, format_peer_config
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.data.added_manifests import MANIFEST_PATTERN
from burstmesh.data.checks import hash_configured_tokenizers
from burstmesh.data.corpus import Corpus, open_corpus
from burstmesh.directory.decisions import create_request_file
from burstmesh.directory.digest_comments import (
    check_source_digests,
    format_initial_comment,
    format_source_comments,
)
from burstmesh.directory.invitations import FOUNDING_FILE_NAME
from burstmesh.directory.unconfirmed_mark import UNCONFIRMED_MARK
from burstmesh.durable_files import create_directories, replace_file, write_atomically
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import ApproveAmendments, Decision, RevokeAll
from burstmesh.net.identity import (
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_member_credential,
    load_member_credential,
    save_member_credential,
)
from burstmesh.storage.files import DIRECTORY_MODE

CREATION_ID_FILE_NAME = "creation-id"
TOKENIZERS_DIGEST_FILE_NAME = "tokenizers.digest"
"""The result of `hash_configured_tokenizers` for the config that was compared with the corpus."""

logger = logging.getLogger(__name__)


class CorpusMismatchError(InputError):
    """The scan of a joining lab differs from the founders' corpus. Callers add the remedy."""


@dataclass(frozen=True)
class NewPeer:
    config: PeerConfig
    address: str | None
    """The advertised HOST:PORT."""
    certificate: str | None = None
    """Set for a lab that holds its own key. Otherwise the directory's key is used, or made."""


def copy_file(source_path: Path, target_path: Path) -> None:
    with open(source_path, "rb") as source, write_atomically(target_path) as target:
        shutil.copyfileobj(source, target)


def copy_added_manifests(source_directory: Path, target_directory: Path) -> None:
    for path in source_directory.glob(MANIFEST_PATTERN):
        if not (target_directory / path.name).exists():
            copy_file(path, target_directory / path.name)


def save_creation_id(peer_directory: Path) -> None:
    """Tell the directory and its backups from an earlier one with the same key and run config."""
    replace_file(peer_directory / CREATION_ID_FILE_NAME, f"{secrets.token_hex(16)}\n".encode())


def _founds_fork(
    members: Sequence[Member], founders: Sequence[Member], fork_point: ForkPoint | None
) -> bool:
    """Return whether `fork --members` has named all of `members`."""
    are_founders = all(any(f.has_certificate(m.certificate) for f in founders) for m in members)
    return bool(fork_point and fork_point.founding_step == fork_point.step and are_founders)


def _pin_initial_amendments(run: RunConfig, corpus: Corpus, initial_comment: str) -> Amendments:
    """Return the list of `run` if the mesh was founded with it, and otherwise none.

    A founder that rebuilds its directory may have another lab's proposal, or lack a dropped source.
    """
    cause = "its run config has other amendments"
    if hash_amendments(remove_digests(run.amendments)).hex() in initial_comment.split():
        try:
            amendments = corpus.pin_amendments(run.amendments)
            if format_initial_comment(amendments) == initial_comment:
                return amendments
            cause = "the files that its amendments add hold other tokens"
        except InputError as error:
            cause = str(error)
    logger.warning(
        "the mesh was founded with amendments, but this lab approves no list: %s. Unless the mesh "
        "has committed a step, correct that and run `burstmesh amend` before the peer starts",
        cause,
    )
    return ()


def create_peer_directories(
    run: RunConfig,
    directory: Path,
    peers: Sequence[NewPeer],
    founders: Sequence[Member] = (),
    current_members: Sequence[Member] = (),
    membership_step: int | None = None,
    fork_id: str = "",
    fork_point: ForkPoint | None = None,
    member_manifest_path: Path | None = None,
    corpus_digest: str | None = None,
    invites_founders: bool = False,
    founders_id: str = "",
    is_list_unconfirmed: bool = False,
    initial_comment: str = "",
    source_digests: Sequence[tuple[str, str]] = (),
) -> None:
    """Write `directory/NAME` for each of `peers`: a new mesh, or one with `founders` to join.

    `member_manifest_path` replaces the scan of the corpus, which needs the dropped files too.
    A scan must have the founders' `corpus_digest`, if that is known.
    With `is_list_unconfirmed`, a fork's founder approves no list, and its run.toml keeps the mark.
    `initial_comment` is that of the given founders.toml, and `source_digests` those of run.toml.
    """
    if not founders:
        check_list_size(run.amendments)
        founders_id = secrets.token_hex(8)
    new_credentials = {}
    new_members = []
    for peer in peers:
        name, certificate = peer.config.name, peer.certificate
        check_member_name(name)
        if (config_path := directory / name / "peer.toml").exists():
            raise InputError(f"{config_path} already exists; choose another directory")
        if (directory / name / KEY_FILE_NAME).exists():
            credential = load_member_credential(directory / name)
            if credential.name != name or certificate not in (None, credential.certificate):
                raise InputError(f"{directory / name} holds a key that is not member {name}'s")
            certificate = credential.certificate
        elif certificate is None:
            new_credentials[name] = create_member_credential(name)
            certificate = new_credentials[name].certificate
        new_members.append(Member(name=name, address=peer.address, certificate=certificate))
    new_names = {member.name for member in new_members}
    members = [*(old for old in current_members if old.name not in new_names), *new_members]
    if current_members:  # A joining lab's own entry counts only once they have approved it.
        check_members(members)
    else:
        check_new_members(members, relays=[relay for p in peers for relay in p.config.relays])

    # The files of a fork's dropped streams may be deleted, so their `digest` keys stay.
    dropped = find_dropped_streams(run, fork_point.step) if fork_point else set()
    run_text = format_run_config(replace(run, amendments=()))
    run_text += format_amendments(run.amendments, dropped)
    texts = {
        "run.toml": (UNCONFIRMED_MARK if is_list_unconfirmed else "") + run_text,
        MEMBERS_FILE_NAME: format_members(members, membership_step),
    }
    if not founders:
        texts[TOKENIZERS_DIGEST_FILE_NAME] = hash_configured_tokenizers(run).decode()
    if invites_founders:
        texts[FOUNDING_FILE_NAME] = ""
    try:
        create_directories(directory)
        with tempfile.TemporaryDirectory(dir=directory) as scratch_directory:
            manifest_path = Path(scratch_directory, "manifest.bin")
            if member_manifest_path and not run.data.manifest:
                copy_file(member_manifest_path, manifest_path)
            is_scanned = not Path(run.data.manifest or manifest_path).exists()
            corpus = open_corpus(run, manifest_path, is_new_run=not founders)
            digest = corpus.digest.hex()
            if is_scanned and corpus_digest not in (None, digest):
                corpus.manifest.path.unlink()
                raise CorpusMismatchError(
                    f"the corpus has digest {digest}, but the founders' has {corpus_digest}"
                )
            founders_digest = corpus_digest if founders else digest
            texts[FOUNDERS_FILE_NAME] = format_founders(
                founders or members,
                fork_id,
                run.numerics_version,
                fork_point,
                founders_digest,
                founders_id=founders_id,
            )
            # Founders share one run config, so each approves the amendments that it begins with.
            is_founding = not founders or _founds_fork(new_members, founders, fork_point)
            step = fork_point.step if fork_point else 0
            amendments = corpus.pin_amendments(run.amendments, (), step) if is_founding else ()
            if is_founding and source_digests:
                check_source_digests(amendments, source_digests)
                comments = format_source_comments(amendments, dict(source_digests))
                texts["run.toml"] = comments + texts["run.toml"]
            certificates = [member.certificate for member in new_members]
            if not founders:
                initial_comment = format_initial_comment(amendments)
            elif initial_comment and any(
                founder.has_certificate(c) for founder in founders for c in certificates
            ):
                amendments = _pin_initial_amendments(run, corpus, initial_comment)
            texts[FOUNDERS_FILE_NAME] = initial_comment + texts[FOUNDERS_FILE_NAME]
            for member in new_members:
                is_founder = any(
                    founder.has_certificate(member.certificate) for founder in founders
                )
                create_directories(peer_directory := directory / member.name, DIRECTORY_MODE)
                copy_file(corpus.manifest.path, peer_directory / "manifest.bin")
                copy_added_manifests(Path(scratch_directory), peer_directory)
                texts[CERTIFICATE_FILE_NAME] = member.certificate
                for file_name, text in texts.items():
                    replace_file(peer_directory / file_name, text.encode())
                # Another directory of this key may have issued credentials, and revoked them.
                decisions: list[Decision] = [RevokeAll.draw_generation()]
                is_approver = not is_list_unconfirmed if is_founding else is_founder
                if is_approver and (amendments or (is_founding and fork_point)):
                    decisions.append(ApproveAmendments.from_list((step, 0), amendments, True))
                create_request_file(peer_directory, decisions)
                # A founder that joins again continues its earlier directory, whatever that id was.
                if not is_founder:
                    save_creation_id(peer_directory)
                if member.name in new_credentials:
                    save_member_credential(new_credentials[member.name], peer_directory)
    except OSError as error:
        raise InputError(f"cannot write {error.filename or directory}: {error.strerror}") from None
    # peer.toml marks a directory as complete, so an interrupted call can be repeated.
    for peer in peers:
        content = format_peer_config(peer.config, run).encode()
        replace_file(directory / peer.config.name / "peer.toml", content)
