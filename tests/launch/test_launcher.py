import asyncio
import contextlib
import os
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch import caps
from burstmesh.launch.cgroups import OWNED_PREFIX, Cgroup, get_own_cgroup
from burstmesh.launch.local_launcher import create_launcher
from burstmesh.local.processes import get_process_state
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.testbed.faulty_supervisor import InjectorSettings, StepClock
from burstmesh.testbed.worker_events import count_faults, read_events
from burstmesh.testbed.worker_faults import WorkerFaults
from tests.support.custom_models import can_create_cgroups
from tests.support.links import wait_until

STUB_COMMAND = (sys.executable, "-S", str(Path(__file__).parents[1] / "support/stub_worker.py"))
NO_FAULTS = WorkerFaults()


@pytest.fixture(params=["cgroup", "rlimit", "address-space"])
def enforcement(request):
    if request.param == "cgroup" and not can_create_cgroups():
        pytest.skip("this user cannot create cgroups")
    return request.param


class LauncherHarness:
    def __init__(self, directory, faults=NO_FAULTS, has_separate_machines=False, **settings):
        self.log_path = directory / "workers.jsonl"
        config = LauncherConfig(worker_memory="64MiB", **settings)
        if config.kind == "local":
            config = InjectorSettings(
                faults, "0", str(self.log_path), STUB_COMMAND, has_separate_machines
            ).apply_to(config)
        self.exits = {}
        self.launcher = create_launcher(AsyncioRuntime(), config, self.get_environment)
        self.launcher.start(self)

    def get_environment(self, worker_id):
        return {
            "BURSTMESH_WORKER_ID": worker_id,
            "BURSTMESH_PEER": "127.0.0.1:1",
            "BURSTMESH_CREDENTIAL": "secret",
            "BURSTMESH_ROLE": "aggregator" if worker_id == "aggregator" else "",
        }

    def handle_worker_exit(self, worker_id, reason):
        assert worker_id not in self.exits
        self.exits[worker_id] = reason

    def get_events(self, name):
        return [event for event in read_events(self.log_path) if event.event == name]

    async def run_workers(self, *worker_ids):
        for worker_id in worker_ids:
            self.launcher.launch(worker_id)
        await wait_until(lambda: self.exits.keys() >= set(worker_ids))
        return [self.exits[worker_id] for worker_id in worker_ids]


def run_scenario(scenario, directory, **settings):
    async def run_with_harness():
        harness = LauncherHarness(directory, **settings)
        with contextlib.closing(harness.launcher):
            await scenario(harness)

    asyncio.run(run_with_harness())


def list_cgroup_directories(supervisor_pid):
    try:
        parents = get_own_cgroup().directories.values()
    except OSError:
        return []
    return [path for parent in parents for path in parent.glob(f"{OWNED_PREFIX}{supervisor_pid}-*")]


def test_exit_reasons_and_memory_cap(tmp_path, enforcement):
    async def check_launcher(harness):
        small, large, raised = await harness.run_workers("allocate-30", "allocate-100", "raise")
        assert (small.kind, large.kind, raised.kind) == ("exited", "out_of_memory", "error")
        assert raised.detail.endswith("ValueError: 1 thread")

    run_scenario(check_launcher, tmp_path, enforcement=enforcement)


def test_cpu_quota_limits_a_busy_worker(tmp_path, enforcement):
    async def check_launcher(harness):
        await harness.run_workers("spin")
        (start,), (end,) = harness.get_events("start"), harness.get_events("exit")
        assert end.cpu_seconds >= 0.3
        assert end.cpu_seconds / (end.time - start.time) < 0.3

    run_scenario(check_launcher, tmp_path, enforcement=enforcement, worker_cpus=0.1)


