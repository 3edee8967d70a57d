"""Labs join with tokens, as separate processes, and train like the reference."""

import shutil
import signal
import subprocess
import sys

import pytest
from msgspec.structs import replace

from burstmesh.config.loader import load_run_config
from burstmesh.config.members import load_members
from burstmesh.directory.invitations import accepts_founders, load_invitations
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.net.invitation import Token, format_invitation_token, parse_invitation_token
from burstmesh.peer.joining.run_files import is_run_file
from burstmesh.storage.reader import StoredRun
from tests.support.connect_proxy import serve_proxy
from tests.support.custom_models import requires_cgroups, write_custom_run
from tests.support.decisions import load_member_approval
from tests.support.deployment import get_relays, read_output, reserve_address
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress
from tests.support.runs import append_text, run_cli, write_run

KILLED_JOIN = """
import os, signal
from burstmesh.cli.main import main
from burstmesh.net.connection import Connection

receive_message = Connection.receive_message

async def receive_until_killed(self, protocol):
    message = await receive_message(self, protocol)
    if type(message).__name__ == os.environ["LAST_MESSAGE"]:
        os.kill(os.getpid(), signal.SIGKILL)
    return message

Connection.receive_message = receive_until_killed
main()
"""


def invite_lab(deployment, inviter_name, name, *options):
    return run_cli("invite", deployment.directory / inviter_name, name, *options).stdout.strip()


def join_lab(deployment, token, name, *options, **keywords):
    return run_cli("join", token, "--dir", deployment.directory / name, *options, **keywords)


def check_refusal(deployment, token, expected_text, *options):
    assert expected_text in join_lab(deployment, token, "other", *options, expected_status=2).stderr
    assert not (deployment.directory / "other").exists()


def test_founders_join_in_three_commands_with_their_own_corpus(deployment, tmp_path):
    deployment.hole_punching = False
    write_run(tmp_path, steps=100_000, evaluation={"sequences": 2})
    append_text(deployment.run_path, "[[amendments]]\nfrom_step = 2\nbatch.sequences = 5\n")
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    (tmp_path / "large-disk").mkdir()
    (deployment.directory / "a/data").symlink_to(tmp_path / "large-disk")
    tokens = {name: invite_lab(deployment, "a", name) for name in ("b", "c", "absent")}
    a = deployment.start_peer("a", worker_count=0)
    corpus = shutil.copytree(tmp_path / "corpus", tmp_path / "copy [1]")
    join_lab(deployment, tokens["b"], "b", "--corpus", corpus)
    assert "joined: absent, c." in run_cli("doctor", deployment.directory / "b").stdout
    b = deployment.start_peer("b")
    with pytest.raises(InputError, match="once all invited founders have joined"):
        read_membership(b.directory)

    kill_peer(a)
    a.start()
    check_refusal(deployment, tokens["b"], "has been used with another key")
    join_lab(deployment, tokens["c"], "c")
    c = deployment.start_peer("c")
    wait_until(lambda: "have joined: absent." in read_output(c))
    assert "have joined: absent." in run_cli("status", a.directory, expected_status=2).stderr
    run_cli("doctor", a.directory)
    run_cli("invite", a.directory, "absent", "--withdraw")
    wait_until(lambda: get_relays(b) == {"c": "a"})
    wait_for_progress(a, b, c)
    assert read_membership(c.directory) == (0, load_members(a.directory / "members.toml"))
    assert "ok       link to c: through relay a" in run_cli("doctor", b.directory).stdout
    deployment.check_reference()


