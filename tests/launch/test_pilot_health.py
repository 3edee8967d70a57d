"""When a pilot replaces a worker and when it exits, on an event loop with a virtual clock."""

import asyncio
import selectors
from unittest.mock import Mock

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.launch import pilot as pilot_module
from burstmesh.launch.launcher import WorkerExit
from burstmesh.launch.pilot import Pilot, PilotSettings
from burstmesh.launch.pilot_credential import PilotCredential
from burstmesh.net.identity import create_member_credential, issue_worker_token
from burstmesh.worker.status_lines import HEARTBEAT_INTERVAL_S, WorkerStatus

DURATION_S = 4000


class VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


class ScriptedLauncher:
    """`run_script(launcher, worker_id, index)` is a worker, and returns its WorkerExit."""

    def __init__(self, run_script):
        self.tasks, self.terminated_at = {}, {}
        self._run_script = run_script

    def start(self, listener):
        self._pilot = listener

    def launch(self, worker_id):
        def report_exit(task):
            reason = WorkerExit("killed") if task.cancelled() else task.result()
            self._pilot.handle_worker_exit(worker_id, reason)

        self._pilot._get_environment(worker_id)
        script = self._run_script(self, worker_id, len(self.tasks))
        self.tasks[worker_id] = asyncio.create_task(script)
        self.tasks[worker_id].add_done_callback(report_exit)

    def terminate(self, worker_id):
        self.terminated_at[worker_id] = asyncio.get_running_loop().time()
        self.tasks[worker_id].cancel()

    def close(self):
        pass

    async def send_heartbeats(self, worker_id, state, duration_s, error=""):
        for _ in range(int(duration_s / HEARTBEAT_INTERVAL_S)):
            self.on_status(worker_id, WorkerStatus(state, error))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)


@pytest.fixture
def run_pilot(monkeypatch):
    def run_until_exit(run_script, worker_count=1, has_aggregator=False, failure_timeout_s=600):
        """Return the launcher, the time of the pilot's end, and its result if it has exited."""
        launcher, selector = ScriptedLauncher(run_script), VirtualSelector()
        monkeypatch.setattr(pilot_module, "create_launcher", lambda *_: launcher)
        monkeypatch.setattr(Pilot, "_watch_peer", lambda _: asyncio.sleep(DURATION_S))
        token = issue_worker_token(create_member_credential("peer"), "pilot")
        settings = PilotSettings(
            peer_address="127.0.0.1:1",
            credential=PilotCredential(None, token),
            worker_count=worker_count,
            worker_id=None,
            has_aggregator=has_aggregator,
            failure_timeout_s=failure_timeout_s,
            waits_for_peer=False,
        )
        loop = asyncio.SelectorEventLoop(selector)
        loop.time = lambda: selector.now
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            result = runner.run(Pilot(Mock(get_time=loop.time), LauncherConfig(), settings).run())
        return launcher, selector.now, result

    return run_until_exit


@pytest.mark.parametrize("state", ["ready", "completed"])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_one_crash_does_not_end_a_pilot(run_pilot, state, worker_count):
    async def run_script(launcher, worker_id, index):
        await launcher.send_heartbeats(worker_id, state, 2 * DURATION_S if index else 16)
        return WorkerExit("error", "signal 11")

    launcher, _, result = run_pilot(run_script, worker_count, failure_timeout_s=10)
    assert result is None and len(launcher.tasks) == worker_count + 1


def test_rare_crashes_of_idle_workers_do_not_end_a_pilot(run_pilot):
    async def run_script(launcher, worker_id, index):
        await launcher.send_heartbeats(worker_id, "ready", 1000)
        return WorkerExit("error", "signal 11")

    launcher, _, result = run_pilot(run_script)
    assert result is None and len(launcher.tasks) == 4


@pytest.mark.parametrize("kind", ["error", "out_of_memory", "refused"])
@pytest.mark.parametrize("worker_count", [0, 4])
def test_aggregator_keeps_only_a_pilot_without_workers(run_pilot, kind, worker_count):
    async def run_script(launcher, worker_id, index):
        if worker_id.startswith("aggregator"):
            await launcher.send_heartbeats(worker_id, "ready", 200)
        return WorkerExit(kind, "cause")

    _, end_s, result = run_pilot(run_script, worker_count, has_aggregator=True)
    if worker_count:
        assert result == WorkerExit("error", "cause") and 600 < end_s < 620
    else:
        assert result is None


@pytest.mark.parametrize("idle_s", [2, 200])
@pytest.mark.parametrize("error", ["ValueError: broken", ""], ids=["raises", "hangs"])
def test_pilot_exits_if_no_attempt_completes(run_pilot, idle_s, error):
    async def run_script(launcher, worker_id, index):
        await launcher.send_heartbeats(worker_id, "ready", idle_s)
        await launcher.send_heartbeats(worker_id, "computing", 2, error)
        return WorkerExit("exited")  # The peer has closed the link.

    _, end_s, result = run_pilot(run_script, worker_count=3)
    assert result.kind == "error" and error in result.detail
    assert 600 < end_s < 640 + 2 * idle_s


def test_frozen_worker_is_replaced(run_pilot):
    async def run_script(launcher, worker_id, index):
        await launcher.send_heartbeats(worker_id, "completed", 2 * DURATION_S if index else 100)
        await asyncio.Event().wait()

    launcher, _, result = run_pilot(run_script)
    frozen_id, _ = launcher.tasks
    assert result is None and 150 < launcher.terminated_at[frozen_id] < 170


def test_start_that_hangs_is_repeated_and_a_slow_one_succeeds(run_pilot):
    async def run_script(launcher, worker_id, index):
        await asyncio.sleep(200 if index else 2 * DURATION_S)
        await launcher.send_heartbeats(worker_id, "ready", 2 * DURATION_S)

    launcher, _, result = run_pilot(run_script)
    assert result is None and len(launcher.tasks) == 2


def test_pilot_exits_if_every_start_hangs(run_pilot):
    _, _, result = run_pilot(lambda *_: asyncio.Event().wait())
    assert result.kind == "error" and "not ready" in result.detail


def test_failure_timeout_begins_when_the_peer_receives_again(run_pilot):
    async def run_script(launcher, worker_id, index):
        for _ in range(60):
            if asyncio.get_running_loop().time() < 1000:
                launcher._pilot._handle_pause()
            await asyncio.sleep(1)
        return WorkerExit("error", "cannot register")

    _, end_time, result = run_pilot(run_script)
    assert result.kind == "error" and 1580 < end_time < 1700


def test_repeated_failure_is_logged_once_with_its_workers_id(run_pilot, caplog):
    async def run_script(launcher, worker_id, index):
        return WorkerExit("error", f"refused worker {worker_id}")

    first_id, *later_ids = run_pilot(run_script)[0].tasks
    assert later_ids and caplog.messages == [f"a worker failed: refused worker {first_id}"]