def test_terminate_and_close_leave_nothing(tmp_path, enforcement):
    async def check_launcher(harness):
        for worker_id in ("a", "b"):
            harness.launcher.launch(worker_id)
        await wait_until(lambda: len(harness.get_events("ready")) == 2)
        harness.launcher.terminate("a")
        harness.launcher.terminate("unknown")
        await wait_until(lambda: harness.exits)
        supervisor_pid = harness.get_events("supervisor")[0].pid
        assert bool(list_cgroup_directories(supervisor_pid)) == (enforcement == "cgroup")
        harness.launcher.close()
        assert {key: reason.kind for key, reason in harness.exits.items()} == {"a": "killed"}
        assert not any(get_process_state(event.pid) for event in harness.get_events("ready"))
        assert not list_cgroup_directories(supervisor_pid)

    run_scenario(check_launcher, tmp_path, enforcement=enforcement)


def test_killed_supervisor_is_replaced_and_cleaned_up(tmp_path, enforcement):
    async def check_launcher(harness):
        harness.launcher.launch("a")
        await wait_until(lambda: harness.get_events("ready"))
        supervisor_pid = harness.get_events("supervisor")[0].pid
        os.kill(supervisor_pid, signal.SIGKILL)
        await wait_until(lambda: harness.exits)
        assert harness.exits["a"].kind == "killed"
        assert (await harness.run_workers("allocate-1"))[0].kind == "exited"
        assert not get_process_state(harness.get_events("ready")[0].pid)
        assert not list_cgroup_directories(supervisor_pid)

    run_scenario(check_launcher, tmp_path, enforcement=enforcement)


@pytest.mark.skipif(not can_create_cgroups(), reason="this user cannot create cgroups")
@pytest.mark.parametrize("is_closed", [False, True])
def test_processes_in_a_workers_cgroup_end_with_a_killed_supervisor(tmp_path, is_closed):
    async def check_launcher(harness):
        harness.launcher.launch("a")
        await wait_until(lambda: harness.get_events("ready"))
        supervisor_pid = harness.get_events("supervisor")[0].pid
        for directory in list_cgroup_directories(supervisor_pid):
            (worker_directory,) = directory.glob("**/worker-a")
            (worker_directory / "cgroup.procs").write_text(str(child.pid))
        os.kill(supervisor_pid, signal.SIGKILL)
        if is_closed:
            harness.launcher.close()
        await wait_until(child.poll)
        assert child.returncode == -signal.SIGKILL

    with subprocess.Popen(["sleep", "600"]) as child:
        try:
            run_scenario(check_launcher, tmp_path, enforcement="cgroup")
        finally:
            child.kill()


def patch_supervisors(directory, monkeypatch, source):
    """Make each later supervisor run `source` at its start."""
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(directory))


def test_worker_and_its_child_end_with_a_killed_supervisor_without_prctl(tmp_path, monkeypatch):
    async def check_launcher(harness):
        harness.launcher.launch("a")
        await wait_until(lambda: harness.get_events("ready"))
        pids = [harness.get_events("ready")[0].pid, int((tmp_path / "pid").read_text())]
        assert (tmp_path / "refused").exists()
        os.kill(harness.get_events("supervisor")[0].pid, signal.SIGKILL)
        await wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in pids))

    source = "import pathlib, burstmesh.parent_death as module\n"
    source += f"module._libc.prctl = lambda *_: pathlib.Path('{tmp_path}/refused').touch()"
    patch_supervisors(tmp_path, monkeypatch, source)
    script = f"sleep 100 & echo $! > {tmp_path}/pid; echo ready; exec sleep 100"
    monkeypatch.setitem(globals(), "STUB_COMMAND", ("/bin/sh", "-c", script))
    run_scenario(check_launcher, tmp_path, enforcement="rlimit")


@pytest.mark.skipif(not can_create_cgroups(), reason="this user cannot create cgroups")
def test_cgroup_without_a_cpu_controller_holds_both_caps(tmp_path, monkeypatch):
    async def check_launcher(harness):
        await harness.run_workers("spin")
        (start,), (end,) = harness.get_events("start"), harness.get_events("exit")
        assert end.cpu_seconds >= 0.3
        assert end.cpu_seconds / (end.time - start.time) < 0.3
        assert (await harness.run_workers("allocate-100"))[0].kind == "out_of_memory"

    source = "from burstmesh.launch.cgroups import Cgroup\n"
    source += "Cgroup.has_cpu_controller, Cgroup.set_cpu_quota = False, None"
    patch_supervisors(tmp_path, monkeypatch, source)
    run_scenario(check_launcher, tmp_path, enforcement="cgroup", worker_cpus=0.1)


