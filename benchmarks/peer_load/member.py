"""A member without a model, which has a link only to the real peer.

    python -m benchmarks.peer_load.member MESH_DIRECTORY INDEX

It votes for every proposal. Its heartbeats and chunks are altered copies of the peer's, so that it
depends on few of their fields.
"""

import asyncio
import sys
from functools import cache, partial
from pathlib import Path

from msgspec.structs import asdict, replace

from benchmarks.peer_load.workload import NAMES, create_sum, fix_plan, get_owner_index
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_founders_id, load_members
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import ConsensusMessage, VoteState
from burstmesh.mesh.messages import FinishedChunk, Heartbeat, Plan, PoolSum
from burstmesh.mesh.sum_coding import decode_sum, encode_sum
from burstmesh.model.engines import get_layout
from burstmesh.net.identity import load_member_credential
from burstmesh.net.runtime import run_process
from burstmesh.net.transport import Transport
from burstmesh.peer.mesh_protocol import build_mesh_protocol
from burstmesh.storage.reader import open_data
from burstmesh.training.codec import summarize_packed
from burstmesh.training.record import hash_bytes

ROUND_TRIP_S = 0.1
HEARTBEAT_INTERVAL_S = 0.2
CHECK_INTERVAL = 8
"""One in this many of the peer's sums is decoded, and compared with the expected one."""


class SyntheticMember:
    """Implements LinkHandler."""

    def __init__(self, index, chunks):
        self._index, self._name, self._chunks = index, NAMES[index], chunks
        self._link = self._heartbeat = self._head = None
        self._sequence = 0
        self._started_steps = set()
        state = VoteState(incarnations={self._name: 1}, is_recovered=True)
        self._consensus = Consensus(self._name, state, True, index)
        self._get_coded_sum = cache(self._create_coded_sum)

    def handle_open(self, link):
        self._link = link

    def handle_close(self, link):
        pass

    def handle_message(self, link, message, payload):
        match message:
            case Heartbeat():
                self._heartbeat = message
                # At c352daf4, the log's head is a step number.
                head = message.log.head if hasattr(message, "log") else message.committed_step
                if head != self._head:
                    self._head = head
                    self._consensus.advance(head, NAMES, 0, True)
            case Plan() if self._index == 1:
                link.send(fix_plan(message, len(self._chunks)))
            case ConsensusMessage():
                self._consensus.handle_message(NAMES[0], message)
            case PoolSum():
                self._check_sum(message, payload)
                reply = partial(self._answer_sum, message)
                asyncio.get_running_loop().call_later(ROUND_TRIP_S, reply)
        if record := self._consensus.get_needed_record():
            self._consensus.mark_stored(record, True)
        for name, output in self._consensus.take_output()[1]:
            if name == NAMES[0]:
                link.send(output)

    def send_heartbeat(self):
        """It has the peer's speed and receipts, and has computed its shard of every step."""
        if not (received := self._heartbeat):
            return
        self._sequence += 1
        links = replace(
            received.links,
            sequence=self._sequence,
            live_members=tuple(name for name in NAMES if name != self._name),
            sent_at=asyncio.get_running_loop().time(),
        )
        shards, step = ((self._index, self._index + 1),), received.pool.working_step
        later_steps = dict.fromkeys(received.pool.later_steps, shards)
        heartbeat = replace(
            received,
            links=links,
            speed=replace(received.speed, probe=None, is_probed=True, backlogged_members=()),
            vote=replace(received.vote, ballot=None, promised=self._consensus.state.promised),
            pool=replace(received.pool, computed=shards * bool(step), later_steps=later_steps),
            awaited_senders={},
        )
        self._link.send(heartbeat)

    def _create_coded_sum(self, gradient_index):
        chunk = self._chunks[gradient_index]
        coded = encode_sum(packed := create_sum(chunk, self._index), chunk.size)
        checksum, digest = summarize_packed(packed, chunk.size)[0], hash_bytes(packed)
        fields = {"gradient_index": chunk.index, "is_coded": bool(coded)}
        return fields | {"checksum": checksum, "digest": digest}, coded or packed

    def _check_sum(self, message, payload):
        if message.gradient_index // len(NAMES) % CHECK_INTERVAL == 0:
            chunk = self._chunks[message.gradient_index]
            packed = decode_sum(payload, chunk.size) if message.is_coded else payload
            if bytes(packed) != bytes(create_sum(chunk, 0)):
                raise ValueError(f"the peer's sum of gradient chunk {chunk.index} is wrong")

    def _answer_sum(self, message):
        """The step's first one also makes this member send its sums of the peer's chunks."""
        if get_owner_index(message.gradient_index) != self._index:
            return
        if message.step_id not in self._started_steps:
            self._started_steps.add(message.step_id)
            for chunk in self._chunks:
                if get_owner_index(chunk.index) == 0:
                    self._send_chunk(PoolSum, message, chunk.index)
        self._send_chunk(FinishedChunk, message, message.gradient_index)

    def _send_chunk(self, message_type, template, gradient_index):
        fields, payload = self._get_coded_sum(gradient_index)
        fields = asdict(template) | fields | {"shards": (self._index, self._index + 1)}
        message = message_type(**{name: fields[name] for name in message_type.__struct_fields__})
        self._link.send(message, payload, None, (template.step_id.step, gradient_index))


async def run_member(mesh_directory, index):
    directory = mesh_directory / NAMES[index]
    identity, founders_path = (
        open_data(mesh_directory / NAMES[0])[1],
        directory / FOUNDERS_FILE_NAME,
    )
    layout, founders = get_layout(identity.run), load_members(founders_path)
    protocol = build_mesh_protocol(identity, founders, layout, load_founders_id(founders_path))
    member = SyntheticMember(index, layout.gradient_chunks)
    transport = Transport(load_member_credential(directory))
    transport.set_members(founders)
    transport.serve("member", protocol, member)
    transport.listen(next(m.address for m in founders if m.name == NAMES[index]))
    while True:
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        member.send_heartbeat()


if __name__ == "__main__":
    run_process(lambda _: run_member(Path(sys.argv[1]), int(sys.argv[2])))
