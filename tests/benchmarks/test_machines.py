"""The scenarios on separate machines: their report, and whole runs in network namespaces."""

import argparse
import importlib
import json
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from benchmarks.harness.network import Network
from benchmarks.harness.report import Report
from benchmarks.harness.workloads import MODELS
from benchmarks.hosts import add_targets
from benchmarks.machines import results
from benchmarks.machines.bundle import Bundle, load_bundle, load_bundle_run
from benchmarks.machines.records import Commit, HostKill, ReferenceRate, Sample, append_record
from burstmesh.config.members import load_members
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.monitoring.timeline import FORMAT_VERSION, TimelineEvent, TimelineFile
from burstmesh.storage.reader import StepSummary

ROOT = Path(__file__).parents[2]
TINY_OPTIONS = "--model 1m --hosts-per-lab 2 --workers-per-lab 200 --sequences 128"


def run_scenario(directory, name, options):
    paths = [f"--{key}={directory / key}" for key in ("directory", "bundle", "results")]
    command = [sys.executable, "-m", f"benchmarks.{name}", *options.split(), *paths]
    return json.loads(subprocess.check_output(command, cwd=ROOT).splitlines()[-1])


@pytest.fixture(scope="module")
def bundle_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prepared")
    run_scenario(directory, "hosts", f"prepare {TINY_OPTIONS} --steps 3 --peers 127.0.0.1:7000")
    return directory / "bundle"


@pytest.fixture
def arguments(tmp_path, bundle_directory):
    """Four steps are expected. The peer starts at time 100, and stops at 200."""
    for name, bytes_per_s in (("peer-0", 10**6), ("host-0", 2 * 10**6), ("host-1", 3 * 10**6)):
        for time in (100, 200):
            sample = Sample(time, time * bytes_per_s, 0, 4 * time, time, 50 << 20, 2 * time, time)
            write_record(tmp_path / f"{name}-machine/bundle/{name}/samples.jsonl", sample)
    return argparse.Namespace(bundle=bundle_directory, results=tmp_path, name=None, baseline=None)


def write_record(path, record):
    path.parent.mkdir(parents=True, exist_ok=True)
    append_record(path, record)


def write_commits(arguments, name, times, checksum="a"):
    path = arguments.results / f"{name}-machine/bundle/{name}/commits.jsonl"
    for step, time in enumerate(times, 1):
        write_record(path, Commit(StepSummary(step, checksum, 1, 896, 7, None, 1, 1, time)))
    return path


def get_targets(arguments):
    figures, report = results.summarize_run(arguments), Report("hosts")
    add_targets(arguments, report, figures)
    targets = json.loads(report.format_line())["targets"]
    return figures, {target["name"]: (target["value"], target["met"]) for target in targets}


@pytest.mark.parametrize("name", sorted(path.stem for path in ROOT.glob("benchmarks/[a-z]*.py")))
def test_scenario_can_be_imported(name):
    assert importlib.import_module(f"benchmarks.{name}").__doc__


def test_hosts_divide_the_workers_of_each_lab():
    bundle = Bundle(["a:1", "b:1"], "1m", 1, 1, 1, None, "2GB", [15, 15], [200, 200])
    pools = [bundle.get_host_pool(index) for index in range(30)]
    assert pools == [(lab, count) for lab in (0, 1) for count in [14] * 5 + [13] * 10]
    with pytest.raises(InputError, match="has 30 hosts"):
        bundle.get_host_pool(30)


def test_uneven_labs_get_the_workers_of_their_hosts(tmp_path):
    addresses = " ".join(f"127.0.0.1:{7000 + index}" for index in range(4))
    run_scenario(
        tmp_path, "uneven_hosts", f"prepare --model 1m --precision full --peers {addresses}"
    )
    bundle = load_bundle(tmp_path / "bundle")
    pools = [bundle.get_host_pool(index) for index in range(bundle.host_count)]
    assert pools == [(0, 8)] * 16 + [(1, 8)] * 6 + [(2, 8)] * 2 + [(3, 8)]
    assert load_bundle_run(tmp_path / "bundle").precision == "full"


def test_useful_core_time_counts_each_shard_once(arguments):
    timeline_directory = write_commits(arguments, "peer-0", [140, 150]).parent / "timeline"
    assert "useful_core_share" not in results.summarize_run(arguments)
    events = [
        TimelineEvent("attempt_cancelled", 141, {"shards": [2], "cpu_s": 9}),
        TimelineEvent("attempt", 142, {"shards": [0, 1], "cpu_s": 50}),
        TimelineEvent("attempt", 143, {"shards": [1, 2], "cpu_s": 60}),
    ]
    timeline_directory.mkdir()
    contents = msgspec.msgpack.encode(TimelineFile(FORMAT_VERSION, events))
    (timeline_directory / "2").write_bytes(contents)
    figures = results.summarize_run(arguments)
    shares = [figures[f"{name}_core_share"] for name in ("useful", "idle", "stolen")]
    assert shares == pytest.approx([80 / 160, 2 / 8, 1 / 8])


