"""The division of a run's time, on records whose answers are known."""

import sys

import msgspec
import pytest

from benchmarks.machines import breakdown
from benchmarks.machines.processes import Sampler, run_child
from benchmarks.machines.records import Sample, append_record, read_records
from burstmesh.monitoring.timeline import FORMAT_VERSION, TimelineEvent, TimelineFile
from burstmesh.testbed.worker_events import LOG_NAME, WorkerEvent


def write_lab(directory, index, attempt_end_s):
    """Write a lab of one-core machines. Its host computes from second 2 to `attempt_end_s`."""
    peer, host = directory / f"peer-{index}", directory / f"host-{index}"
    (peer / "timeline").mkdir(parents=True)
    host.mkdir()
    append_record(host / LOG_NAME, WorkerEvent(0, "launch", f"worker-{index}"))
    for second in range(21):
        busy_s = min(max(second, 2), attempt_end_s) - 2
        counters = {"idle_cpu_s": second - busy_s, "role_cpu_s": busy_s}
        append_record(host / "samples.jsonl", Sample(second, 0, 0, busy_s, 0, 0, **counters))
        append_record(peer / "samples.jsonl", Sample(second, 0, 0, 0, 0, 0, idle_cpu_s=second))
    track, duration_s = {"track": f"worker-{index}"}, attempt_end_s - 2
    attempt = track | {"shards": [index], "duration_s": duration_s, "cpu_s": duration_s}
    events = [
        TimelineEvent("step_start", 0, {}),
        TimelineEvent("weights_received", 2, track),
        TimelineEvent("attempt", attempt_end_s, attempt),
        TimelineEvent("pool_done", attempt_end_s + 1, {}),
        TimelineEvent("gradient_complete", 13, {}),
        TimelineEvent("optimizer", 14, {}),
        TimelineEvent("commit", 15, {}),
    ]
    (peer / "timeline/1").write_bytes(msgspec.msgpack.encode(TimelineFile(FORMAT_VERSION, events)))


@pytest.fixture
def run(tmp_path):
    for index, attempt_end_s in enumerate([6] * 5 + [8] * 4 + [11]):
        write_lab(tmp_path, index, attempt_end_s)
    return breakdown.RunRecords(tmp_path)


def test_phases_have_their_percentiles_and_tail(run):
    rows = {name: times for name, *times in breakdown.summarize_phases(run, range(1, 2))}
    assert rows["attempt"] == [6, 8, 11, 3]
    assert rows["commit"] == [15, 15, 15, 0]


def test_idle_time_is_attributed_to_what_each_host_awaits(run):
    hosts, peers = breakdown.divide_core_time(run, range(1, 2))
    assert {use: seconds for use, seconds in hosts.items() if seconds} == {
        "idle, waiting for weights": 10 * 2,
        "computing: attempt": 5 * 4 + 5 * 6,
        "idle, waiting for other hosts of its lab, and its sum": 5 * 1,
        "idle, waiting for other labs' pools": 5 * 1,
    }
    assert peers["idle"] == peers.total() == 10 * 8


def test_last_pool_is_described(run):
    assert "| 1 | peer-9 | 7.0 | 11.0 | 12.0 | 1 | 9.0 | 0 |" in breakdown.format_breakdown(
        run, range(1, 2)
    )


def test_sample_keeps_the_cpu_time_of_an_exited_child(tmp_path):
    sampler = Sampler(tmp_path, "lo")
    program = "import time\nwhile time.process_time() < 0.2: pass"
    with run_child([sys.executable, "-c", program], tmp_path / "output") as child:
        child.wait()
    sampler.record_sample()
    first, last = read_records(tmp_path / "samples.jsonl", Sample)
    assert last.role_cpu_s - first.role_cpu_s >= 0.15
