"""What operators do to a running mesh of real peers: membership, restarts and wrong settings."""

import shutil

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from tests.support.meshes import write_reference
from tests.support.running_peers import (
    get_status,
    kill_peer,
    start_joiner,
    wait_for_progress,
    wait_for_status,
)
from tests.support.runs import run_cli, write_run


@pytest.fixture
def mesh(tmp_path):
    run_path = write_run(tmp_path, steps=1_000_000, model={"layers": 1})
    settings = MeshSettings(worker_counts=[1, 1, 1])
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(3)
        yield mesh
    directories = [peer.directory for peer in mesh.peers]
    last_step = max(len(read_steps(directory)) for directory in directories)
    run_cli("verify", *directories, write_reference(run_path, "--until-step", last_step))


def test_member_that_only_dials_out_joins_and_another_leaves(mesh):
    first, second, third = mesh.peers
    joiner = start_joiner(mesh, "newcomer")
    addition = ["newcomer", "--certificate", joiner.directory / "certificate.pem"]
    run_cli("members", "add", first.directory, *addition)
    assert "add newcomer" in run_cli("members", "list", first.directory).stdout
    wait_for_status(first, lambda status: status.refusals)
    wait_for_progress(first)
    assert (get_status(first).membership_step, read_steps(joiner.directory)) == (0, [])

    run_cli("members", "add", second.directory, *addition)
    wait_for_progress(first, second, third, joiner)
    assert "newcomer" in (third.directory / "members.toml").read_text()

    for peer in (first, second, joiner):
        run_cli("members", "remove", peer.directory, third.name)
    wait_for_status(joiner, lambda status: len(status.members) == 3)
    # Two of the three remaining members suffice only if the newcomer votes.
    kill_peer(first)
    wait_for_progress(second, joiner)
    assert get_status(third).step <= get_status(joiner).membership_step


def test_lost_peer_is_replaced_with_a_new_key(mesh):
    first, second, lost = mesh.peers
    kill_peer(lost)
    joiner = start_joiner(mesh, f"{lost.name}={load_peer_config(lost.directory).listen}")
    for peer in (first, second):
        certificate = joiner.directory / "certificate.pem"
        run_cli("members", "replace", peer.directory, lost.name, "--certificate", certificate)
    wait_for_progress(first, second, joiner)
    kill_peer(second)
    wait_for_progress(first, joiner)

    kill_peer(joiner)
    lost.start()
    wait_for_status(first, lambda status: "certificate" in (status.members[2].error or ""))
    assert "no majority: 1 of 3" in get_status(first).waiting_for


def test_peer_with_another_config_is_refused_by_field(mesh):
    first, second, third = mesh.peers
    kill_peer(third)
    run_path = third.directory / "run.toml"
    original_text = run_path.read_text()
    run_path.write_text(original_text.replace("learning_rate = 0.01", "learning_rate = 0.02"))
    assert "optimizer.learning_rate" in run_cli("peer", third.directory, expected_status=2).stderr

    shutil.rmtree(third.directory / "data")
    third.start()
    wait_for_status(first, lambda s: "optimizer.learning_rate" in (s.members[2].error or ""))
    wait_for_status(third, lambda s: "optimizer.learning_rate" in (s.members[0].error or ""))
    wait_for_progress(first, second)

    kill_peer(third)
    run_path.write_text(original_text)
    third.start()
    wait_for_progress(first, third)


def test_two_of_three_resume_after_a_restart_but_not_after_a_reboot(mesh):
    first, second, third = mesh.peers
    for peer in mesh.peers:
        wait_for_status(peer, lambda status: status.is_current)
    for peer in mesh.peers:
        kill_peer(peer)
    first.start()
    second.start()
    wait_for_progress(first, second)

    kill_peer(second)
    shutil.rmtree(get_vote_digest_path(second.directory))
    second.start()
    expected_wait = "recovering: needs replies from 2 others, missing peer-2"
    wait_for_status(second, lambda status: status.waiting_for == expected_wait)
    wait_for_status(first, lambda status: status.waiting_for.startswith("no majority: 1 of 3"))

    third.start()
    wait_for_progress(first, second)
