"""The durable vote state, and the digest that proves it current after a process restart."""

import struct

import msgspec

from burstmesh.errors import InputError
from burstmesh.storage.files import Directory, WriteError
from burstmesh.storage.fork_tag import ForkTag, hash_tag
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.training.record import SlotValue, StepRecord, hash_bytes

SEQUENCE = struct.Struct("<Q")
_COUNT_BITS = 32
"""The higher bits of a sequence hold the hash of the fork tag, which earlier releases preserve."""
VOTE_DIGEST_FILE_NAME = "witness"
VOTE_FILE_NAMES = ("vote-0", "vote-1")


class StoredVoteState(msgspec.Struct, array_like=True):
    """The consensus core's VoteState, as far as storage interprets it."""

    promised: object = None
    accepted: tuple[object, SlotValue] | None = None
    incarnations: object = None
    committed_step: int = 0
    membership_step: int = 0

    @property
    def accepted_record(self) -> StepRecord | None:
        """The accepted value, unless it is a control entry."""
        value = self.accepted[1] if self.accepted else None
        return value if isinstance(value, StepRecord) else None


def read_stored_vote_state(directory: Directory) -> StoredVoteState:
    state = VoteFile(directory, None).stored_state
    return msgspec.msgpack.decode(state, type=StoredVoteState) if state else StoredVoteState()


def read_committed_step(directory: Directory) -> int:
    """Return the step that the peer held when it last wrote its vote state."""
    return read_stored_vote_state(directory).committed_step


class VoteFile:
    """Two files written alternately, so that a torn write leaves the previous state intact.

    The vote digest is the hash of the last state written. It lives on a volatile file system
    outside the data directory, so it is not rolled back or restored together with the disk.
    """

    def __init__(self, directory: Directory, digest_directory: Directory | None) -> None:
        """Raise InputError if a vote belongs to another fork."""
        self._directory = directory
        self._fork_tag = ForkTag(directory)
        self._digest_directory = digest_directory
        frames = []
        for name in VOTE_FILE_NAMES:
            if frame := read_frame(directory, name):
                tag_hash = SEQUENCE.unpack_from(frame.payload)[0] >> _COUNT_BITS
                self._fork_tag.check_tag_hash(name, tag_hash)
                frames.append(frame)
        frame = max(frames, key=lambda frame: SEQUENCE.unpack_from(frame.payload), default=None)
        self._sequence: int = SEQUENCE.unpack_from(frame.payload)[0] if frame else 0
        self._digest = frame.digest if frame else bytes(32)
        self._has_failed = False
        self.stored_state = frame.payload[SEQUENCE.size :] if frame else None
        """The state found at start-up."""

        self._current_digests = digests = self._read_digests()
        self.is_current = frame is not None and self._digest in (digests[:32], digests[32:])
        if not self.is_current:
            self._write_digests(bytes(64))

    def write(self, state: bytes) -> None:
        """Make `state` durable. Repeat the call after WriteError."""
        first_sequence = hash_tag(self._fork_tag.get_written_tag()) << _COUNT_BITS
        if self._sequence < first_sequence:  # The parity selects the file with the older state.
            self._sequence = first_sequence + self._sequence % 2
        payload = SEQUENCE.pack(self._sequence + 1) + state
        digest = hash_bytes(payload)
        name = VOTE_FILE_NAMES[(self._sequence + 1) % 2]
        if self._has_failed:
            self._directory.truncate(name, 0)  # Its pages may have become unreadable.
        # No message depends on the new state yet, so until this returns both states are current.
        self._write_digests((self._digest if self.is_current else digest) + digest)
        self._has_failed = True
        write_frame(self._directory, name, 0, payload, digest)
        self._directory.sync(name)
        self._has_failed = False
        self._write_digests(digest + digest)
        self._sequence, self._digest, self.is_current = self._sequence + 1, digest, True

    def restore_digest(self) -> None:
        """Write the vote digest again if it has been deleted. Not concurrently with `write`."""
        if self._read_digests() != self._current_digests:
            self._write_digests(self._current_digests)

    def _read_digests(self) -> bytes:
        directory = self._digest_directory
        return directory.read(VOTE_DIGEST_FILE_NAME, 0, 64) if directory else b""

    def _write_digests(self, digests: bytes) -> None:
        self._current_digests = digests
        if self._digest_directory:
            try:
                self._digest_directory.write(VOTE_DIGEST_FILE_NAME, 0, digests)
            except (WriteError, InputError):
                # A missing digest only costs a recovery, but an outdated one could be trusted.
                self._digest_directory.remove(VOTE_DIGEST_FILE_NAME)