def test_workers_die_with_their_peer(tmp_path, enforcement):
    program = f"""
import asyncio, pathlib
from tests.launch.test_launcher import *
async def check_launcher(harness):
    harness.launcher.launch("a")
    await wait_until(lambda: harness.get_events("ready"))
    os.kill(os.getpid(), signal.SIGKILL)
run_scenario(check_launcher, pathlib.Path({str(tmp_path)!r}), enforcement={enforcement!r})
"""
    peer = subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[2])
    assert peer.returncode == -signal.SIGKILL
    pids = [event.pid for event in read_events(tmp_path / "workers.jsonl") if event.pid]
    deadline = time.monotonic() + 30
    while any(map(get_process_state, pids)) and time.monotonic() < deadline:
        time.sleep(0.01)
    assert len(set(pids)) == 2 and not any(map(get_process_state, pids))
    assert not list_cgroup_directories(pids[0])


def test_faults_are_injected_and_counted(tmp_path, enforcement):
    async def check_launcher(harness):
        reasons = await harness.run_workers(*"abcd")
        assert {reason.kind for reason in reasons} == {"killed"}
        counts = count_faults(read_events(harness.log_path))
        assert (counts.delayed_launches, counts.kills) == (4, 4)
        assert counts.slowdowns > 0

    faults = WorkerFaults(launch_delay_median_s=0.1, slow_fraction=0.25, mean_lifetime_steps=20)
    run_scenario(check_launcher, tmp_path, enforcement=enforcement, faults=faults)


def test_delayed_launch_can_be_cancelled(tmp_path):
    async def check_launcher(harness):
        harness.launcher.launch("a")
        harness.launcher.terminate("a")
        await wait_until(lambda: harness.exits)
        assert harness.get_events("launch") and not harness.get_events("start")

    run_scenario(check_launcher, tmp_path, faults=WorkerFaults(launch_delay_median_s=1000))


def test_step_time_estimate_ignores_steps_with_faults():
    clock = StepClock(None)
    for step, now, has_fault in [
        (1, 0, 0),
        (2, 2, 0),
        (3, 4, 1),
        (4, 24, 1),
        (5, 44, 1),
        (6, 64, 0),
    ]:
        clock.start_step(step, now, is_start_observed=True)
        clock.is_step_clean = not has_fault
    assert clock.step_seconds == 2


@pytest.mark.parametrize(
    ("status", "expected_kind"), [(1, "refused"), (70, "error"), (71, "out_of_memory")]
)
def test_command_gets_arguments_verbatim_and_credential_on_stdin(tmp_path, status, expected_kind):
    async def check_launcher(harness):
        (reason,) = await harness.run_workers("w1")
        assert reason.kind == expected_kind
        assert reason.detail == "secret w1 127.0.0.1:1 64M $(echo x); y"

    program = f"import sys; print(input(), *sys.argv[1:], file=sys.stderr); sys.exit({status})"
    arguments = ("{worker_id}", "{peer}", "{memory_mib}M", "$(echo x); y")
    run_scenario(
        check_launcher,
        tmp_path,
        kind="command",
        command=(sys.executable, "-c", program, *arguments),
    )


def test_missing_command_is_a_refusal(tmp_path):
    async def check_launcher(harness):
        (reason,) = await harness.run_workers("w1")
        assert reason.kind == "refused" and "absent-program" in reason.detail

    run_scenario(
        check_launcher, tmp_path, kind="command", command=(str(tmp_path / "absent-program"),)
    )


