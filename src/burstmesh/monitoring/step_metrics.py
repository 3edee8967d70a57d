"""The measurements of each committed step, appended as JSON lines and as TensorBoard events."""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any

import msgspec

from burstmesh.monitoring.tensorboard import encode_file_header, encode_scalars
from burstmesh.runtime import Runtime

METRICS_FILE_NAME = "metrics.jsonl"
TENSORBOARD_DIRECTORY_NAME = "tensorboard"

# The phases of a step in order, by the event that ends them. The last one ends with the step.
_PHASES = {
    "step_start": "start",
    "pool_done": "pool",
    "gradient_complete": "exchange",
    "vote_synced": "optimizer",
    "": "commit",
}
PHASE_NAMES = tuple(_PHASES.values())
CORE_USES = ("useful", "repeated", "transfer", "idle")


class LabWork(msgspec.Struct, frozen=True):
    shard_count: int
    worker_gb_seconds: float
    """The connected time of the lab's workers, idle ones too, times their memory cap."""
    core_seconds: float = 0.0
    """The cores that the lab held, times the time. This and its parts are 0 in version 1."""
    useful_core_seconds: float = 0.0
    repeated_core_seconds: float = 0.0
    transfer_core_seconds: float = 0.0


class LastPool(msgspec.Struct, frozen=True):
    """The lab whose pool delivered its sums of `step` last, and the fields of its `PoolEnd`."""

    step: int
    ended_at: float
    lab: str
    machine: str
    cause: str
    delay_s: float


class StepMetrics(msgspec.Struct, frozen=True, kw_only=True):
    version: int = 2
    step: int
    checksum: str
    committed_at: float
    loss: float
    held_out_loss: float | None
    held_out_losses: dict[str, float] = {}
    gradient_norm: float
    learning_rate: float
    tokens: int
    shard_count: int
    duration_s: float
    """The time since this peer's previous commit, or since its start."""
    phase_seconds: dict[str, float]
    """The parts of `duration_s`."""
    worker_count: int
    is_timed: bool = True
    """False if the peer replayed the step or joined it late, so `duration_s` gives no goodput."""
    labs: dict[str, LabWork] = {}
    last_pools: list[LastPool] = []
    """Those that became known in this step. A late heartbeat adds one of an earlier step."""

    @property
    def tokens_per_second(self) -> float:
        return self.tokens / max(self.duration_s, 1e-6)


def compute_goodput(steps: Iterable[StepMetrics]) -> float | None:
    """Return the tokens a second of those of `steps` that were timed."""
    timed_steps = [step for step in steps if step.is_timed]
    duration_s = sum(step.duration_s for step in timed_steps)
    return sum(step.tokens for step in timed_steps) / duration_s if duration_s else None


def compute_core_shares(works: Collection[LabWork]) -> dict[str, float]:
    """Return the share of each of the `CORE_USES`, or nothing if no core was held."""
    if not (held_s := sum(work.core_seconds for work in works)):
        return {}
    shares = [
        sum(work.useful_core_seconds for work in works) / held_s,
        sum(work.repeated_core_seconds for work in works) / held_s,
        sum(work.transfer_core_seconds for work in works) / held_s,
    ]
    return dict(zip(CORE_USES, [*shares, max(0.0, 1 - sum(shares))], strict=True))


def find_last_pools(steps: Collection[StepMetrics]) -> dict[int, LastPool]:
    """Return the pool that ended last in each of `steps`, where one is known."""
    step_numbers = {metrics.step for metrics in steps}
    pools = (pool for metrics in steps for pool in metrics.last_pools if pool.step in step_numbers)
    return {pool.step: pool for pool in sorted(pools, key=lambda pool: pool.ended_at)}


