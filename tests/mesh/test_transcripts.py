"""Scripted exchanges among consensus cores. Each file in transcripts/ holds commands and output.

A line that starts with "> " is a command, and the lines up to the next command are its expected
output: what each member syncs, and then sends. Set BURSTMESH_REWRITE_TRANSCRIPTS=1 to record them.
"""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from burstmesh.mesh.consensus import paxos
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.training.record import SlotId, StepRecord

TRANSCRIPT_PATHS = sorted(Path(__file__).with_name("transcripts").glob("*.txt"))


def format_ballot(ballot):
    return f"{ballot.round}{ballot.leader}"


def format_record(record):
    return f"{record.step}:{record.gradient_hashes[0].decode()}/{record.checksum.decode()}"


def format_proposal(proposal):
    return f"{format_record(proposal.record)}@{format_ballot(proposal.ballot)}" if proposal else "-"


def format_state(state):
    incarnations = "".join(f"{name}{value}" for name, value in sorted(state.incarnations.items()))
    text = f"promised {format_ballot(state.promised)}, accepted {format_proposal(state.accepted)}"
    return f"{text}, incarnations {incarnations or '-'}" + ", recovering" * (not state.is_recovered)


def format_message(message):
    match message:
        case paxos.Prepare():
            detail = format_ballot(message.ballot)
        case paxos.Accept():
            detail = format_proposal(message.proposal)
        case paxos.Accepted():
            detail = f"{message.step}@{format_ballot(message.ballot)}"
        case paxos.Recover():
            detail = f"incarnation {message.incarnation}"
        case _:
            detail = format_state(message.state)
    return f"{type(message).__name__}({detail})"


class Cluster:
    """Each public method is a command. A member receives its own messages at once."""

    def __init__(self):
        self.output = []
        self._cores, self._disks, self._in_flight, self._start_count = {}, {}, [], 0

    def run_command(self, line):
        name, *arguments = line.split()
        getattr(self, name)(*arguments)
        for core in self._cores.values():
            self._flush_core(core)

    def create_members(self, *names):
        self._names = names
        for name in names:
            self._disks[name] = VoteState(incarnations=dict.fromkeys(names, 1), is_recovered=True)
            self.restart_member(name, "current")
            self._cores[name].take_output()

    def restart_member(self, name, disk):
        """`disk` is "current" after a process restart, "unproven" after a reboot, or "empty"."""
        state = VoteState() if disk == "empty" else self._disks[name]
        self._start_count += 1
        self._cores[name] = Consensus(name, state, disk == "current", 100 * self._start_count)
        self._cores[name].advance(state.head, self._names, 0, True)

    def start_campaign(self, name):
        self._cores[name].campaign(max(core.state.promised for core in self._cores.values()))

    def propose_record(self, name, gradient, checksum):
        core = self._cores[name]
        fields = (core.step, b"", b"", 0, (gradient.encode(),), 0.0, None, 0.0, 0.0)
        core.propose(StepRecord(*fields, checksum.encode()))

    def evaluate_gradient(self, name, checksum):
        """The member stores the gradient that it needs, and computes `checksum` from it."""
        record = self._cores[name].get_needed_record()
        self._cores[name].mark_stored(record, record == replace(record, checksum=checksum.encode()))

    def commit_step(self, name):
        core = self._cores[name]
        core.advance(SlotId(core.chosen.step), self._names, 0, True)

    def retransmit_request(self, name):
        self._cores[name].retransmit()

    def deliver_messages(self, senders, recipients):
        for sender, recipient, message in self._take_messages(senders, recipients):
            self._cores[recipient].handle_message(sender, message)

    def drop_messages(self, senders, recipients):
        self._take_messages(senders, recipients)

    def show_members(self):
        for name, core in self._cores.items():
            role = "leader" if core.is_leader else "candidate" if core.ballot else "follower"
            records = {"needs": core.get_needed_record(), "chose": core.chosen}
            details = [f"{verb} {format_record(r)}" for verb, r in records.items() if r]
            role = "recovering" if core.is_recovering else role
            self.output.append(", ".join([f"{name} is {role}", *details]))

    def _take_messages(self, senders, recipients):
        taken = [item for item in self._in_flight if item[0] in senders and item[1] in recipients]
        assert taken, f"no message from {senders} to {recipients} is in flight"
        self._in_flight = [item for item in self._in_flight if item not in taken]
        return taken

    def _flush_core(self, core):
        state, messages = core.take_output()
        if state:
            self._disks[core.name] = state
            self.output.append(f"{core.name} syncs {format_state(state)}")
        recipients = {}
        for recipient, message in messages:
            recipients.setdefault(format_message(message), []).append(recipient)
            if recipient == core.name:
                core.handle_message(recipient, message)
            else:
                self._in_flight.append((core.name, recipient, message))
        self.output += [f"{core.name} -> {''.join(n)} {text}" for text, n in recipients.items()]
        if messages:
            self._flush_core(core)


@pytest.mark.parametrize("path", TRANSCRIPT_PATHS, ids=lambda path: path.stem)
def test_transcript(path):
    cluster = Cluster()
    for line in path.read_text().splitlines():
        if not line or line.startswith(("#", "> ")):
            cluster.output.append(line)
        if line.startswith("> "):
            cluster.run_command(line[2:])
    if os.environ.get("BURSTMESH_REWRITE_TRANSCRIPTS"):
        path.write_text("\n".join(cluster.output) + "\n")
    assert cluster.output == path.read_text().splitlines()
