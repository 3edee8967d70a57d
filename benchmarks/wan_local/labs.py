"""Runs the labs through the command line of any installation, and reads their counters."""

import argparse
import math
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import tomli_w

from benchmarks.harness import accounting
from benchmarks.harness.network import Network
from benchmarks.harness.report import parse_settings
from benchmarks.machines.processes import run_child
from benchmarks.wan_local import scale
from benchmarks.wan_local.slow_cores import ThreadQuotas
from burstmesh.config.toml import format_toml
from burstmesh.launch.cgroups import Cgroup
from burstmesh.local.mesh import LocalPeer
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import StepReader, StepSummary, read_steps
from burstmesh.testbed.schedule import FaultSchedule
from burstmesh.testbed.worker_faults import STANDARD_FAULTS

PEER_PORT = 7000
POLL_INTERVAL_S = 0.05
IMPORT_DURATION_S = 2.0
"""A peer runs at full speed for this long, since its imports don't shrink with the model."""
KILL_STEP_OFFSET = 2
"""The measured step in which the last peer is killed, one attempt's time after its start."""


@dataclass
class Recording:
    """All times are Unix times."""

    directories: list[Path]
    factors: scale.Scale
    started_at: float
    counters: dict[int, list[dict[str, float]]] = field(default_factory=dict)
    """Those of each lab, when the first peer had logged each step."""
    logs: list[list[StepSummary]] = field(default_factory=list)
    restarted_at: float | None = None


class Lab:
    def __init__(
        self,
        directory: Path,
        index: int,
        variant: scale.Variant,
        factors: scale.Scale,
        network: Network,
        cgroup: Cgroup,
    ) -> None:
        self.directory = directory / f"peer-{index:02}"
        self._cgroup, self._network = cgroup, network
        self._site = network.add_site(
            variant.get_target_wan_rate(index) * factors.rate_factor,
            factors.round_trip_s / 4,
            accounting.get_cgroup_prefix(cgroup.create_child(f"wan-{index}")),
        )
        self._host = self._site.add_host(factors.interface_megabits_per_s)
        self._address = f"{self._host.address}:{PEER_PORT}"
        self.init_option = f"--peer={self.directory.name}"
        if variant.is_firewalled(index):
            self._site.drop_inbound_connections()
        else:
            self.init_option += f"={self._address}"
        self._peer_cgroup = cgroup.create_child(self.directory.name)
        self._host_cgroups: list[Cgroup] = []
        quota = min(1.0, factors.peer_core_quota * variant.get_peer_speed(index))
        self._quotas = ThreadQuotas(self._peer_cgroup, quota)

    def configure_peer(self, command: list[str], pool: dict[str, object], last_step: int) -> None:
        path = self.directory / "peer.toml"
        launcher = {"kind": "external", "worker_memory": scale.WORKER_MEMORY}
        launcher["enforcement"] = "rlimit"
        table = {"listen": self._address, "launcher": launcher, "pool": pool}
        path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | table))
        options = ["credential", str(self.directory), f"--output={self.directory}/credential"]
        subprocess.run([*command, *options], check=True, stdout=subprocess.DEVNULL)
        prefix = accounting.get_cgroup_prefix(self._peer_cgroup)
        prefix += self._host.namespace.command_prefix
        prefix += ("env", f"BURSTMESH_HOST={self.directory.name}")
        self.peer = LocalPeer(self.directory, prefix, [f"--until-step={last_step}"])
        self.peer.command = [*command, "peer"]

    def start_peer(self) -> None:
        self.peer.start()
        self._started_at = time.monotonic()

    def stop_peer(self, signal_number: int) -> None:
        self.peer.send_signal(signal_number)
        self.peer.wait_for_exit()

    def limit_wan_rate(self, megabits_per_s: float) -> None:
        self._network.limit_site_rate(self._site, megabits_per_s)

    def poll_peer(self) -> None:
        self.peer.check_exit()
        if self.peer.process and time.monotonic() > self._started_at + IMPORT_DURATION_S:
            self._quotas.assign_threads(self.peer.process.pid)

    def start_host(self, command: list[str], stack: ExitStack) -> subprocess.Popen[bytes]:
        name = f"{self.directory.name}-host-{len(self._host_cgroups)}"
        self._host_cgroups.append(cgroup := self._cgroup.create_child(name))
        cgroup.set_cpu_quota(scale.HOST_CORES)
        pilot_command = [
            *accounting.get_cgroup_prefix(cgroup),
            *self._site.add_host(None).namespace.command_prefix,
            *("env", f"--chdir={self.directory}", f"BURSTMESH_HOST={name}", *command, "worker"),
            f"--peer={self._address}",
            "--credential-file=credential",
            f"--workers={scale.HOST_WORKERS}",
            f"--worker-memory={scale.WORKER_MEMORY}",
            "--enforcement=cgroup",
            "--faults=../faults.toml",
            f"--event-log={name}.jsonl",  # The path is a part of the faults' seed.
        ]
        return stack.enter_context(run_child(pilot_command, self.directory / f"{name}.log"))

    def read_counters(self) -> dict[str, float]:
        wan_received, wan_sent = self._site.router.get_byte_counts("wan")
        received, sent = self._host.namespace.get_byte_counts()
        event_thread_s = 0.0
        if self.peer.process:
            with suppress(FileNotFoundError, ProcessLookupError):
                statistics = Path(f"/proc/{self.peer.process.pid}/schedstat").read_text()
                event_thread_s = int(statistics.split()[0]) / 1e9
        return {
            "wan_received_mb": wan_received / 1e6,
            "wan_sent_mb": wan_sent / 1e6,
            "peer_received_mb": received / 1e6,
            "peer_sent_mb": sent / 1e6,
            "peer_cpu_s": self._peer_cgroup.get_cpu_seconds(),
            "event_thread_cpu_s": event_thread_s,
            "hosts_cpu_s": sum(cgroup.get_cpu_seconds() for cgroup in self._host_cgroups),
        }


