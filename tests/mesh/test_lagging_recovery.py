from msgspec.structs import replace

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import Recover, RecoverReply, VoteState
from burstmesh.training.record import SlotId

MEMBERS = ("a", "b", "c")
LAG_STEPS = 5


def test_voter_recovers_although_every_reply_is_ahead_of_it():
    voter = Consensus("c", VoteState(), is_trusted=False, nonce=1)
    other_state = VoteState(incarnations={"a": 1, "b": 1}, is_recovered=True)
    for step in range(4 * LAG_STEPS):
        voter.advance(SlotId(step), MEMBERS, 0, is_member=True)
        voter.retransmit()
        for recipient, request in voter.take_output()[1]:
            if isinstance(request, Recover):
                state = replace(other_state, committed_step=step + LAG_STEPS)
                reply = RecoverReply(state.incarnations, request.nonce, request.incarnation, state)
                voter.handle_message(recipient, reply)
    assert voter.state.is_recovered
