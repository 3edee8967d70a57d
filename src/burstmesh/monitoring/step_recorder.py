"""Times each step of a running peer, and appends its metrics as JSON and for TensorBoard."""

import contextlib
import os
import time
from collections import defaultdict
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import msgspec

from burstmesh.monitoring.step_metrics import (
    LATENCY_PHASES,
    METRICS_FILE_NAME,
    PHASES_BY_END_EVENT,
    StepMetrics,
)
from burstmesh.monitoring.tensorboard import encode_file_header, encode_scalars
from burstmesh.runtime import Runtime

TENSORBOARD_DIRECTORY_NAME = "tensorboard"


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
        self._event_bytes = 0
        """The size of the complete records. TensorBoard reads nothing after a partial one."""
        self._end_times: defaultdict[int, dict[str, float]] = defaultdict(dict)

    def record_event(self, name: str, step: int, fields: dict[str, Any]) -> None:
        if name in PHASES_BY_END_EVENT or name == "optimizer":
            self._end_times[step][name] = time.monotonic()

    def split_latency(
        self,
        step: int,
        pools_end_time: float,
        previous_commit_time: float,
        end_time: float,
        blocked_until: float = 0.0,
    ) -> dict[str, float]:
        """Return the seconds in each of the `LATENCY_PHASES`. Call this before `split_step`.

        `pools_end_time` is when the last lab's pool delivered. A fetched step has no latency, and
        neither has one that began before `blocked_until`, the end of a wait for a majority.
        """
        times = self._end_times[step]
        if (
            not {"step_start", "gradient_complete"} <= times.keys()
            or times["step_start"] < blocked_until
        ):
            return {}
        pools_end_time = max(pools_end_time, times.get("pool_done", 0.0))
        boundaries = [
            times["step_start"],
            min(pools_end_time, times["gradient_complete"]),
            times["gradient_complete"],
            previous_commit_time,
            times.get("optimizer", end_time),
            end_time,
        ]
        seconds = (round(end - start, 4) for start, end in pairwise(accumulate(boundaries, max)))
        return dict(zip(LATENCY_PHASES, seconds, strict=True))

    def split_step(
        self, step: int, start_time: float, end_time: float, blocked_until: float = 0.0
    ) -> dict[str, float]:
        """Return the seconds in each phase. Work that overlapped the previous step counts as 0.

        The phase "start" lasts at least to `blocked_until`, the end of a wait for a majority.
        """
        end_times = self._end_times[step] | {"": end_time}
        end_times["step_start"] = max(end_times.get("step_start", 0.0), blocked_until)
        for finished_step in [earlier for earlier in self._end_times if earlier <= step]:
            del self._end_times[finished_step]
        phase_seconds = {}
        for event_name, phase in PHASES_BY_END_EVENT.items():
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
                if not (offset := stream.truncate(min(self._event_bytes, stream.tell()))):
                    offset = stream.write(encode_file_header(metrics.committed_at))
                offset += stream.write(encode_scalars(metrics.committed_at, metrics.step, scalars))
            self._event_bytes = offset