def test_lab_behind_a_proxy_joins_a_firewalled_inviter_and_needs_the_majority(deployment):
    address = reserve_address()
    deployment.run_init(f"--peer=r={address}", "--peer=a")
    r, a = map(deployment.start_peer, "ra")
    wait_for_progress(r, a)
    ports = {address: int(address.rpartition(":")[2])}
    proxy = deployment.cleanups.enter_context(serve_proxy(ports))
    environment, token = {"BURSTMESH_PROXY": proxy.url}, invite_lab(deployment, "a", "b")
    output = join_lab(deployment, token, "b", environment=environment).stdout
    assert proxy.requested_addresses
    b = deployment.start_peer("b", **environment)
    wait_until(lambda: "certificate is not accepted" in read_output(r))
    wait_for_progress(r, a)
    assert len(read_membership(a.directory)[1]) == 2

    run_cli("amend", r.directory, "--approve", output.split("--approve ")[1][:8])
    wait_until(lambda: get_relays(b) == {"a": "r"})
    wait_for_progress(r, a, b)

    for peer in (r, a):
        run_cli("members", "remove", peer.directory, "b")
    wait_until(lambda: len(read_membership(a.directory)[1]) == 2)
    (deployment.directory / "again").mkdir()
    for path in b.directory.glob("*.pem"):
        shutil.copy(path, deployment.directory / "again")
    assert "removed this key" in join_lab(deployment, token, "again", expected_status=2).stderr
    deployment.check_reference()


def test_used_expired_replaced_and_altered_tokens_are_refused(deployment, monkeypatch):
    address = reserve_address()
    deployment.run_init(f"--peer=a={address}", "--peer=b")
    expired = invite_lab(deployment, "a", "late", "--lifetime-hours", 1e-6)
    replaced, token = (invite_lab(deployment, "a", "c") for _ in range(2))
    a, _ = (deployment.start_peer(name, worker_count=0) for name in "ab")
    check_refusal(deployment, expired, "has expired")
    check_refusal(deployment, replaced, "withdrawn or replaced")
    check_refusal(deployment, token[:-1], "incomplete or altered")
    check_refusal(deployment, token, "have the same address", "--address", address)
    for changes, expected_text in [
        ({"name": "late"}, "not the current one for 'late'"),
        ({"inviter_digest": "0" * 32}, "cannot reach the inviter"),
    ]:
        altered = format_invitation_token(replace(parse_invitation_token(token), **changes))
        check_refusal(deployment, altered, expected_text, "--timeout-s", 0)
    assert not any(item.redemption for item in load_invitations(a.directory).values())

    for message_name in ("Offer", "FilePiece"):
        monkeypatch.setenv("LAST_MESSAGE", message_name)
        command = [sys.executable, "-c", KILLED_JOIN, "join", token, "--dir", a.directory / "../c"]
        assert subprocess.run(command).returncode == -signal.SIGKILL
    kill_peer(a)
    run_cli("members", "withdraw", a.directory)
    a.start()
    check_refusal(deployment, token, "has been used with another key")
    output = join_lab(deployment, token, "c").stdout
    assert "members add PEER_DIR c" in output and "--approve DIGEST`" in output
    assert load_member_approval(a.directory) is None
    assert not list((deployment.directory / "c").glob(".*"))

    run_cli("members", "add", a.directory, "c")
    join_lab(deployment, invite_lab(deployment, "a", "d"), "d")
    expected = load_members(deployment.directory / "c/members.toml")
    assert load_member_approval(a.directory).members == expected


@requires_cgroups
def test_founder_receives_a_custom_model_and_its_weights_through_a_standalone_relay(
    deployment, tmp_path, monkeypatch
):
    deployment.hole_punching = False
    source = (
        "import pathlib\nSCALE = float(pathlib.Path(__file__).with_name('scale.txt').read_text())\n"
        "def activate(hidden):\n    return SCALE * hidden.tanh()\n"
    )
    (tmp_path / "scale.txt").write_text("1.5")
    write_custom_run(tmp_path, monkeypatch, source, {"source_files": ["scale.txt"]}, steps=100_000)
    run_path, base = deployment.run_path, tmp_path / "base"
    run_cli("reference", run_path, "--dir", tmp_path / "first", "--until-step", 1, "--processes", 1)
    run_cli("export", tmp_path / "first", "--output", base, "--no-tokenizer")
    run_path.write_text(run_path.read_text().replace("[model]", '[model]\ninit_from = "./base"'))
    address = reserve_address()
    deployment.run_init("--peer=a", f"--relay=east={address}", "--invite")
    token = invite_lab(deployment, "a", "b")
    deployment.start_relay("east", address)
    a = deployment.start_peer("a", worker_count=0)
    environment = {"PYTHONPATH": ""}
    join_lab(deployment, token, "b", environment=environment)
    b = deployment.start_peer("b", **environment)
    wait_until(lambda: get_relays(b) == {"a": address}, timeout_s=300)
    wait_for_progress(a, b)
    deployment.check_reference()
    assert str(base) not in (b.directory / "run.toml").read_text()
    options = ["--output", tmp_path / "model", "--no-tokenizer"]
    run_cli("export", b.directory, *options, environment=environment)

    fork, step = tmp_path / "fork", StoredRun(b.directory).held_step
    run_cli("fork", b.directory, "--step", step, "--dir", fork, environment=environment)
    shutil.rmtree(b.directory)
    assert load_run_config(fork / "run.toml").model.init_from == str(fork / "init-from")
    run_cli("invite", fork, "c", environment=environment)


