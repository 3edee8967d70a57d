"""The `[pool]` table of peer.toml. No setting here can change a step's result."""

from typing import Annotated, Literal

import msgspec

from burstmesh.config.run import Section

Topology = Literal["auto", "direct", "relayed"]


class PoolConfig(Section, frozen=True, kw_only=True):
    workers: Annotated[int, msgspec.Meta(ge=0)] = 4
    """The most workers that the peer launches. Workers started by others may join in addition."""
    idle_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 600.0
    """After this long without a shard, the peer ends its launches. `inf` keeps them."""
    topology: Topology = "auto"
    """Whether workers relay weights and sum gradients among themselves."""
    fan_in: Annotated[int, msgspec.Meta(ge=2)] | None = None
    """The most children of a reducer. By default 16, or more if the reducers lack memory."""
    stripes: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The number of reduction trees of a group. By default it follows the number of hosts."""
    checkpoint_interval_s: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    """The compute time of a shard between copies of its boundary values, times the root of the
    threads that a retry can have. `inf` disables them."""
    audit_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.01
    """The share of shards that are computed again.

    With 1, sums wait for that, so a single faulty host changes no step. That is off because it
    doubles the work. Turn it on for unreliable hosts. See journal/canary.md.
    """
