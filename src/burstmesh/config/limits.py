"""The `[limits]` table of peer.toml, which caps what a lab contributes."""

import datetime
import re
from typing import Annotated

import msgspec

from burstmesh.config.run import Section

_HOURS = re.compile(r"((?:[01]\d|2[0-3]):[0-5]\d)-((?:[01]\d|2[0-3]):[0-5]\d|24:00)", re.ASCII)


class LimitsConfig(Section, frozen=True, kw_only=True):
    upload_mbit: Annotated[float, msgspec.Meta(ge=1)] | None = None
    """The most that the peer sends to other labs, in Mbit/s. Its own workers do not count."""
    core_hours: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """The most that the pool holds in the whole run."""
    hours: str | None = None
    """The HH:MM-HH:MM of each day, in local time, in which the pool has workers."""

    def __post_init__(self) -> None:
        match = _HOURS.fullmatch(self.hours or "")
        if self.hours is not None and (not match or match[1] == match[2]):
            raise ValueError(
                f'`hours` is {self.hours!r}: expected two different times, such as "19:00-07:00"'
            )

    def find_reached_limit(self, held_core_s: float, now: datetime.datetime) -> str | None:
        """Return why the pool may have no workers."""
        if self.core_hours is not None and held_core_s >= 3600 * self.core_hours:
            return f"limits.core_hours = {self.core_hours:g} is used up"
        if self.hours:
            (start, end), time = self.hours.split("-"), f"{now:%H:%M}"
            if not (start <= time < end if start < end else time >= start or time < end):
                return f"the time is outside limits.hours = {self.hours}"
        return None