def test_relay_that_first_starts_while_the_inviter_is_down_admits_the_founders(deployment):
    deployment.hole_punching = False
    addresses = {name: reserve_address() for name in ("east", "west")}
    deployment.run_init("--peer=a", "--invite", *(f"--relay={n}={a}" for n, a in addresses.items()))
    tokens = {name: invite_lab(deployment, "a", name) for name in "bc"}
    east = deployment.start_relay("east", addresses["east"])
    a = deployment.start_peer("a", worker_count=0)
    for name, token in tokens.items():
        join_lab(deployment, token, name)
    b, c = map(deployment.start_peer, "bc")
    wait_for_progress(a, b, c)
    kill_peer(a)
    kill_peer(east)
    west = deployment.start_relay("west", addresses["west"])
    wait_until(lambda: get_relays(b) == {"c": addresses["west"]})
    assert "admits only a" in read_output(west)
    wait_for_progress(b, c)
    deployment.check_reference()


def test_invite_refuses_a_member_an_unreachable_inviter_and_a_lone_run(deployment):
    deployment.run_init("--peer=a", "--invite")
    directory = deployment.directory / "a"
    assert "already a member" in run_cli("invite", directory, "a", expected_status=2).stderr
    assert "no address and no relay" in run_cli("invite", directory, "b", expected_status=2).stderr
    assert not load_invitations(directory)
    deployment.run_init(f"--peer=lone={reserve_address()}")
    directory = deployment.directory / "lone"
    message = run_cli("invite", directory, "b", expected_status=2).stderr
    assert "several for life" in message and "init --invite" in message
    assert not load_invitations(directory)


def test_inviter_without_an_invitation_never_trains_alone(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    a = deployment.start_peer("a")
    wait_until(lambda: "once another founder has joined" in read_output(a))
    assert "another founder" in run_cli("status", a.directory, expected_status=2).stderr
    assert not (a.directory / "data").exists()
    arguments = [deployment.run_path, "--dir", deployment.directory, "--peer=b", "--peer=c"]
    assert "one --peer" in run_cli("init", *arguments, "--invite", expected_status=2).stderr


def test_early_backup_of_the_inviter_needs_the_final_founders(deployment, tmp_path):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    backup = shutil.copytree(deployment.directory / "a", tmp_path / "backup")
    token = invite_lab(deployment, "a", "b")
    a = deployment.start_peer("a", worker_count=0)
    join_lab(deployment, token, "b")
    wait_until(lambda: len(load_members(a.directory / "members.toml")) == 2)
    kill_peer(a)
    shutil.copy(a.directory / "members.toml", backup)
    assert "founders.toml is from before" in run_cli("peer", backup, expected_status=2).stderr
    shutil.copy(a.directory / "founders.toml", backup)
    assert not accepts_founders(backup)


def test_every_changed_character_of_a_token_is_detected():
    token = Token(bytes(32), "name", "0" * 32, ("host:1",))
    text = format_invitation_token(token)
    assert parse_invitation_token(f"{text[:40]}\n {text[40:]}\n") == token
    for index, character in enumerate(text):
        with pytest.raises(InputError, match="altered"):
            parse_invitation_token(text[:index] + "AB"[character == "A"] + text[index + 1 :])


@pytest.mark.parametrize(
    "name", ["key.pem", "peer.toml", "model-code/../key.pem", "/a", "data/log"]
)
def test_inviter_cannot_supply_other_files(name):
    assert not is_run_file(name)
