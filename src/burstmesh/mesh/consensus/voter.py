"""The order of durability and messages around the consensus core."""

from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import Accepted, ConsensusMessage, VoteState
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.runtime import Runtime
from burstmesh.storage.store import Store
from burstmesh.storage.votes import VoteFile
from burstmesh.training.record import StepRecord

Outbox = list[tuple[str, ConsensusMessage]]


def decode_vote_state(vote_file: VoteFile) -> VoteState:
    stored = vote_file.stored_state
    return msgspec.msgpack.decode(stored, type=VoteState) if stored else VoteState()


def load_consensus(
    name: str, vote_file: VoteFile, store: Store, committed_step: int, nonce: int
) -> Consensus:
    """Return the core with the stored vote state, trusted only if it is provably current."""
    state, is_trusted = decode_vote_state(vote_file), vote_file.is_current
    # The gradient of a step up to `committed_step` may have been pruned behind a snapshot.
    record = state.accepted.record if state.accepted else None
    if (
        isinstance(record, StepRecord)
        and record.step > committed_step
        and store.gradients.read_gradient(record.step, record.gradient_hashes) is None
    ):
        state, is_trusted = replace(state, accepted=None), False
    return Consensus(name, state, is_trusted, nonce, store.log.is_contradicted)


class VoteWriter:
    """Sends the core's messages only after the state that they report is durable."""

    def __init__(
        self,
        runtime: Runtime,
        consensus: Consensus,
        vote_file: VoteFile,
        disk: DiskQueue,
        send: Callable[[str, ConsensusMessage], None],
    ) -> None:
        self._runtime = runtime
        self._consensus = consensus
        self._vote_file = vote_file
        self._disk = disk
        self._send = send
        self.is_writing = False
        self._unsaved_state: VoteState | None = None
        self._outbox: Outbox = []
        self._saved_state = VoteState()

    @property
    def are_announcements_saved(self) -> bool:
        saved, state = self._saved_state, self._consensus.state
        return (
            saved.incarnations == state.incarnations
            and saved.announced_membership_step == state.announced_membership_step
        )

    def flush(self) -> None:
        state, messages = self._consensus.take_output()
        self._unsaved_state = state or self._unsaved_state
        # Every message is repeated on request, so none needs to pile up behind a full disk.
        if not self._disk.error:
            self._outbox += messages
        if self.is_writing:
            return
        state, self._unsaved_state = self._unsaved_state, None
        outbox, self._outbox = self._outbox, []
        if state:
            self.is_writing = True
            write = partial(self._vote_file.write, msgspec.msgpack.encode(state))
            self._disk.submit(write, partial(self._finish_write, state, outbox))
        else:
            self._send_all(outbox)

    def _finish_write(self, state: VoteState, outbox: Outbox) -> None:
        self.is_writing, self._saved_state = False, state
        vote = next((m for _, m in outbox if isinstance(m, Accepted)), None)
        if vote and state.accepted and isinstance(state.accepted.record, StepRecord):
            self._runtime.record_event("vote_synced", vote.step)
        self._send_all(outbox)
        self.flush()

    def _send_all(self, outbox: Outbox) -> None:
        for recipient, message in outbox:
            self._send(recipient, message)
