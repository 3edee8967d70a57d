"""The curves of a run, read incrementally from a peer's metrics file and reduced for a chart."""

import contextlib
import math
import os
import threading
from array import array
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from burstmesh.monitoring.step_metrics import METRICS_FILE_NAME
from burstmesh.training.record import StepRecord

MAX_POINT_COUNT = 1000
MAX_LOG_READ_COUNT = 5000
"""For one request. Later requests read the records of the other missed steps."""
_COLUMN_COUNT = 5


class Curve(msgspec.Struct, frozen=True):
    """Each point is the mean of adjacent steps, and `steps` has the last of those."""

    steps: list[int]
    values: list[float | None]
    """None marks a gap."""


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
        self.read_record: Callable[[int], StepRecord | None] = lambda step: None
        """Supplies the losses of the steps that the metrics file lacks."""
        self._path = peer_directory / METRICS_FILE_NAME
        self._lock = threading.Lock()
        self._offset = 0
        self._rows = array("d")
        self._new_rows = array("d")
        """The lines that have not been compared with the log."""
        self._log_rows = array("d")
        self._last_read_step = 0

    def get_curves(self, last_step: int) -> Curves:
        """Return the curves up to `last_step`. A repeated step counts with its first line."""
        with self._lock:
            with contextlib.suppress(OSError):  # The file is diagnostic, and may be absent.
                self._read_new_lines()
            self._check_new_rows(last_step)
            self._read_missed_steps(last_step)
            rows = self._get_rows()
        rows = rows[np.unique(rows[:, 0], return_index=True)[1]]
        steps, losses, held_out_losses, tokens, durations_s = rows[rows[:, 0] <= last_step].T
        ones = np.ones_like(steps)
        return Curves(
            loss=_reduce_ratio(steps, losses, ones),
            held_out_loss=_reduce_ratio(steps, held_out_losses, ones, has_gaps=False),
            tokens_per_second=_reduce_ratio(steps, tokens, durations_s),
        )

    def _get_rows(self) -> NDArray[np.float64]:
        return np.concatenate([self._rows, self._log_rows]).reshape(-1, _COLUMN_COUNT)

    def _check_new_rows(self, last_step: int) -> None:
        """Drop the lines up to `last_step` whose steps a restore of the log has discarded.

        A timed step directly follows the previous one in its process, and so confirms that line.
        """
        rows = np.array(self._new_rows).reshape(-1, _COLUMN_COUNT)
        is_due = rows[:, 0] <= last_step
        self._new_rows, rows = array("d", rows[~is_due].tobytes()), rows[is_due]
        is_followed = (np.diff(rows[:, 0]) == 1) & ~np.isnan(rows[1:, 3])
        is_kept = np.ones(len(rows), bool)
        for index in reversed(np.flatnonzero(np.append(~is_followed, len(rows) > 0)).tolist()):
            while index >= 0 and is_kept[index] and not self._is_logged(*rows[index, :2]):
                is_kept[index], index = False, index - 1
        self._rows.frombytes(rows[is_kept].tobytes())

    def _is_logged(self, step: float, loss: float) -> bool:
        record = self.read_record(int(step))
        return not record or math.isclose(record.loss, loss, rel_tol=1e-6)

    def _read_missed_steps(self, last_step: int) -> None:
        """A record that the log lacks is tried again in turn, since a repair may fetch it."""
        missed_steps = np.setdiff1d(np.arange(1, last_step + 1), self._get_rows()[:, 0])
        start_index = np.searchsorted(missed_steps, self._last_read_step, side="right")
        for step in np.roll(missed_steps, -start_index)[:MAX_LOG_READ_COUNT].tolist():
            self._last_read_step = step
            if record := self.read_record(step):
                held_out_loss = math.nan if record.held_out_loss is None else record.held_out_loss
                self._log_rows.extend((step, record.loss, held_out_loss, math.nan, 0.0))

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
                row = (line.step, line.loss, held_out_loss, tokens, line.duration_s)
                self._new_rows.extend(row)


def _reduce_ratio(
    steps: NDArray[np.float64],
    numerators: NDArray[np.float64],
    denominators: NDArray[np.float64],
    has_gaps: bool = True,
) -> Curve:
    """Return the ratio of the sums in each bin of steps. A numerator of NaN omits its step.

    With `has_gaps`, the bins have equal widths, and empty ones interrupt the curve.
    """
    is_present = ~np.isnan(numerators)
    if not (count := int(is_present.sum())):
        return Curve([], [])
    steps = steps[is_present]
    offsets = steps - steps[0] if has_gaps else np.arange(count)
    bin_width = math.ceil((offsets[-1] + 1) / MAX_POINT_COUNT)
    bin_indices, starts = np.unique(offsets // bin_width, return_index=True)
    sums = np.add.reduceat(np.stack([numerators, denominators])[:, is_present], starts, axis=1)
    last_steps = np.maximum.reduceat(steps, starts)
    curve = Curve(last_steps.astype(int).tolist(), (sums[0] / sums[1]).tolist())
    for index in np.flatnonzero(np.diff(bin_indices) > 1)[::-1]:
        curve.steps.insert(index + 1, curve.steps[index] + 1)
        curve.values.insert(index + 1, None)
    return curve
