"""A supervisor that injects worker faults and logs what happened. The scheduler is told nothing.

It learns of steps from the workers' standard output, so it also works on a host without a peer.
"""

import asyncio
import itertools
import os
import random
import resource
import signal
import statistics
import sys
import time
from collections import deque

import msgspec

from burstmesh.config.launcher import LauncherConfig
from burstmesh.launch.caps import CgroupCaps
from burstmesh.launch.launcher import WorkerExit
from burstmesh.launch.supervisor import Supervisor, WorkerProcess, run_supervisor
from burstmesh.launch.supervisor_protocol import LaunchRequest, SupervisorSetup
from burstmesh.testbed.worker_events import WorkerEvent, append_event
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.transfer.cpu_set import CPU_SET_VARIABLE

CALIBRATION_STEP_COUNT = 2


class InjectorSettings(msgspec.Struct, frozen=True):
    faults: WorkerFaults
    seed: str
    log_path: str | None = None
    command_prefix: tuple[str, ...] = ()
    """Precedes a worker's command. "{slot}" is the lowest index that no live worker has."""
    has_separate_machines: bool = False
    """Each worker stands for a machine of its own: it has its own quota, and no CPU set."""

    def apply_to(self, config: LauncherConfig) -> LauncherConfig:
        """Return `config` with this module as its supervisor."""
        module = "burstmesh.testbed.faulty_supervisor"
        arguments = ("-m", module, msgspec.json.encode(self).decode())
        return msgspec.structs.replace(config, supervisor=arguments)


class StepClock:
    """Estimates the fault-free step time as the median of recent steps without faults."""

    def __init__(self, step_seconds: float | None) -> None:
        self.step = 0
        self.step_seconds = step_seconds
        self.is_step_clean = False
        self._is_fixed = step_seconds is not None
        self._started_at = 0.0
        self._durations: deque[float] = deque(maxlen=15)

    def start_step(self, step: int, now: float, is_start_observed: bool) -> None:
        if self.is_step_clean and step == self.step + 1 and not self._is_fixed:
            self._durations.append(now - self._started_at)
            if len(self._durations) >= CALIBRATION_STEP_COUNT:
                self.step_seconds = statistics.median_low(self._durations)
        self.step, self._started_at, self.is_step_clean = step, now, is_start_observed