class ReplayDetector:
    """Tells the steps that a peer has followed from their start from those that it replays."""

    def __init__(self, start_step: int) -> None:
        self._step = start_step
        # The others may have finished a restarted peer's first step, and begun its second.
        self._last_untimed_step = start_step + 2 if start_step else 0

    def record_commit(self, step: int, known_step: int) -> bool:
        """Return whether `step` is timed. `known_step` is the highest that any peer has reached."""
        if known_step > step or step != self._step + 1:
            self._last_untimed_step = max(self._last_untimed_step, known_step + 1)
        self._step = step
        return step > self._last_untimed_step


class StepRecorder:
    """Times the phases from the runtime's events, and writes the files off the event thread.

    The files are diagnostic: a failure to write them is ignored.
    """

    def __init__(self, runtime: Runtime, peer_directory: Path) -> None:
        self._runtime = runtime
        self._metrics_path = peer_directory / METRICS_FILE_NAME
        event_file_name = f"events.out.tfevents.{time.time():.0f}.burstmesh.{os.getpid()}"
        self._event_path = peer_directory / TENSORBOARD_DIRECTORY_NAME / event_file_name
        self._end_times: defaultdict[int, dict[str, float]] = defaultdict(dict)

    def record_event(self, name: str, step: int, fields: dict[str, Any]) -> None:
        if name in _PHASES:
            self._end_times[step][name] = time.monotonic()

    def split_step(self, step: int, start_time: float, end_time: float) -> dict[str, float]:
        """Return the seconds in each phase. Work that overlapped the previous step counts as 0."""
        end_times = self._end_times[step] | {"": end_time}
        for finished_step in [earlier for earlier in self._end_times if earlier <= step]:
            del self._end_times[finished_step]
        phase_seconds = {}
        for event_name, phase in _PHASES.items():
            phase_end = max(start_time, end_times.get(event_name, start_time))
            phase_seconds[phase], start_time = round(phase_end - start_time, 4), phase_end
        return phase_seconds

    def write_step(self, metrics: StepMetrics) -> None:
        self._runtime.submit("metrics", lambda: self._append_to_files(metrics), lambda _: None)

    def _append_to_files(self, metrics: StepMetrics) -> None:
        scalars = {
            "loss/training": metrics.loss,
            "optimizer/gradient_norm": metrics.gradient_norm,
            "optimizer/learning_rate": metrics.learning_rate,
            "speed/workers": metrics.worker_count,
        }
        if metrics.is_timed:
            scalars["speed/tokens_per_second"] = metrics.tokens_per_second
            scalars |= {f"seconds/{phase}": s for phase, s in metrics.phase_seconds.items()}
        if metrics.held_out_loss is not None:
            scalars["loss/held_out"] = metrics.held_out_loss
        scalars |= {f"held_out/{name}": loss for name, loss in metrics.held_out_losses.items()}
        with contextlib.suppress(OSError):
            with self._metrics_path.open("a+b") as stream:
                # A crash or a full disk may have left a partial line.
                is_torn = stream.tell() and os.pread(stream.fileno(), 1, stream.tell() - 1) != b"\n"
                stream.write((b"\n" if is_torn else b"") + msgspec.json.encode(metrics) + b"\n")
            self._event_path.parent.mkdir(exist_ok=True)
            with self._event_path.open("ab") as stream:
                if not stream.tell():
                    stream.write(encode_file_header(metrics.committed_at))
                stream.write(encode_scalars(metrics.committed_at, metrics.step, scalars))


def read_step_metrics(peer_directory: Path) -> list[StepMetrics]:
    """Return the complete lines of the metrics file, or nothing if it is absent."""
    decoder, steps = msgspec.json.Decoder(StepMetrics), []
    path = peer_directory / METRICS_FILE_NAME
    with contextlib.suppress(FileNotFoundError), path.open("rb") as stream:
        for line in stream:
            with contextlib.suppress(msgspec.DecodeError):
                steps.append(decoder.decode(line))
    return steps


def read_metrics_by_checksum(peer_directory: Path) -> dict[str, StepMetrics]:
    """A step that was fetched again after a loss of the disk keeps its first measurement."""
    return {entry.checksum: entry for entry in reversed(read_step_metrics(peer_directory))}