@pytest.mark.parametrize(
    ("changes", "name", "expected"),
    [
        ({"sequences": 32}, "share of the compute roofline", (0.5, True)),
        ({"worker_counts": [120]}, "share of the compute roofline", (0.5, False)),
        ({"sequences": 256}, "bytes into the peer a sequence / baseline", (1.25, True)),
        ({"precision": "int8"}, "run / fault-free DDP", (None, False)),
    ],
)
def test_targets_depend_on_the_bundle(arguments, monkeypatch, changes, name, expected):
    bundle = msgspec.structs.replace(load_bundle(arguments.bundle), **changes)
    monkeypatch.setattr("benchmarks.hosts.load_bundle", lambda _: bundle)
    write_commits(arguments, "peer-0", [140, 150, 160, 170])
    write_record(arguments.results / "spare/rate-0/rates.jsonl", ReferenceRate(1638.4, 48, 8))
    arguments.baseline = arguments.results / "baseline.txt"
    arguments.baseline.write_text('run: ...\n{"run": {"peer_received_mb_per_step": 4}}\n')
    assert get_targets(arguments)[1][name] == expected


def test_complete_run_is_compared_with_its_targets(arguments):
    write_commits(arguments, "peer-0", [140, 150, 160, 180])
    write_commits(arguments, "reference-0", [500, 900])
    write_record(arguments.results / "host-1-machine/bundle/host-1/kill.jsonl", HostKill(165, 4))
    write_record(arguments.results / "spare/rate-0/rates.jsonl", ReferenceRate(768, 48, 8))
    figures, targets = get_targets(arguments)
    assert figures["step_s"] == [40, 10, 10, 20]
    assert figures["hosts_per_step"]["kernel_cpu_s"] == pytest.approx([40 / 3] * 2)
    assert targets == {
        "committed steps": (4, True),
        "steps equal to the reference": (2, False),
        "memory kills": (0, True),
        "step 1, s": (40, True),
        "share of the compute roofline": (0.8, False),
        "longest step / median": (2, False),
        "steps lost to a killed host": (1, False),
    }


@pytest.mark.parametrize(("times", "gap_ratio"), [([], None), ([110, 120], 8)])
def test_stalled_run_is_a_result(arguments, times, gap_ratio):
    path = write_commits(arguments, "peer-0", times)
    with path.open("ab") as file:
        file.write(b'{"summary":{"st')
    figures, targets = get_targets(arguments)
    assert figures["open_step"]["seconds"] == 200 - max(times, default=100)
    assert targets["committed steps"] == (len(times), False)
    assert targets["longest step / median"] == (gap_ratio, False)


def test_checksum_that_differs_from_the_reference_ends_the_report(arguments):
    write_commits(arguments, "peer-0", [110, 120])
    write_commits(arguments, "reference-0", [500], checksum="b")
    with pytest.raises(SystemExit, match="step 1 differ"):
        results.summarize_run(arguments)


def skip_without_namespaces():
    try:
        with Network() as network:
            network.add_host(100)
    except (InputError, OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"needs network namespaces and tc: {error}")


def test_target_scenario_continues_after_a_killed_peer_and_host(tmp_path):
    skip_without_namespaces()
    options = (
        "--model 1m --labs 3 --hosts-per-lab 1 --workers-per-lab 2 --sequences 24 --steps 40 "
        "--kill-peer 1 3 --kill-host 0 2 --kill-delay 0 --restart-delay 1 --fault-free "
        "--linger 10 --idle-timeout 8 --time-limit 120"
    )
    figures = run_scenario(tmp_path, "target", f"local {options}")["run"]
    assert figures["steps_equal_to_reference"] == 41
    faults = figures["whole_run_faults"]
    assert (faults["peer_kills"], faults["host_kills"]) == (1, 1)
    assert 0 < figures["useful_core_share"] < 1 - figures["idle_core_share"]
    assert min(figures["hosts_per_step"]["received_mb"]) > 0
    assert not list((tmp_path / "directory").glob("machine-*"))


def test_cooperative_has_uneven_labs_and_the_recipes_model(tmp_path):
    addresses = " ".join(f"127.0.0.1:{7000 + index}" for index in range(16))
    run_scenario(tmp_path, "cooperative", f"prepare --model 1m --peers {addresses}")
    bundle = load_bundle(tmp_path / "bundle")
    assert (bundle.host_count, sum(bundle.worker_counts), bundle.sequences) == (210, 2300, 2048)
    run = load_bundle_run(tmp_path / "bundle")
    assert (run.optimizer.name, run.precision) == ("muon", "int8")
    model = msgspec.structs.replace(run.model, **MODELS["341m"])
    assert round(get_layout(msgspec.structs.replace(run, model=model)).size / 1e6) == 341


def test_cooperative_trains_behind_firewalls_while_hosts_are_killed(tmp_path):
    skip_without_namespaces()
    options = (
        "--setup nat --model 1m --labs 3 --addresses 1 --symmetric-nats 1 --workers-per-host 1 "
        "--sequences 12 --steps 40 --host-kill-interval 15 --restart-delay 1 --fault-free "
        "--linger 10 --idle-timeout 8 --time-limit 300"
    )
    line = run_scenario(tmp_path, "cooperative", f"local {options}")
    assert line["run"]["steps_equal_to_reference"] == 44
    assert line["run"]["whole_run_faults"]["host_kills"] > 0
    assert 0 < line["limits"]["wan_s"] < line["limits"]["step_s"]
    members = load_members(tmp_path / "bundle/peer-0/members.toml")
    assert [bool(member.address) for member in members] == [True, False, False]
