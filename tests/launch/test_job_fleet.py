"""The real batch launcher against a simulated batch system, in simulated time."""

import dataclasses
import itertools
import math

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.batch.fleet import Job
from burstmesh.launch.batch.launcher import BatchLauncher
from burstmesh.launch.batch.pilot_job import PilotJobTemplate
from burstmesh.launch.host_plan import HostOption, HostPlan
from burstmesh.testbed.simulator.runtime import Process, World

TICK_S = 5.0
WALLTIME_S = 7200


@dataclasses.dataclass
class SimulatedJob:
    job_id: int
    size: int
    eligible_at: float
    started_at: float = math.inf


class SimulatedCluster:
    """Implements BatchSystem, and drives one launcher as a peer does."""

    def __init__(self, directory, job_count, seed=0, size=8):
        self.world, self.jobs, self.calls = World(seed), {}, []
        self.desired_count = self.max_count = job_count * size
        self.max_running = self.max_submitted = math.inf
        self.queue_s, self.start_s, self.generation = 0.0, 20.0, 0
        self.is_down = self.loses_replies = False
        self.config = LauncherConfig(kind="slurm", workers_per_job=size, walltime="02:00:00")
        self._directory, self._ids = directory, itertools.count(1)
        self.restart_peer()

    def restart_peer(self):
        process = Process(self.world, "peer")
        self._directory.mkdir(exist_ok=True)
        self.launcher = BatchLauncher(process, self.config, self._directory, "key", str)
        self.launcher._system = self

    def submit_job(self, request):
        self.calls.append("submit")
        if len(self.jobs) >= self.max_submitted:
            raise InputError("QOSMaxSubmitJobPerUserLimit")
        eligible_at = self.world.time + self.queue_s * self.world.random.uniform(0.5, 1)
        self.jobs[request.name] = SimulatedJob(next(self._ids), request.cpu_count, eligible_at)
        if self.loses_replies:
            raise InputError("sbatch timed out")

    def list_jobs(self, prefix):
        self.calls.append("list")
        if self.is_down:
            raise InputError("the controller is down")
        return [self._describe_job(name) for name in self.jobs if name.startswith(prefix)]

    def cancel_jobs(self, job_ids):
        self.jobs = {name: job for name, job in self.jobs.items() if str(job.job_id) not in job_ids}

    def list_running(self):
        return [job for job in self.jobs.values() if job.started_at < math.inf]

    def advance_time(self, duration_s):
        """Return the number of ready workers, and of held cores, at each tick."""
        ready_counts, held_counts = [], []
        template = PilotJobTemplate(self.config, "peer:1", 600, HostPlan(()))
        for _ in range(int(duration_s / TICK_S)):
            now = self.world.time
            self.jobs = {n: j for n, j in self.jobs.items() if now < j.started_at + WALLTIME_S}
            for job in self.jobs.values():
                if job.eligible_at <= now and len(self.list_running()) < self.max_running:
                    job.started_at = min(job.started_at, now)
            ready = {n: j.size for n, j in self.jobs.items() if now >= j.started_at + self.start_s}
            counts = (self.desired_count, self.max_count)
            self.launcher.update_jobs(*counts, ready, template, self.generation)
            ready_counts.append(sum(ready.values()))
            held_counts.append(sum(job.size for job in self.list_running()))
            self.world.call_later(TICK_S, lambda: None)
            self.world.run_events(now + TICK_S)
        return ready_counts, held_counts

    def _describe_job(self, name):
        job = self.jobs[name]
        if job.started_at == math.inf:
            return Job(name, str(job.job_id), "queued", 0, "Resources", 0)
        remaining_s = int(job.started_at + WALLTIME_S - self.world.time)
        return Job(name, str(job.job_id), "running", remaining_s, "", 0)


@pytest.mark.parametrize("limit", ["none", "queue", "running", "submitted"])
@pytest.mark.parametrize("seed", range(6))
def test_pool_keeps_three_quarters_of_its_size_at_time_limits(tmp_path, seed, limit):
    job_count = [4, 5, 7, 12, 25, 4][seed]
    cluster = SimulatedCluster(tmp_path, job_count, seed)
    cluster.max_running = job_count if limit == "running" else math.inf
    cluster.max_submitted = job_count if limit == "submitted" else math.inf
    assert cluster.advance_time(120)[0][-1] == cluster.max_count
    cluster.queue_s = 600 if limit == "queue" else 0
    ready_counts, held_counts = [], []
    for _ in range(8):
        ready, held = cluster.advance_time(cluster.world.random.uniform(0.25, 0.75) * WALLTIME_S)
        ready_counts, held_counts = ready_counts + ready, held_counts + held
        cluster.restart_peer()
    assert max(job.job_id for job in cluster.jobs.values()) >= 3 * job_count
    assert min(ready_counts) >= (1 if limit == "none" else 0.75) * cluster.max_count
    assert sum(ready_counts) / len(ready_counts) >= 0.97 * cluster.max_count
    assert sum(held_counts) / len(held_counts) <= 1.02 * cluster.max_count
    assert max(job.job_id for job in cluster.jobs.values()) <= 7 * job_count


