"""A founder that has joined before the founders were final, and lacks founders.toml."""

import asyncio
import shutil
import subprocess

import pytest
import uvloop

from burstmesh.config.members import load_members
from burstmesh.directory.invitations import load_invitations
from burstmesh.doctor.checks import check_peer
from burstmesh.errors import UnavailableError
from burstmesh.peer.joining.client import fetch_founders, join_mesh
from burstmesh.peer.joining.founding import complete_founding, is_founding
from tests.net.nodes import run_on_loop
from tests.peer.test_guest_sessions import serve_guests
from tests.support.deployment import reserve_address
from tests.support.guests import call_command
from tests.support.runs import CLI_COMMAND


@pytest.fixture
def directories(deployment):
    """Return those of the inviter, whose peer is down, and of the founders that have joined."""

    async def found_mesh():
        founding = asyncio.create_task(complete_founding(a))
        for directory, token in tokens.items():
            await join_mesh(token, directory, reserve_address(), None, 60)
        await founding

    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    a, b, c = (deployment.directory / name for name in "abc")
    tokens = {directory: call_command("invite", a, directory.name) for directory in (b, c)}
    uvloop.run(found_mesh())
    assert len(load_members(b / "members.toml")) == 2
    return a, b, c


def list_link_findings(directory, wait_s):
    return {f.subject: f.level for f in check_peer(directory, 1, wait_s) if "link" in f.subject}


def start_doctor(deployment, directory):
    command = [*CLI_COMMAND, "doctor", directory, "--wait-s", "600"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    deployment.cleanups.enter_context(process)
    deployment.cleanups.callback(process.terminate)
    assert any("disk:" in line for line in process.stdout)


@pytest.mark.parametrize("command", ["peer", "doctor"])
def test_copied_founders_replace_the_provisional_members(directories, command):
    a, b, _ = directories
    shutil.copy(a / "founders.toml", b)
    if command == "doctor":
        assert list_link_findings(b, 0.1).keys() == {"link to a", "link to c"}
    elif is_founding(b):
        uvloop.run(complete_founding(b))
    assert load_members(b / "members.toml") == load_members(a / "members.toml")
    assert not is_founding(b)


def test_copied_members_of_a_later_step_are_kept(directories):
    a, b, _ = directories
    text = "membership_step = 7\n" + (b / "members.toml").read_text()
    (b / "members.toml").write_text(text)
    shutil.copy(a / "founders.toml", b)
    uvloop.run(complete_founding(b))
    assert (b / "members.toml").read_text() == text


@run_on_loop
async def test_provisional_reply_replaces_no_members(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    a, b = deployment.directory / "a", deployment.directory / "b"
    token = call_command("invite", a, "b")
    with serve_guests(a):
        await join_mesh(token, b, None, None, 60)
        (b / "members.toml").write_text(text := (b / "members.toml").read_text() + "# Copied\n")
        assert await fetch_founders(b, 60)
    assert (b / "members.toml").read_text() == text


def test_doctors_of_stopped_founders_check_all_links(deployment, directories, monkeypatch):
    monkeypatch.setattr("burstmesh.doctor.links.PROBE_TIMEOUT_S", 120)
    a, b, c = directories
    start_doctor(deployment, c)
    start_doctor(deployment, a)
    assert list_link_findings(b, None) == {"link to a": "ok", "link to c": "ok"}


def test_inviters_doctor_leaves_an_unused_token_to_its_peer(deployment, directories, tmp_path):
    a, b, _ = directories
    token = call_command("invite", a, "d")
    start_doctor(deployment, a)
    assert uvloop.run(fetch_founders(b, 120)) is None
    with pytest.raises(UnavailableError, match="its peer must be running"):
        uvloop.run(join_mesh(token, tmp_path / "d", None, None, 4))
    assert not load_invitations(a)["d"].redemption
