"""The curves of a run, read incrementally from a peer's metrics file and reduced for a chart."""

import contextlib
import math
import os
import threading
from array import array
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from burstmesh.monitoring.step_metrics import METRICS_FILE_NAME

MAX_POINT_COUNT = 1000
_COLUMN_COUNT = 5


class Curve(msgspec.Struct, frozen=True):
    """Each point is the mean of adjacent steps, and `steps` has the last of those."""

    steps: list[int]
    values: list[float]


class Curves(msgspec.Struct, frozen=True):
    loss: Curve
    held_out_loss: Curve
    tokens_per_second: Curve


class _Line(msgspec.Struct):
    """The fields of `StepMetrics` that the curves need. The decoder skips the others."""

    step: int
    loss: float
    held_out_loss: float | None
    tokens: int
    duration_s: float
    is_timed: bool = True


class StepHistory:
    """Thread-safe. It holds 40 bytes a step."""

    def __init__(self, peer_directory: Path) -> None:
        self._path = peer_directory / METRICS_FILE_NAME
        self._lock = threading.Lock()
        self._offset = 0
        self._rows = array("d")

    def get_curves(self, last_step: int) -> Curves:
        """Return the curves up to `last_step`. A repeated step counts with its first line."""
        with self._lock:
            with contextlib.suppress(OSError):  # The file is diagnostic, and may be absent.
                self._read_new_lines()
            rows = np.array(self._rows).reshape(-1, _COLUMN_COUNT)
        rows = rows[np.unique(rows[:, 0], return_index=True)[1]]
        steps, losses, held_out_losses, tokens, durations_s = rows[rows[:, 0] <= last_step].T
        ones = np.ones_like(steps)
        return Curves(
            loss=_reduce_ratio(steps, losses, ones),
            held_out_loss=_reduce_ratio(steps, held_out_losses, ones),
            tokens_per_second=_reduce_ratio(steps, tokens, durations_s),
        )

    def _read_new_lines(self) -> None:
        decoder = msgspec.json.Decoder(_Line)
        with self._path.open("rb", buffering=1 << 20) as stream:
            if os.fstat(stream.fileno()).st_size < self._offset:  # The file was rotated.
                self._offset = 0
            stream.seek(self._offset)
            for text in stream:
                if not text.endswith(b"\n"):
                    break
                self._offset += len(text)
                try:
                    line = decoder.decode(text)
                except (msgspec.DecodeError, UnicodeDecodeError):
                    continue
                held_out_loss = math.nan if line.held_out_loss is None else line.held_out_loss
                tokens = line.tokens if line.is_timed and line.duration_s > 0 else math.nan
                self._rows.extend((line.step, line.loss, held_out_loss, tokens, line.duration_s))


def _reduce_ratio(
    steps: NDArray[np.float64], numerators: NDArray[np.float64], denominators: NDArray[np.float64]
) -> Curve:
    """Return the ratio of the sums in each bin of steps. A numerator of NaN omits its step."""
    is_present = ~np.isnan(numerators)
    if not (count := int(is_present.sum())):
        return Curve([], [])
    starts = np.arange(0, count, math.ceil(count / MAX_POINT_COUNT))
    sums = np.add.reduceat(np.stack([numerators, denominators])[:, is_present], starts, axis=1)
    last_steps = np.maximum.reduceat(steps[is_present], starts)
    return Curve(last_steps.astype(int).tolist(), (sums[0] / sums[1]).tolist())
