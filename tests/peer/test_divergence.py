import re
import shlex
import textwrap
import tomllib
from statistics import median

import pytest
import tomli_w

from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from burstmesh.training.schedule import get_learning_rate
from tests.support.meshes import wait_until
from tests.support.runs import append_text, create_run, list_checksums, read_log, run_cli, write_run


@pytest.mark.parametrize("peer_count", [1, 2])
def test_a_diverged_run_halts_with_each_agreeing_lab_also_after_a_restart(tmp_path, peer_count):
    run_path = write_run(tmp_path, steps=20, optimizer={"learning_rate": 1e20, "warmup_steps": 0})
    options = ["--dir", tmp_path / "mesh", "--peers", peer_count, "--workers", 2]
    for _ in range(2):
        error = run_cli("local", run_path, *options, expected_status=2, timeout_s=120).stderr
        assert "the run has diverged" in error
        assert all(f"peer-{index}: step" in error for index in range(peer_count))
    assert 0 < len(read_log(tmp_path / "mesh" / "peer-0")) < 20


SCHEDULES = [
    {"schedule": "cosine"},
    {"schedule": "constant"},
    {"schedule": "linear", "min_learning_rate": 5e-3},
    {"schedule": "wsd", "decay_steps": 30, "min_learning_rate": 1e-3},
    {"schedule": "cosine", "warmup_steps": 38},
]


def get_advised_tables(message):
    return textwrap.dedent(message.partition("for example,\n")[2].partition("Then run")[0])


@pytest.mark.parametrize("optimizer", SCHEDULES)
def test_advice_divides_the_rate_of_every_later_step(tmp_path, optimizer):
    """The amendments of steps 34 and 39 are harmless, and that of step 36 is the cause."""
    amendments = [
        {"from_step": 34, "steps": 45, "optimizer": {"learning_rate": 8e-3}},
        {"from_step": 36, "optimizer": {"learning_rate": 1e25}},
        {"from_step": 39, "batch": {"sequences": 3}},
    ]
    settings = {"steps": 40, "model": {"layers": 1}, "batch": {"sequences": 32}}
    settings["optimizer"] = optimizer
    with pytest.raises(InputError, match="--step 32") as caught:
        run_reference(create_run(tmp_path, **settings, amendments=amendments), tmp_path / "run", 1)
    healthy = create_run(tmp_path, **settings, amendments=amendments[::2])
    run_path = write_run(tmp_path, **settings)
    append_text(run_path, get_advised_tables(str(caught.value)))
    rescued = load_run_config(run_path)
    assert (rescued.last_step, rescued.get_settings(45).batch.sequences) == (45, 3)
    for step in range(1, 46):
        expected = get_learning_rate(healthy, step) / (4 if step > 32 else 1)
        assert get_learning_rate(rescued, step) == pytest.approx(expected)


def write_planted_run(directory, rate=5.0, *later_amendments):
    """The rate of step 50 and later ones makes the loss large, but not infinite."""
    amendments = [{"from_step": 50, "optimizer": {"learning_rate": rate}}, *later_amendments]
    settings = {"model": {"layers": 1, "family": "llama"}, "batch": {"sequences": 4}}
    optimizer = {"schedule": "constant"}
    return write_run(directory, steps=176, optimizer=optimizer, amendments=amendments, **settings)


def test_lasting_divergence_halts_every_peer_and_the_printed_commands_rescue_it(tmp_path):
    run_path = write_planted_run(tmp_path)
    mesh = LocalMesh(
        load_run_config(run_path), tmp_path / "mesh", MeshSettings(worker_counts=[1] * 3)
    )
    with mesh:
        assert [peer.process.wait(300) for peer in mesh.peers] == [2] * 3
    with pytest.raises(InputError, match="the 96 steps up to step 144"):
        run_reference(load_run_config(run_path), tmp_path / "reference", 1)
    for peer in mesh.peers:
        assert list_checksums(peer.directory) == list_checksums(tmp_path / "reference")

    options = ["--dir", mesh.directory, "--peers", 3, "--workers", 1]
    message = run_cli("local", run_path, *options, expected_status=2).stderr
    settings = tomllib.loads(run_path.read_text()) | tomllib.loads(get_advised_tables(message))
    run_path.write_text(tomli_w.dumps(settings))
    commands = re.findall(r"(?m)^  burstmesh (.*)", message.replace("RUN.toml", str(run_path)))
    for command in commands:
        run_cli(*shlex.split(command))
    steps = read_steps(tmp_path / "mesh-fork/peer-0")
    assert len(steps) == 176
    assert median(s.loss for s in steps[-16:]) < median(s.loss for s in steps[32:48])


def test_spike_that_recovers_does_not_halt(tmp_path):
    run_path = write_planted_run(
        tmp_path, 1.0, {"from_step": 51, "optimizer": {"learning_rate": 0.03}}
    )
    run_cli("local", run_path, "--dir", tmp_path / "mesh", "--peers", 2, "--workers", 1)
    losses = [step.loss for step in read_steps(tmp_path / "mesh/peer-0")]
    assert len(losses) == 176
    assert median(losses[48:64]) > median(losses[32:48]) + 1


def test_a_majority_overrides_the_halt(tmp_path):
    run = load_run_config(write_planted_run(tmp_path))
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1] * 3)) as mesh:
        assert [peer.process.wait(300) for peer in mesh.peers] == [2] * 3
        first, second, third = mesh.peers
        keys = re.search(r"with (from_step = \d+) and (\w+ = \d+)", first.read_output()).groups()

        def approve_override(peer):
            append_text(peer.directory / "run.toml", "\n".join(["[[amendments]]", *keys]))
            run_cli("amend", peer.directory)

        approve_override(first)
        for peer in mesh.peers:
            peer.start()
        wait_until(lambda: (s := third.get_status()) and all(m.is_voting for m in s.members))
        status = fetch_status(third.directory)
        assert (status.step, status.last_step, status.is_healthy) == (144, 176, False)
        assert "the run has diverged" in status.waiting_for
        approve_override(second)
        mesh.wait_for_step()
