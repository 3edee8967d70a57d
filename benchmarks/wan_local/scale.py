"""The scenario's parameters, each derived from `target`'s. journal/wan-local.md has the sources.

Bytes shrink by BYTE_SCALE and durations with an attempt, so rates change by their quotient.
"""

from dataclasses import dataclass

TARGET_PARAMETERS = 354.8e6
TARGET_ATTEMPT_S = 11.0
"""The CPU time of one shard on the contended cores of the four real labs."""
TARGET_CORE_SPEED = 5.6 / TARGET_ATTEMPT_S
"""That of those cores, relative to Zen 5."""
TARGET_OPTIMIZER_S = (4.3, 2.0, 9.0, 6.7)
"""Evenly spaced over the range of the real peers, whose machines were unequally contended."""
OPTIMIZER_S = 3.0
"""That of a peer with `Scale.peer_core_speed` and commit 123f9b9, in `target`'s seconds."""
TARGET_ROUND_TRIP_S = 0.1
TARGET_INTERFACE_MEGABITS_PER_S = 1000
"""A peer's interface carries the traffic of its pool and of its WAN link."""
TARGET_FAULT_FREE_STEP_S = 20.0
TARGET_RESTART_DELAY_S = 30.0

MODEL = {"layers": 24, "width": 256, "heads": 4, "vocab_size": 12565}
"""It has the depth of 355m and the same share of parameters in its embedding."""
PARAMETERS = 22.7e6
HOST_CORES = 2
HOST_WORKERS = 4
"""The fewest for which a pilot runs an aggregator."""
WORKER_MEMORY = "1GiB"

BYTE_SCALE = PARAMETERS / TARGET_PARAMETERS
CONTENDED_PEER_SPEEDS = tuple(OPTIMIZER_S / duration_s for duration_s in TARGET_OPTIMIZER_S)


class Scale:
    def __init__(self, attempt_s: float, core_speed: float) -> None:
        """`core_speed` is that of this machine in a peer's work, relative to Zen 5."""
        self.attempt_s = attempt_s
        self.time_factor = attempt_s / TARGET_ATTEMPT_S
        self.rate_factor = BYTE_SCALE / self.time_factor
        self.peer_core_speed = TARGET_CORE_SPEED * self.rate_factor
        self.peer_core_quota = self.peer_core_speed / core_speed
        self.round_trip_s = TARGET_ROUND_TRIP_S * self.time_factor
        self.interface_megabits_per_s = TARGET_INTERFACE_MEGABITS_PER_S * self.rate_factor


@dataclass(frozen=True)
class Variant:
    target_wan_rates: tuple[int, ...]
    """In `target`'s Mbit/s. The labs use them cyclically."""
    peer_speeds: tuple[float, ...] = (1.0,)
    """Relative to `Scale.peer_core_speed`, and cyclic too. The first peer campaigns first."""
    has_firewalls: bool = False
    """Only every fourth lab accepts connections."""
    restarts_peer: bool = False
    final_wan_rate: int | None = None
    """What every link falls to for the last third of the measured steps."""
    baseline_ratio: float | None = None
    """The goal for goodput over that of commit 123f9b9."""

    def get_target_wan_rate(self, lab_index: int) -> int:
        return self.target_wan_rates[lab_index % len(self.target_wan_rates)]

    def get_peer_speed(self, lab_index: int) -> float:
        return self.peer_speeds[lab_index % len(self.peer_speeds)]

    def is_firewalled(self, lab_index: int) -> bool:
        return self.has_firewalls and lab_index % 4 > 0


VARIANTS = {
    "1000": Variant((1000,), CONTENDED_PEER_SPEEDS, baseline_ratio=1.4),
    "200": Variant((200,), CONTENDED_PEER_SPEEDS, baseline_ratio=1.7),
    "equal-1000": Variant((1000,)),
    "equal-200": Variant((200,)),
    "uneven": Variant((200, 1000, 100, 500)),
    "slow-peer": Variant((1000,), (0.25, 1.0, 1.0, 1.0)),
    "direct": Variant((1000, 200, 200, 200)),
    "relayed": Variant((1000, 200, 200, 200), has_firewalls=True),
    "restart": Variant((1000,), restarts_peer=True),
    "restart-slowdown": Variant((1000,), restarts_peer=True, final_wan_rate=200),
}