def test_single_job_has_a_successor_before_its_limit(tmp_path):
    cluster = SimulatedCluster(tmp_path, 1)
    cluster.advance_time(60)
    assert min(cluster.advance_time(3 * WALLTIME_S)[0]) == 8


def test_job_sizes_follow_the_demand_and_never_exceed_the_maximum(tmp_path):
    cluster = SimulatedCluster(tmp_path, 3)
    for desired_count, max_count, expected_sizes in [
        (20, 20, [4, 8, 8]),
        (9, 20, [8, 8]),
        (12, 12, [4, 8]),
        (0, 12, []),
    ]:
        cluster.desired_count, cluster.max_count = desired_count, max_count
        cluster.advance_time(60)
        assert sorted(job.size for job in cluster.jobs.values()) == expected_sizes


def test_full_queue_gets_few_jobs_and_few_polls_and_they_keep_their_positions(tmp_path):
    cluster = SimulatedCluster(tmp_path, 25)
    cluster.max_running = 0
    cluster.advance_time(3600)
    assert [job.job_id for job in cluster.jobs.values()] == [1, 2, 3, 4]
    assert cluster.calls.count("list") < 130
    assert cluster.launcher.get_status().queue_reason == "Resources"
    cluster.max_running = math.inf
    assert cluster.advance_time(120)[0][-1] == 200


@pytest.mark.parametrize(
    ("fault", "value", "expected_error"),
    [
        ("max_submitted", 0, "QOSMax"),
        ("start_s", math.inf, "without a ready worker"),
        ("is_down", True, "controller"),
    ],
)
def test_failures_cause_a_backoff_that_ends_with_them(tmp_path, fault, value, expected_error):
    cluster = SimulatedCluster(tmp_path, 4)
    previous = getattr(cluster, fault)
    setattr(cluster, fault, value)
    cluster.advance_time(3600)
    assert cluster.calls.count("submit") < 16
    assert expected_error in cluster.launcher.get_status().error
    setattr(cluster, fault, previous)
    assert cluster.advance_time(720)[0][-1] == 32
    assert cluster.launcher.get_status().error is None


def test_submission_whose_reply_is_lost_is_not_repeated(tmp_path):
    cluster = SimulatedCluster(tmp_path, 4)
    cluster.loses_replies = True
    assert cluster.advance_time(600)[0][-1] == 32
    assert cluster.calls.count("submit") == 4


def test_jobs_with_outdated_settings_are_replaced_without_a_gap(tmp_path):
    cluster = SimulatedCluster(tmp_path, 6)
    cluster.advance_time(120)
    names, cluster.generation = set(cluster.jobs), 1
    assert min(cluster.advance_time(180)[0]) == 48
    assert len(cluster.jobs) == 6 and not names & set(cluster.jobs)


def test_peer_in_another_directory_leaves_the_jobs_alone(tmp_path):
    cluster = SimulatedCluster(tmp_path / "first", 2)
    cluster.advance_time(60)
    jobs, cluster._directory, cluster.desired_count = dict(cluster.jobs), tmp_path / "second", 0
    cluster.restart_peer()
    cluster.advance_time(60)
    cluster.launcher.close()
    assert cluster.jobs == jobs and len(jobs) == 2


def test_job_has_the_memory_of_the_fastest_host_plan():
    config = LauncherConfig(kind="slurm")
    plan = HostPlan((HostOption(("aggregator",) * 4, 12 << 30, 1 << 30),))
    requests = [
        PilotJobTemplate(config, "peer:1", 600, plan).create_request("job", count, "token")
        for count in (1, 8)
    ]
    assert [request.memory_mib for request in requests] == [2048 + 200, 20 * 1024 + 200]


@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        ("slurm", {"walltime": "30:00"}),
        ("slurm", {"walltime": "00:00:30"}),
        ("slurm", {"submit_options": ("--job-name=mine",)}),
        ("slurm", {"submit_options": ("--array", "1-9")}),
        ("slurm", {"submit_options": ("--job-n=mine",)}),
        ("slurm", {"submit_options": ("-t5",)}),
        ("htcondor", {"submit_options": ("a = 1\nqueue 9",)}),
        ("htcondor", {"submit_options": ("queue 9",)}),
        ("htcondor", {"submit_options": ("a = 1 \\",)}),
        ("htcondor", {"submit_options": ("Executable = /bin/true",)}),
        ("local", {"submit_options": ("--qos=low",)}),
    ],
)
def test_invalid_job_settings_are_refused(kind, keys):
    with pytest.raises(ValueError, match=next(iter(keys))):
        LauncherConfig(kind=kind, **keys)
