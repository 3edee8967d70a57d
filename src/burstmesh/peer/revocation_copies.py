"""The copies of revocations.json that a restore leaves alone: in /dev/shm, and at the members.

The revocations in effect are the merge of the file and both copies. The members' copy is an entry
of the approval ledger, which they store unread.
"""

import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.approvals import ApprovalSet, EvidenceCopy, get_approver_id
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    load_fork_id,
    load_founders_id,
    load_members,
)
from burstmesh.directory.approval_files import load_ledger, load_own_member
from burstmesh.errors import InputError
from burstmesh.mesh.node import MeshNode
from burstmesh.net.credential import Revocations
from burstmesh.net.revocation_file import (
    EMPTY_COPY,
    REVOCATIONS_FILE_NAME,
    CorruptRevocationsError,
    build_revocations,
    load_revocations,
    merge_revocations,
)
from burstmesh.peer.directory_owner import call_for_users
from burstmesh.peer.vote_digest import (
    create_digest_directory,
    find_digest_directory,
    get_user_directory,
    get_vote_digest_path,
)
from burstmesh.training.record import hash_bytes

logger = logging.getLogger(__name__)


def get_ledger_key(member: Member) -> str:
    return f"{get_approver_id(member)}/revocations"


def _replace_volatile_file(path: Path, content: bytes) -> None:
    """The event thread calls this, and /dev/shm needs no fsync."""
    (temporary_path := path.with_name(f".{path.name}")).write_bytes(content)
    temporary_path.replace(path)


class RevocationCopies:
    """Only the holder of the directory's lock saves a copy."""

    def __init__(self, directory: Path, fork_id: str | None = None) -> None:
        self.directory = directory
        self.fork_id = load_fork_id(directory / FOUNDERS_FILE_NAME) if fork_id is None else fork_id
        self.ledger_key = get_ledger_key(load_own_member(directory))
        # Another member, fork or mesh may have had this path.
        founders_id = load_founders_id(directory / FOUNDERS_FILE_NAME)
        owner_id = hash_bytes(f"{self.ledger_key} {self.fork_id}{founders_id}".encode()).hex()[:32]
        self._file_name, self._real_directory = f"revocations-{owner_id}.json", directory.resolve()
        self._digest_name = get_vote_digest_path(directory).name

    @property
    def _path(self) -> Path:
        """It depends on the effective user id."""
        return get_user_directory() / self._digest_name / self._file_name

    @property
    def _merged_path(self) -> Path:
        return self._path.with_suffix(".merged")

    @property
    def is_merged(self) -> bool:
        """Whether the local copy has included that of the members since the last reboot."""
        return bool(self._read_file(self._merged_path) and self._read_file(self._path))

    def list_copies(self, approvals: ApprovalSet, owner_id: int | None = None) -> list[bytes]:
        copy = approvals.hosts.get(self.ledger_key)
        local_copies = call_for_users(lambda: self._read_file(self._path), owner_id)
        return [*local_copies, copy.content if copy else b""]

    def load_checked_copies(self, owner_id: int | None = None) -> list[bytes]:
        """Return `list_copies`, unless a lone member has only its ledger for a corrupt file."""
        contents = self.list_copies(load_ledger(self.directory), owner_id)
        try:
            load_revocations(self.directory, self.fork_id, contents[:-1])
        except CorruptRevocationsError:
            # A lone member's ledger lacks every revocation since its peer last ran.
            if len(load_members(self.directory / MEMBERS_FILE_NAME)) == 1:
                raise
            logger.warning(
                "%s is empty or corrupt, so the members' copy replaces it; repeat any revocation "
                "that was made after this peer last reached a majority",
                self.directory / REVOCATIONS_FILE_NAME,
            )
        return contents

    def save_copy(self, content: bytes, is_merged: bool = False) -> None:
        """Like the vote digest, the local copy may be missing, so a failure is no error."""
        try:
            if content != self._read_file(self._path):
                create_digest_directory(self._path.parent, self._real_directory)
                _replace_volatile_file(self._path, content)
            if is_merged and not self.is_merged:
                _replace_volatile_file(self._merged_path, b"1")
        except OSError:
            with contextlib.suppress(OSError):
                self._merged_path.unlink()

    def _read_file(self, path: Path) -> bytes:
        with contextlib.suppress(OSError):
            if find_digest_directory(self._real_directory):
                return path.read_bytes()
        return b""


class RevocationReplica:
    """Updates both copies. It replaces that of the members only after a majority has answered."""

    def __init__(self, copies: RevocationCopies, node: MeshNode) -> None:
        # A peer that must recover may have revoked more at another path, with another local copy.
        self.is_merged = copies.is_merged and node.consensus.state.is_recovered
        """False while the members may hold a revocation that `update_copies` has not returned."""
        self._copies, self._node = copies, node
        self._content = self._saved_content = b""

    def update_copies(self) -> Revocations:
        """Return the revocations in effect. Raise InputError if their file is unreadable."""
        copies, ledger = self._copies, self._node.ledger
        known, self._content = copies.list_copies(ledger.approvals), b""
        content = self._content = merge_revocations(copies.directory, known)
        revocations = build_revocations(copies.directory, content, copies.fork_id)
        self.is_merged |= ledger.is_current or self._has_pinned_lone_change()
        if find_digest_directory(copies.directory):  # Otherwise the vote file creates it soon.
            copies.save_copy(content, self.is_merged)
        has_entries = revocations.generation or revocations.digests
        if ledger.is_current and has_entries and content != known[-1]:
            now_ns = int(1e9 * self._node.context.ports.get_wall_time())
            sequence = max(now_ns, ledger.sequences.hosts.get(copies.ledger_key, 0) + 1)
            copy = EvidenceCopy(sequence=sequence, content=content)
            ledger.add_approvals(ApprovalSet(hosts={copies.ledger_key: copy}))
        return revocations

    def save_merged_file(self, write_file: Callable[[Path, bytes], None]) -> None:
        """Add the copies' entries to the file, which is all that commit 4aa466f6 reads.

        Call this right after `update_copies`, and only while no request's write is queued.
        """
        directory = self._copies.directory
        if self._content not in (b"", self._saved_content):
            with contextlib.suppress(InputError):  # The next `update_copies` reports it.
                if merge_revocations(directory, [EMPTY_COPY]) != self._content:
                    write_file(directory / REVOCATIONS_FILE_NAME, self._content)
                self._saved_content = self._content

    def _has_pinned_lone_change(self) -> bool:
        """Return whether the latest known change of members leaves no other holder of a copy.

        This peer may need workers to recompute that step before it can recover. An old copy of a
        mesh's member also pins only itself, but without the record's hash.
        """
        membership = self._node.membership
        step = max(membership.pinned_members_step, membership.announced_step)
        return len(membership.pinned_members) == 1 and bool(membership.get_pinned_record_hash(step))