class FaultySupervisor(Supervisor):
    def __init__(self, setup: SupervisorSetup, settings: InjectorSettings) -> None:
        super().__init__(setup)
        self._settings = settings
        self._faults = settings.faults
        self._clock = StepClock(settings.faults.step_seconds)
        self._launch_generator = random.Random(f"{settings.seed}/launch")
        self._lifetime_generator = random.Random(f"{settings.seed}/lifetime")
        self._permanent_generator = random.Random(f"{settings.seed}/permanently-slow")
        self._slow_generator: random.Random | None = None
        """Draws the current step's slow workers. None in a step that must be free of faults."""
        self._delayed_launches: dict[str, asyncio.TimerHandle] = {}
        self._slots: dict[str, int] = {}
        self._lifetimes: dict[WorkerProcess, tuple[float, float]] = {}
        """For each ready worker: when its kill timer started, and its length in steps."""
        self._kill_timer: asyncio.TimerHandle | None = None
        self._step_reporters: set[WorkerProcess] = set()
        self._slow_workers: set[WorkerProcess] = set()
        self._permanently_slow_workers: set[WorkerProcess] = set()
        cap_bytes = self.config.memory_cap_bytes if self.cgroup else 0
        self._log_event("supervisor", pid=os.getpid(), memory_cap_bytes=cap_bytes)

    def get_command(self, request: LaunchRequest) -> list[str]:
        used_slots = set(self._slots.values())
        slot = next(index for index in itertools.count() if index not in used_slots)
        self._slots[request.worker_id] = slot
        prefix = [part.replace("{slot}", str(slot)) for part in self._settings.command_prefix]
        return prefix + super().get_command(request)

    def launch(self, request: LaunchRequest) -> None:
        if self._settings.has_separate_machines:
            request.environment.pop(CPU_SET_VARIABLE, None)
        delay_s = self._faults.draw_launch_delay(self._launch_generator)
        self._log_event("launch", worker_id=request.worker_id, delay_s=delay_s)
        timer = self.loop.call_later(delay_s, self._start_delayed, request)
        self._delayed_launches[request.worker_id] = timer

    def _start_delayed(self, request: LaunchRequest) -> None:
        del self._delayed_launches[request.worker_id]
        if not self.is_stopping:
            super().launch(request)
        if worker := self.workers.get(request.worker_id):
            self._log_event("start", worker_id=worker.worker_id, pid=worker.pid)
            if self._permanent_generator.random() < self._faults.permanently_slow_fraction:
                self._permanently_slow_workers.add(worker)
                self._update_cpu_quota(worker)
                self._log_event("slow", worker_id=worker.worker_id, is_permanent=True)

    def terminate(self, worker_id: str) -> None:
        if timer := self._delayed_launches.pop(worker_id, None):
            timer.cancel()
            self.report_exit(worker_id, WorkerExit("killed"))
        super().terminate(worker_id)

    def handle_line(self, worker: WorkerProcess, line: bytes) -> None:
        if worker.worker_id not in self.workers:
            return  # Output that was read after the process had been reaped.
        if line == b"ready" and worker not in self._lifetimes:
            self._log_event("ready", worker_id=worker.worker_id, pid=worker.pid)
            lifetime_steps = self._faults.draw_lifetime_steps(self._lifetime_generator)
            self._lifetimes[worker] = (self.loop.time(), lifetime_steps)
            self._schedule_kill()
            self._draw_slow_workers([worker])  # Most workers become ready during step 1.
        elif line.startswith(b"step "):
            if (step := int(line.split()[1])) > self._clock.step:
                # A worker that has just connected may hear of a step long after its start.
                self._start_step(step, is_start_observed=worker in self._step_reporters)
            self._step_reporters.add(worker)

    def _start_step(self, step: int, is_start_observed: bool) -> None:
        self._log_event("step", step=step)
        was_calibrated = self._clock.step_seconds is not None
        self._clock.start_step(step, self.loop.time(), is_start_observed)
        if not was_calibrated:
            for worker, (_, lifetime_steps) in self._lifetimes.items():
                self._lifetimes[worker] = (self.loop.time(), lifetime_steps)
        self._schedule_kill()
        is_calibrating = self._clock.step_seconds is None and is_start_observed
        seed = f"{self._settings.seed}/slow/{step}"
        self._slow_generator = None if is_calibrating else random.Random(seed)
        previous_workers, self._slow_workers = self._slow_workers, set()
        self._draw_slow_workers(list(self._lifetimes))
        for worker in previous_workers - self._slow_workers:
            self._update_cpu_quota(worker)

    def _draw_slow_workers(self, candidates: list[WorkerProcess]) -> None:
        if not self._slow_generator:
            return
        for worker in self._faults.draw_slow(self._slow_generator, candidates):
            self._slow_workers.add(worker)
            self._update_cpu_quota(worker)
            self._clock.is_step_clean = False
            self._log_event("slow", worker_id=worker.worker_id, step=self._clock.step)

    def _update_cpu_quota(self, worker: WorkerProcess) -> None:
        is_slow = worker in self._slow_workers or worker in self._permanently_slow_workers
        slow_cpus = self.config.worker_cpus / self._faults.slow_factor
        worker.caps.set_cpu_quota(worker.pid, slow_cpus if is_slow else worker.cpu_quota)

    def _schedule_kill(self) -> None:
        """Arm one timer for the earliest deadline under the current estimate of the step time."""
        if self._kill_timer:
            self._kill_timer.cancel()
        step_seconds = self._clock.step_seconds
        if step_seconds and self._lifetimes and self._faults.mean_lifetime_steps:
            deadlines = {
                worker: started_at + lifetime_steps * step_seconds
                for worker, (started_at, lifetime_steps) in self._lifetimes.items()
            }
            victim = min(deadlines, key=deadlines.__getitem__)
            self._kill_timer = self.loop.call_at(deadlines[victim], self._kill_worker, victim)

    def _kill_worker(self, worker: WorkerProcess) -> None:
        os.kill(worker.pid, signal.SIGKILL)
        clock = self._clock
        clock.is_step_clean = False
        self._log_event(
            "kill", worker_id=worker.worker_id, step=clock.step, step_s=clock.step_seconds
        )
        del self._lifetimes[worker]
        self._schedule_kill()

    def handle_exit(
        self, worker: WorkerProcess, reason: WorkerExit, usage: resource.struct_rusage
    ) -> None:
        del self._slots[worker.worker_id]
        self._lifetimes.pop(worker, None)
        self._step_reporters.discard(worker)
        self._slow_workers.discard(worker)
        self._permanently_slow_workers.discard(worker)
        self._schedule_kill()
        cgroup = worker.caps.cgroup if isinstance(worker.caps, CgroupCaps) else None
        peak_bytes = cgroup.get_peak_memory_bytes() if cgroup else None
        self._log_event(
            "exit",
            worker_id=worker.worker_id,
            pid=worker.pid,
            reason=reason.kind,
            error=reason.detail.rpartition("\n")[2],
            cpu_seconds=usage.ru_utime + usage.ru_stime,
            peak_memory_bytes=peak_bytes or usage.ru_maxrss * 1024,
        )
        super().handle_exit(worker, reason, usage)

    def _log_event(self, event: str, **fields: object) -> None:
        if self._settings.log_path:
            record = msgspec.convert({"time": time.time(), "event": event, **fields}, WorkerEvent)
            append_event(self._settings.log_path, record)


if __name__ == "__main__":
    injector_settings = msgspec.json.decode(sys.argv[1], type=InjectorSettings)
    run_supervisor(lambda setup: FaultySupervisor(setup, injector_settings))