def test_invalid_placeholder_is_named():
    with pytest.raises(ValueError, match="credential"):
        LauncherConfig(kind="command", command=("run", "{credential}"))


@pytest.mark.parametrize("kind", ["local", "command"])
def test_only_listed_environment_variables_are_inherited(tmp_path, monkeypatch, kind):
    async def check_launcher(harness):
        harness.launcher.launch("w1")
        await wait_until(output_path.exists)
        names = set(output_path.read_text().split())
        assert names >= {"PATH", "PYTHONPATH", "MODEL_WIDTH", "BURSTMESH_CREDENTIAL"}
        assert not names & secret_names
        assert ("SSH_AUTH_SOCK" in names) == ("SLURM_CONF" in names) == (kind == "command")

    # Python imports this module at start-up, so it sees the environment of any worker.
    output_path = tmp_path / "names"
    secret_names = {"AWS_SECRET_ACCESS_KEY", "HF_TOKEN", "UNKNOWN"}
    (tmp_path / "sitecustomize.py").write_text(f"""
import os, pathlib
if "BURSTMESH_WORKER_ID" in os.environ:
    (path := pathlib.Path({str(tmp_path / "partial")!r})).write_text(" ".join(os.environ))
    path.rename({str(output_path)!r})
    os._exit(0)
""")
    for name in [*secret_names, "MODEL_WIDTH", "SSH_AUTH_SOCK", "SLURM_CONF"]:
        monkeypatch.setenv(name, "value")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("BURSTMESH_PASS_ENVIRONMENT", "OTHER, MODEL_*")
    command = (sys.executable, "-c", "")
    monkeypatch.setitem(globals(), "STUB_COMMAND", command)
    run_scenario(
        check_launcher, tmp_path, kind=kind, command=command if kind == "command" else None
    )


def test_passed_variable_with_a_value_is_refused(monkeypatch):
    monkeypatch.setenv("BURSTMESH_PASS_ENVIRONMENT", "TOKEN=secret")
    with pytest.raises(InputError, match="BURSTMESH_PASS_ENVIRONMENT") as error:
        create_launcher(None, LauncherConfig(), None)
    assert "secret" not in str(error.value)


def ignore_rlimits(monkeypatch, *ignored):
    """Run the probe as if the kernel accepted the `ignored` limits without enforcing them."""
    program = f"""
import resource, runpy
set_limit = resource.setrlimit
resource.setrlimit = lambda number, limits: number in {ignored} or set_limit(number, limits)
runpy.run_path({caps.PROBE_COMMAND[-1]!r}, run_name="__main__")
"""
    monkeypatch.setattr(caps, "PROBE_COMMAND", (sys.executable, "-S", "-c", program))


def test_rlimit_that_is_not_enforced_is_replaced_or_refused(monkeypatch):
    config = LauncherConfig(enforcement="rlimit")
    assert caps.select_enforcement(config)[0] == "rlimit"
    ignore_rlimits(monkeypatch, resource.RLIMIT_DATA)
    enforcement, description = caps.select_enforcement(config)
    assert enforcement == "address-space"
    assert description.endswith("RLIMIT_AS (the kernel does not enforce RLIMIT_DATA)")
    monkeypatch.undo()
    ignore_rlimits(monkeypatch, resource.RLIMIT_DATA, resource.RLIMIT_AS)
    with pytest.raises(InputError, match=r"no memory cap holds.*RLIMIT_DATA.*RLIMIT_AS"):
        caps.select_enforcement(config)


def test_cgroup_that_is_not_enforced_is_replaced_or_refused(monkeypatch):
    if not can_create_cgroups():
        pytest.skip("this user cannot create cgroups")
    assert caps.select_enforcement(LauncherConfig())[0] == "cgroup"
    monkeypatch.setattr(Cgroup, "set_memory_cap", lambda *_: None)
    assert caps.select_enforcement(LauncherConfig())[0] == "rlimit"
    with pytest.raises(InputError, match="not held to its group's memory limit"):
        caps.select_enforcement(LauncherConfig(enforcement="cgroup"))