def run_labs(
    arguments: argparse.Namespace,
    python: str,
    variant: scale.Variant,
    factors: scale.Scale,
    directory: Path,
) -> Recording:
    """Train `--directory`/run.toml in `directory`, until the last step or a stall."""
    shutil.rmtree(directory, ignore_errors=True)
    command = [python, "-P", "-m", "burstmesh"]
    last_step = arguments.warmup_steps + arguments.steps
    with accounting.create_cgroup() as cgroup, Network() as network, ExitStack() as stack:
        labs = [
            Lab(directory, index, variant, factors, network, cgroup)
            for index in range(arguments.labs)
        ]
        options = [f"--dir={directory}", *(lab.init_option for lab in labs)]
        init_command = [*command, "init", str(arguments.directory / "run.toml"), *options]
        subprocess.run(init_command, check=True, stdout=subprocess.DEVNULL)
        _write_faults(arguments, factors, directory / "faults.toml")
        for lab in labs:
            # The last measured step also overlaps the following ones.
            lab.configure_peer(command, parse_settings(arguments.pool), last_step + 2)
            stack.callback(shutil.rmtree, get_vote_digest_path(lab.directory), ignore_errors=True)
            stack.callback(lab.stop_peer, signal.SIGTERM)
        recording = Recording([lab.directory for lab in labs], factors, time.time())
        for lab in labs:
            lab.start_peer()
            stack.callback(lab.peer.send_signal, signal.SIGTERM)
        time.sleep(IMPORT_DURATION_S)
        pilots = [lab.start_host(command, stack) for _ in range(arguments.hosts) for lab in labs]
        for pilot in pilots:
            stack.callback(pilot.terminate)
        _record_steps(arguments, variant, labs, recording)
    for lab in labs:
        recording.logs.append(read_steps(lab.directory)[:last_step])
        if not arguments.keep_data:
            shutil.rmtree(lab.directory / "data")
    return recording


def _write_faults(arguments: argparse.Namespace, factors: scale.Scale, path: Path) -> None:
    faults = msgspec.structs.replace(
        STANDARD_FAULTS,
        launch_delay_median_s=STANDARD_FAULTS.launch_delay_median_s * factors.time_factor,
        step_seconds=arguments.step_seconds or scale.TARGET_FAULT_FREE_STEP_S * factors.time_factor,
    )
    schedule = FaultSchedule(seed=arguments.seed, workers=faults)
    path.write_text("" if arguments.fault_free else format_toml(schedule, FaultSchedule()))


def _record_steps(
    arguments: argparse.Namespace, variant: scale.Variant, labs: list[Lab], recording: Recording
) -> None:
    last_step = arguments.warmup_steps + arguments.steps
    factors = recording.factors
    readers = [StepReader(lab.directory) for lab in labs]
    step, deadline = 0, time.time() + arguments.step_timeout
    kill_at = restart_at = math.inf
    while (now := time.time()) < deadline:
        for lab in labs:
            lab.poll_peer()
        for summary in (summary for reader in readers for summary in reader.read_new_steps()):
            if step < summary.step <= last_step:
                step = summary.step
                recording.counters[step] = [lab.read_counters() for lab in labs]
                # After the last step, the other peers get the time to log and apply it.
                deadline = now + (arguments.step_timeout if step < last_step else factors.attempt_s)
                if variant.restarts_peer and step + 1 == arguments.warmup_steps + KILL_STEP_OFFSET:
                    kill_at = now + factors.attempt_s
                if variant.final_wan_rate and step == last_step - arguments.steps // 3:
                    for lab in labs:
                        lab.limit_wan_rate(variant.final_wan_rate * factors.rate_factor)
        if now >= kill_at:
            labs[-1].stop_peer(signal.SIGKILL)
            kill_at, restart_at = math.inf, now + scale.TARGET_RESTART_DELAY_S * factors.time_factor
        if now >= restart_at:
            labs[-1].start_peer()
            recording.restarted_at, restart_at = now, math.inf
        time.sleep(POLL_INTERVAL_S)
