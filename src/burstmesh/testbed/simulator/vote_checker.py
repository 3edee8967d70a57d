"""Checks every consensus message that a peer sends against its disk and its earlier messages.

Two different commits need a rare schedule. These checks fail at the first wrong message instead.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any, TypeAlias

from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.consensus.paxos import Accept, Accepted, Ballot, Promise, VoteState
from burstmesh.mesh.consensus.voter import decode_vote_state
from burstmesh.mesh.messages import Heartbeat
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.log import RecordLog
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.record import SlotValue, StepRecord, hash_record

Voter: TypeAlias = tuple[str, str]
"""A name and a certificate."""
Position: TypeAlias = tuple[int, int]
"""The step and index of the slot before the one that is voted on."""


def read_vote_state(peer: SimulatedPeer) -> VoteState:
    return decode_vote_state(VoteFile(peer.disk.copy_synced(), None))


class VoteChecker:
    def __init__(self, fingerprint: bytes) -> None:
        self.miscomputing_names: set[str] = set()
        """These peers may propose a voted gradient with a wrong checksum."""
        self._fingerprint = fingerprint
        self._proposed_records: dict[bytes, SlotValue] = {}
        self._votes: defaultdict[Position, dict[tuple[Ballot, bytes], dict[Voter, Accepted]]]
        self._votes = defaultdict(dict)
        self._promises: dict[tuple[str, int], Ballot] = {}
        """The highest ballot that each incarnation of a peer has promised or voted in."""
        self._latest_votes: dict[tuple[str, int], tuple[Position, Ballot]] = {}

    def check_message(self, peer: SimulatedPeer, message: Any, members: Members, step: int) -> None:
        """`members` decide `step`, the first one that no peer has committed."""
        match message:
            case Heartbeat(is_ready=True):
                self._check_vote_state(peer)
            case Accept() if message.proposal.record.parent_id.step == step - 1:
                self._check_proposal(peer, message, members)
            case Promise(state=state):
                self._record_promise((peer.name, state.incarnations[peer.name]), state.promised)
            case Accepted(parent_position=position, ballot=ballot):
                votes = self._votes[position].setdefault((ballot, message.record_hash), {})
                if votes.setdefault((peer.name, peer.member.certificate), message) is message:
                    key = (peer.name, message.incarnations[peer.name])
                    self._record_promise(key, ballot)
                    vote = (position, ballot)
                    self._latest_votes[key] = max(self._latest_votes.get(key, vote), vote)
                    self._check_durability(peer, message)

    def get_latest_incarnation(self, name: str) -> int:
        """Return the highest in which peer `name` has promised or voted."""
        return max((incarnation for key, incarnation in self._promises if key == name), default=0)

    def check_quorum(self, peer: SimulatedPeer, record: SlotValue, members: Members) -> None:
        """P4: a majority of the members has voted for `record` in one ballot."""
        # The committing peer's own vote need not pass through a link.
        own_voter, expected_hash = (peer.name, peer.member.certificate), hash_record(record)
        votes = self._votes[record.parent_id.position]
        voter_sets = [v for key, v in votes.items() if key[1] == expected_hash]
        count = max(_count_members([own_voter, *voters], members) for voters in [{}, *voter_sets])
        if 2 * count <= len(members):
            detail = f"with the votes of {count} of {len(members)} members"
            raise ViolationError("P4", f"{peer.name} committed step {record.step} {detail}")

    def _record_promise(self, key: tuple[str, int], ballot: Ballot) -> None:
        self._promises[key] = max(self._promises.get(key, ballot), ballot)

    def _check_vote_state(self, peer: SimulatedPeer) -> None:
        """P3: a peer that reports itself able to vote holds all that its incarnation has sent."""
        assert peer.node
        state = peer.node.consensus.state
        key = (peer.name, state.incarnations[peer.name])
        held_vote = (
            state.head.position,
            state.accepted.ballot if state.accepted else Ballot(),
        )
        if state.promised < self._promises.get(key, Ballot()):
            raise ViolationError("P3", f"{peer.name} has forgotten a promise")
        if held_vote < self._latest_votes.get(key, held_vote):
            raise ViolationError("P3", f"{peer.name} has forgotten a vote")

    def _check_proposal(self, peer: SimulatedPeer, message: Accept, members: Members) -> None:
        """P1: no later ballot proposes another record than one that a quorum has voted for."""
        proposal, record = message.proposal, message.proposal.record
        self._proposed_records[hash_record(record)] = record
        for (ballot, record_hash), votes in self._votes[record.parent_id.position].items():
            if ballot <= proposal.ballot and record_hash != hash_record(proposal.record):
                current_voters = [
                    voter
                    for voter, vote in votes.items()
                    if vote.incarnations[voter[0]]
                    == max(other.incarnations.get(voter[0], 0) for other in votes.values())
                ]
                has_quorum = 2 * _count_members(current_voters, members) > len(members)
                voted = self._proposed_records.get(record_hash)
                is_miscomputed = (
                    peer.name in self.miscomputing_names
                    and isinstance(voted, StepRecord)
                    and isinstance(record, StepRecord)
                    and voted.gradient_hashes == record.gradient_hashes
                    and (voted.members, voted.fingerprint) == (record.members, record.fingerprint)
                )
                if (has_quorum and not is_miscomputed) or ballot == proposal.ballot:
                    detail = f"proposes a second record for step {proposal.record.step}"
                    raise ViolationError("P1", f"{peer.name} {detail}")

    def _check_durability(self, peer: SimulatedPeer, vote: Accepted) -> None:
        """P3: a vote leaves only after it, its gradient and all earlier records are durable."""
        disk = peer.disk.copy_synced()
        log = RecordLog(disk, self._fingerprint)
        logged_position = log.get_last_slot(log.head.step).position
        if logged_position > vote.parent_position or peer.has_unnoticed_corruption:
            return
        accepted = read_vote_state(peer).accepted
        if (
            not accepted
            or accepted.record.parent_id.position != vote.parent_position
            or accepted.ballot < vote.ballot
        ):
            missing = "its vote"
        elif isinstance(record := accepted.record, StepRecord) and not GradientFiles(
            disk
        ).read_gradient(vote.step, record.gradient_hashes):
            missing = "the gradient"
        elif logged_position < vote.parent_position:
            missing = "the previous slot"
        else:
            return
        raise ViolationError(
            "P3", f"{peer.name} voted on step {vote.step} before syncing {missing}"
        )


def _count_members(voters: Iterable[Voter], members: Members) -> int:
    return len({(member.name, member.certificate) for member in members}.intersection(voters))
