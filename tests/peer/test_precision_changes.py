"""Amendments between "mixed" and "int8": every way to compute a step gives one checksum."""

import itertools
import signal
import sys

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.directory.divergence_report import build_fork_amendments
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import create_engine
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.local_workers import inject_worker_faults, read_worker_events
from burstmesh.testbed.worker_events import count_faults
from burstmesh.testbed.worker_faults import STANDARD_FAULTS, WorkerFaults
from burstmesh.worker.planner import plan_memory
from tests.support import threaded_worker
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import append_text, create_run, list_checksums, run_cli, write_run

DIRECTIONS = [("mixed", "int8"), ("int8", "mixed")]


def train_reference(directory, **overrides):
    run_reference(create_run(directory, **overrides), directory / "reference", 1)
    return list_checksums(directory / "reference")


@pytest.mark.parametrize(("first", "second"), DIRECTIONS)
def test_precision_changes_exactly_at_from_step(tmp_path, first, second):
    def train_amended(name, from_step):
        amendments = [{"from_step": from_step, "precision": second}]
        return train_reference(tmp_path / name, precision=first, amendments=amendments)

    unchanged = train_reference(tmp_path / "first", precision=first)
    changed = train_amended("later", 3)
    assert changed[:2] == unchanged[:2]
    assert changed[2] != unchanged[2]
    assert train_amended("at-once", 1) == train_reference(tmp_path / "second", precision=second)


@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize(("width", "context_length"), [(64, 16), (576, 2048), (1024, 1024)])
def test_one_memory_plan_serves_both_precisions(tmp_path, family, width, context_length):
    model = {"width": width, "heads": 8, "context_length": context_length, "vocab_size": 50257}
    results = []
    for precision in ("mixed", "int8"):
        run = create_run(tmp_path, precision=precision, model={"family": family} | model)
        engine = create_engine(run)
        results.append(([s.memory for s in engine.stages], plan_memory(run, engine, 2 << 30)))
    assert results[0] == results[1]


@pytest.mark.parametrize(("first", "second"), DIRECTIONS)
def test_connected_workers_follow_an_approved_change(tmp_path, first, second):
    run_path = write_run(tmp_path, steps=1_000_000, precision=first)
    configure_launcher = inject_worker_faults(WorkerFaults())
    settings = MeshSettings(worker_counts=[1, 1], configure_launcher=configure_launcher)
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        peer, other = mesh.peers
        mesh.wait_for_step(2)
        # Without a majority no step commits, so from_step cannot lapse.
        other.send_signal(signal.SIGKILL)
        other.wait_for_exit()
        step = max(map(len, mesh.read_steps())) + 5
        text = f'[[amendments]]\nfrom_step = {step}\nsteps = {step + 2}\nprecision = "{second}"\n'
        for directory in (peer.directory, other.directory):
            append_text(directory / "run.toml", text)
            run_cli("amend", directory)
        other.start()
        mesh.wait_for_step(step + 2)
    assert count_faults(read_worker_events(peer)).launches == 1
    append_text(run_path, text)
    assert list_checksums(peer.directory) == list_checksums(write_reference(run_path))
    assert f'precision = "{second}"' in run_cli("amend", peer.directory, "--list").stdout
    run_cli("verify", peer.directory, "--recompute", step + 1)


def test_only_a_model_from_scratch_has_7_bits_in_the_forward_pass(tmp_path):
    def read_first_step(name, version, **model):
        train_reference(tmp_path / name, precision="int8", numerics_version=version, model=model)
        return read_steps(tmp_path / name / "reference")[0]

    assert read_first_step("new-6", 6).loss != read_first_step("new-7", 7).loss
    run_cli("export", tmp_path / "new-7/reference", "--output", tmp_path / "base")
    old, new = (read_first_step(f"tuned-{v}", v, init_from=str(tmp_path / "base")) for v in (6, 7))
    assert old.loss == new.loss
    assert old.gradient_norm != new.gradient_norm
    run = load_run_config(tmp_path / "tuned-7/run.toml")
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        mesh.wait_for_step()
    assert list_checksums(mesh.peers[0].directory) == list_checksums(tmp_path / "tuned-7/reference")


