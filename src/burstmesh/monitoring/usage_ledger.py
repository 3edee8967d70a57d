"""What each lab has contributed in the whole run, across restarts. No checksum depends on it.

A lab counts its own totals and announces them in heartbeats, so all peers hold the same numbers.
usage.json has the latest ones, and usage.jsonl their history.
"""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Mapping
from functools import partial
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.pool.usage import CoreTime, LabTotals
from burstmesh.runtime import Runtime

logger = logging.getLogger(__name__)

STATE_FILE_NAME = "usage.json"
HISTORY_FILE_NAME = "usage.jsonl"
SAVE_INTERVAL_S = 5.0
HISTORY_INTERVAL_S = 900.0
"""It divides the offset of every time zone. A process's first interval keeps every sample."""


class UsageSample(msgspec.Struct, omit_defaults=True):
    unix_time: float = 0.0
    labs: dict[str, LabTotals] = {}
    pilot_ages_s: dict[str, float] = {}
    """The part of each recent pilot's life that this lab's totals include."""
    unlogged: dict[str, CoreTime] = {}
    """The core time that no committed step's metrics have yet."""


class UsageLedger:
    def __init__(self, runtime: Runtime, directory: Path, name: str) -> None:
        self.restored = (read_samples(directory) or [UsageSample()])[-1]
        self.labs = {name: LabTotals()} | self.restored.labs
        self._runtime, self._directory, self._name = runtime, directory, name
        self._directory_status = directory.stat()
        self._initial = self.labs[name]
        self._started_at = runtime.get_time()
        self._saved_at, self._appended_at = -SAVE_INTERVAL_S, 0.0
        self._is_saving = self._is_closed = self._has_failed = False
        self._lock = threading.Lock()

    @property
    def own_totals(self) -> LabTotals:
        return self.labs[self._name]

    def update_totals(self, measured: LabTotals, announced: Mapping[str, LabTotals]) -> None:
        """`measured` is what this process has counted."""
        own = LabTotals(*map(sum, zip(astuple(self._initial), astuple(measured), strict=True)))
        self.labs = self.labs | dict(announced) | {self._name: own}

    def save_if_due(
        self, pilot_ages_s: Mapping[str, float], unlogged: Mapping[str, CoreTime]
    ) -> None:
        now = self._runtime.get_time()
        if not self._is_saving and now >= self._saved_at + SAVE_INTERVAL_S:
            self._is_saving, self._saved_at = True, now
            sample = UsageSample(time.time(), self.labs, dict(pilot_ages_s), dict(unlogged))
            is_new = now < self._started_at + HISTORY_INTERVAL_S
            write = partial(self._write_sample, sample, is_new)
            self._runtime.submit("usage", write, lambda _: setattr(self, "_is_saving", False))

    def close(self, pilot_ages_s: Mapping[str, float], unlogged: Mapping[str, CoreTime]) -> None:
        sample = UsageSample(time.time(), self.labs, dict(pilot_ages_s), dict(unlogged))
        self._write_sample(sample, True, is_last=True)

    def _write_sample(self, sample: UsageSample, is_kept: bool, is_last: bool = False) -> None:
        """The totals are cumulative, so the next write repeats a failed one."""
        interval = sample.unix_time // HISTORY_INTERVAL_S
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = is_last
            try:
                if not os.path.samestat(self._directory.stat(), self._directory_status):
                    return  # The directory has been moved, so the peer is about to exit.
                replace_shared_file(self._directory / STATE_FILE_NAME, msgspec.json.encode(sample))
                if is_kept or interval != self._appended_at // HISTORY_INTERVAL_S:
                    line = msgspec.json.encode(UsageSample(sample.unix_time, sample.labs))
                    with open(self._directory / HISTORY_FILE_NAME, "ab") as stream:
                        stream.write(b"\n" + line)  # That ends a partial line.
                    self._appended_at = sample.unix_time
                self._has_failed = False
            except (InputError, OSError) as error:
                if not self._has_failed:
                    logger.warning("cannot save the usage ledger, and will try again: %s", error)
                self._has_failed = True


def read_samples(directory: Path) -> list[UsageSample]:
    """Return the intact samples, oldest first. Either file alone has recent totals."""
    samples, decoder = [], msgspec.json.Decoder(UsageSample)
    for name in (HISTORY_FILE_NAME, STATE_FILE_NAME):
        with contextlib.suppress(OSError), open(directory / name, "rb") as stream:
            for line in stream:
                with contextlib.suppress(ValueError):
                    samples.append(decoder.decode(line))
    return samples


def sum_usage(samples: list[UsageSample], since: float, until: float) -> dict[str, LabTotals]:
    """Return each lab's usage between two Unix times, interpolated between samples.

    Totals that fall, as after the restore of a backup, subtract nothing.
    """
    usage = {}
    for name in sorted({name for sample in samples for name in sample.labs}):
        points = [(s.unix_time, astuple(s.labs[name])) for s in samples if name in s.labs]
        sums = list(astuple(LabTotals()))
        for (start, old), (end, new) in pairwise([(points[0][0], tuple(sums)), *points]):
            share = float(since <= end < until)
            if end > start:
                share = max(0.0, min(end, until) - max(start, since)) / (end - start)
            sums = [s + share * max(0, b - a) for s, a, b in zip(sums, old, new, strict=True)]
        usage[name] = LabTotals(*sums)
    return usage
