"""Seeded sequences of commands, restores and forks, against what the operators were told.

No withdrawn key or revoked credential is admitted, and every report of success is true.
"""

import contextlib
import dataclasses
import random
from collections import Counter
from pathlib import Path

import pytest

from burstmesh.config.members import Member, load_members
from burstmesh.directory.members import describe_member, read_membership
from burstmesh.errors import InputError
from burstmesh.peer.joining import founding
from burstmesh.storage.reader import read_steps
from tests.support.credentials import dial_pool, issue_credential, remove_boot_files
from tests.support.decisions import load_amendment_approval, load_member_approval, wait_for_logs
from tests.support.deployment import reserve_address
from tests.support.guests import call_command, copy_directory, create_guest, redeem_token
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress
from tests.support.runs import run_cli


@dataclasses.dataclass
class IssuedToken:
    text: str
    inviter_name: str
    name: str
    is_withdrawn: bool = False
    guest: Member | None = None


class Operators:
    """The tokens as their operators know them, which no restore changes."""

    def __init__(self, seed):
        self.random, self.tokens, self.counts = random.Random(seed), [], Counter()

    def invite_lab(self, directory, name, withdraws):
        """Return whether the command has reported success."""
        try:
            output = call_command("invite", directory, name, *["--withdraw"] * withdraws)
        except InputError:
            return False
        for token in self.tokens:
            token.is_withdrawn |= (token.inviter_name, token.name) == (directory.name, name)
        if not withdraws:
            self.tokens.append(IssuedToken(output, directory.name, name))
        self.counts["withdrawal" if withdraws else "invitation"] += 1
        return True

    def join_lab(self, mesh_directory):
        """Use a recent token with its key, or a new one. Return the token if that was accepted."""
        token = self.random.choice(self.tokens[-self.random.choice([1, 1, 4]) :])
        guest = self.random.choice([token.guest, None]) or create_guest(token.name)
        try:
            redeem_token(mesh_directory / token.inviter_name, token.text, guest)
        except InputError:
            self.counts["refused join"] += 1
            return None
        assert not token.is_withdrawn and token.guest in (None, guest)
        token.guest = guest
        self.counts["join"] += 1
        return token


def test_founders_have_no_withdrawn_key(deployment, tmp_path):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    directory, counts = deployment.directory / "a", Counter()
    initial = copy_directory(directory, tmp_path / "initial")
    for seed in range(40):
        operators = Operators(seed)
        rng = operators.random
        copy_directory(initial, directory)
        for index in range(40):
            action = rng.choices(["invite", "withdraw", "join", "found"], [3, 2, 5, 2])[0]
            if action in ("invite", "withdraw"):
                name = rng.choice("bc")
                if operators.invite_lab(directory, name, action == "withdraw"):
                    assert all(m.name != name for m in load_members(directory / "members.toml"))
            elif action == "join" and operators.tokens:
                operators.join_lab(deployment.directory)
            elif action == "found":
                founding._save_founders(directory)
            valid_guests = [token.guest for token in operators.tokens if not token.is_withdrawn]
            founders = load_members(directory / "founders.toml")
            assert all(founder in valid_guests for founder in founders[1:]), (seed, index)
        counts += operators.counts + Counter(founding=len(founders) > 1)
    assert all(counts[kind] >= 10 for kind in ("founding", "join", "refused join", "withdrawal"))


def try_amend(directory):
    """Return False if `amend` fails, as it does until the log has the latest change of members."""
    try:
        call_command("amend", directory)
    except InputError as error:
        print(error)
        return False
    return True