@pytest.mark.parametrize(("version", "expected_status"), [(6, 0), (7, 2)])
def test_init_from_with_equal_weights_cannot_change_the_forward_bits(
    tmp_path, version, expected_status
):
    amendments = [{"from_step": 3, "precision": "int8"}]
    settings = {"numerics_version": version, "amendments": amendments}
    expected = train_reference(tmp_path / "whole", **settings)
    run, directory = create_run(tmp_path, **settings), tmp_path / "reference"
    run_reference(run, directory, 1, 0)
    run_cli("export", directory, "--output", tmp_path / "base")
    run_reference(run, directory, 1, 2)
    run_path = write_run(tmp_path, model={"init_from": str(tmp_path / "base")}, **settings)
    result = run_cli("reference", run_path, "--dir", directory, expected_status=expected_status)
    assert ("model.init_from" in result.stderr) == bool(expected_status)
    assert list_checksums(directory) == (expected[:2] if expected_status else expected)


def test_fork_retreats_to_mixed(tmp_path):
    run_path = write_run(tmp_path, precision="int8", steps=3)
    run_cli("fork", write_reference(run_path), "--step", 3, "--dir", tmp_path / "fork")
    append_text(run_path, '[[amendments]]\nfrom_step = 4\nsteps = 6\nprecision = "mixed"\n')
    run_cli("reference", run_path, "--dir", tmp_path / "fork", "--processes", 2)
    run_cli("verify", tmp_path / "fork", "--recompute", 5)
    amendments = [{"from_step": 4, "steps": 6, "precision": "mixed"}]
    expected = train_reference(tmp_path / "whole", precision="int8", steps=3, amendments=amendments)
    assert read_steps(tmp_path / "fork")[-1].checksum == expected[-1]


def test_rescue_drops_a_change_to_int8_that_may_be_the_cause(tmp_path):
    amendments = [{"from_step": 3, "precision": "int8"}]
    run = create_run(tmp_path, amendments=amendments)
    for healthy_step, expected in ((2, []), (3, ["int8"])):
        rescue = build_fork_amendments(run, 1, healthy_step)
        assert [a.precision for a in rescue if a.precision] == expected


def test_threaded_workers_on_different_instruction_sets_change_precision_under_faults(tmp_path):
    precisions = itertools.cycle(["int8", "mixed"])
    amendments = [{"from_step": step, "precision": next(precisions)} for step in range(3, 200, 3)]
    model = {"layers": 1, "width": 256, "ffn_width": 67, "context_length": 128}
    run_path = write_run(tmp_path, steps=100_000, model=model, amendments=amendments)
    isas, reports = get_supported_isas(), tmp_path / "reports"
    reports.mkdir()

    def get_worker_prefix(index):
        command = [sys.executable, "-P", threaded_worker.__file__, str(reports)]
        return ["env", f"BURSTMESH_MAX_ISA={isas[-1 - index % len(isas)]}", *command]

    settings = MeshSettings(
        worker_counts=[2] * max(3, len(isas)),
        launcher=LauncherConfig(worker_memory="400MiB", enforcement="rlimit"),
        configure_launcher=inject_worker_faults(STANDARD_FAULTS, 1, get_worker_prefix),
    )

    def count_worker_faults():
        return count_faults(event for peer in mesh.peers for event in read_worker_events(peer))

    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        # The kill timers follow the measured step time, so 40 steps need not contain a kill.
        wait_until(lambda: (faults := count_worker_faults()).kills and faults.slowdowns, 600)
        mesh.wait_for_step(last_step := max(40, *(len(log) + 3 for log in mesh.read_steps())))
    faults = count_worker_faults()
    assert (faults.out_of_memory, faults.errors) == (0, 0)
    assert {report.read_text() for report in reports.glob("*.txt")} == {"2 1"}
    expected = list_checksums(write_reference(run_path, "--until-step", last_step))
    assert len(expected) == last_step
    for peer in mesh.peers:
        assert list_checksums(peer.directory)[:last_step] == expected