class RunningMesh:
    """Three running labs. A guest never starts, so at most one is a member."""

    def __init__(self, deployment, root, seed):
        self.operators, self.root, self.directory = Operators(seed), root, deployment.directory
        self.random, self.counts = self.operators.random, self.operators.counts
        deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abc"))
        self.peers = [deployment.start_peer(n, worker_count=int(n == "c")) for n in "abc"]
        self.members = read_membership(self.peers[0].directory)[1]
        self.approved_guests: dict[str, set[Member]] = {name: set() for name in "abc"}
        """The keys for which each operator has asked, and has not been told of a withdrawal."""
        self.credentials: dict[Path, str] = {}
        """The expected result of dialling lab a with each."""
        self.backups: list[Path] = []

    def invite_lab(self, withdraws=False):
        directory = self.random.choice(self.peers[:1] * 3 + self.peers).directory
        if self.operators.invite_lab(directory, "d", withdraws):
            assert len(self.members) == 3
            self.approved_guests[directory.name].clear()

    def withdraw_token(self):
        self.invite_lab(withdraws=True)

    def join_lab(self):
        if self.operators.tokens and (token := self.operators.join_lab(self.directory)):
            self.approved_guests[token.inviter_name].add(token.guest)

    def change_members(self):
        if len(self.members) > 3:
            for peer in self.peers:
                call_command("members", "remove", peer.directory, "d")
            self.counts["removal"] += 1
            return
        directory = self.random.choice(self.peers).directory
        with contextlib.suppress(InputError):
            output = call_command("members", "add", directory, "d")
            guest = load_member_approval(directory).members[-1]
            assert describe_member(guest) in output
            assert any(guest in guests for guests in self.approved_guests.values())
            self.approved_guests[directory.name] = {guest}

    def revoke_credentials(self):
        directory = self.peers[0].directory
        valid_paths = [path for path, result in self.credentials.items() if result == "admitted"]
        revoked_paths, options = valid_paths, ["--revoke-all"]
        if valid_paths and self.random.random() < 0.7:
            revoked_paths = [self.random.choice(valid_paths)]
            options = ["--revoke", *revoked_paths]
        call_command("credential", directory, *options)
        self.credentials |= dict.fromkeys(revoked_paths, "revoked")
        wait_for_logs(*(peer.directory for peer in self.peers))
        for _ in range(2):
            path = issue_credential(directory, self.root / f"credential-{len(self.credentials)}")
            self.credentials[path] = "admitted"

    def save_backup(self):
        kill_peer(peer := self.peers[0])
        self.backups.append(copy_directory(peer.directory, self.root / f"{len(self.backups)}"))
        peer.start()

    def restore_backup(self):
        kill_peer(peer := self.peers[0])
        copy_directory(self.random.choice(self.backups), peer.directory)
        if self.random.random() < 0.7:
            remove_boot_files(peer.directory)
        peer.start()
        self.check_credentials()  # At once, while the peer may still lack the members' copy.

    def fork_mesh(self):
        """The fork replaces its parent, with none of its tokens, approvals or credentials."""
        if len(self.members) > 3:  # The fork's first start would need the guest.
            self.change_members()
            self.check_members()
        for peer in self.peers:
            kill_peer(peer)
        heads = [len(read_steps(peer.directory)) for peer in self.peers]
        step = max(heads)
        self.directory = self.root / f"fork-{step}"
        for peer, head in zip(self.peers, heads, strict=True):
            parent, peer.directory = peer.directory, self.directory / peer.directory.name
            run_cli(
                "fork",
                parent,
                "--step",
                step,
                "--dir",
                peer.directory,
                *["--fetch"] * (head < step),
            )
            self.approved_guests[parent.name].clear()
        for token in self.operators.tokens:
            token.is_withdrawn = True
        self.credentials = dict.fromkeys(self.credentials, "revoked")
        self.backups = [copy_directory(self.peers[0].directory, self.root / "0")]
        # `fork` approves no list for a lab that has neither logged nor voted for `step`.
        unapproved = [p.directory for p in self.peers if not load_amendment_approval(p.directory)]
        lagging = [p.directory for p, head in zip(self.peers, heads, strict=True) if head < step]
        assert set(unapproved) <= set(lagging)
        for peer in self.peers:
            peer.start()
        for directory in unapproved:
            wait_until(lambda directory=directory: try_amend(directory))

    def check_credentials(self):
        assert {
            path: dial_pool(self.peers[0], path) for path in self.credentials
        } == self.credentials

    def check_members(self):
        wait_for_progress(*self.peers)
        wait_for_logs(*(peer.directory for peer in self.peers))
        wait_for_progress(*self.peers)
        step, members = read_membership(self.peers[2].directory)
        if len(members) > len(self.members):
            assert sum(members[-1] in guests for guests in self.approved_guests.values()) >= 2
            self.counts["admission"] += 1
        elif len(members) < len(self.members):
            for guests in self.approved_guests.values():
                guests.discard(self.members[-1])
        self.members = members
        for peer in self.peers:
            approval = load_member_approval(peer.directory)
            if approval and approval.base == (step, 0):
                assert approval.members[-1] in self.approved_guests[peer.directory.name]


@pytest.mark.parametrize("seed", [0, 1, 2, 5, 6])
def test_running_mesh_admits_no_withdrawn_key_or_revoked_credential(deployment, tmp_path, seed):
    mesh = RunningMesh(deployment, tmp_path, seed)
    actions = [
        *[mesh.invite_lab, mesh.withdraw_token] * 8,
        *[mesh.join_lab] * 14,
        *[mesh.change_members] * 10,
        *[mesh.revoke_credentials, mesh.restore_backup] * 4,
        *[mesh.save_backup] * 3,
        mesh.fork_mesh,
    ]
    mesh.random.shuffle(actions)
    mesh.check_members()
    for action in [mesh.invite_lab, mesh.save_backup, mesh.join_lab, *actions]:
        print(action.__name__)
        action()
        mesh.check_members()
        mesh.check_credentials()
    print(mesh.counts)
    assert all(mesh.counts[kind] for kind in ("join", "refused join", "withdrawal"))
