"""The fault file: distributions of worker faults, and a schedule of faults of peers and links."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from burstmesh.config.run import Section
from burstmesh.config.toml import load_toml
from burstmesh.errors import InputError
from burstmesh.testbed.worker_faults import STANDARD_FAULTS, Fraction, NonNegative, WorkerFaults

Count = Annotated[int, msgspec.Meta(ge=0)]
PeerIndices = Annotated[tuple[Count, ...], msgspec.Meta(min_length=1)]
KillPoint = Literal[
    "scatter", "gather", "vote_synced", "commit", "apply", "snapshot_chunk", "catch_up"
]
MemoryTarget = Literal[
    "weights", "first_moment", "second_moment", "exponents", "gradient", "versions"
]


class _Fault(Section, frozen=True, kw_only=True, omit_defaults=True, tag_field="kind"):
    step: Count = 0
    """It starts once some peer has committed this step and all earlier faults have ended."""
    overlaps: bool = False
    """Wait only for the start of the previous fault."""
    waits_for_recovery: bool = False
    """Also wait until every peer votes and holds the step that was then the latest. A `pool` fault
    also waits until all workers of its pools are ready."""
    delay_s: NonNegative = 0.0
    duration_s: NonNegative = 0.0
    duration_steps: Count = 0
    """It lasts for `duration_s`, and until this many more steps have been committed."""


class _PeerFault(_Fault, frozen=True, kw_only=True):
    peers: PeerIndices


class Kill(_PeerFault, frozen=True, kw_only=True, tag="kill"):
    """End the peers at once, and restart them after the duration."""

    signal: Literal["KILL", "TERM", "INT"] = "KILL"
    point: KillPoint | None = None
    occurrence: Annotated[int, msgspec.Meta(ge=1)] = 1
    """With `point`: SIGKILL a peer when it passes that point for this many times from now."""
    disk: Literal["keep", "wipe", "restore", "corrupt"] = "keep"
    reboot: bool = False
    """Also remove what the peer keeps in tmpfs."""


class Backup(_PeerFault, frozen=True, kw_only=True, tag="backup"):
    """Copy the data directory for a later `disk = "restore"`."""


class Pause(_PeerFault, frozen=True, kw_only=True, tag="pause"):
    pass


class FullDisk(_PeerFault, frozen=True, kw_only=True, tag="full_disk"):
    pass


class SlowDisk(_PeerFault, frozen=True, kw_only=True, tag="slow_disk"):
    fsync_s: NonNegative
    """The delay of each fsync. It ends with the fault."""


class BitFlip(_PeerFault, frozen=True, kw_only=True, tag="bit_flip"):
    """Flip one bit in each peer's memory, or with "evaluation" miscompute one checksum."""

    target: MemoryTarget | Literal["evaluation"]
    point: KillPoint = "apply"


class ClockJump(_PeerFault, frozen=True, kw_only=True, tag="clock_jump"):
    offset_s: int


class PoolFault(_PeerFault, frozen=True, kw_only=True, tag="pool"):
    action: Literal["kill", "pause", "slow"]
    fraction: Fraction


class Split(_Fault, frozen=True, kw_only=True, tag="split"):
    sides: Annotated[tuple[PeerIndices, ...], msgspec.Meta(min_length=2)]

    @property
    def links(self) -> tuple[tuple[int, int], ...]:
        peers = [(peer, side) for side in self.sides for peer in side]
        return tuple((one, other) for one, side in peers for other, _ in peers if other not in side)


class Cut(_Fault, frozen=True, kw_only=True, tag="cut"):
    links: tuple[tuple[Count, Count], ...]
    """For each [source, destination]: nothing that the source sends reaches the destination."""


Fault = Kill | Backup | Pause | FullDisk | SlowDisk | BitFlip | ClockJump | PoolFault | Split | Cut


class FaultSchedule(Section, frozen=True, kw_only=True):
    seed: int = 1
    workers: WorkerFaults = WorkerFaults()
    faults: tuple[Fault, ...] = ()
    steps_after_faults: Count | None = None
    """If set, stop once every peer is this many steps past the end of the last fault."""


def get_fault_kind(fault: Fault) -> str:
    return str(fault.__struct_config__.tag)


def load_schedule(name: str, peer_count: int) -> FaultSchedule:
    """Return the schedule "none" or "standard", or the one in the file `name`."""
    if name in ("none", "standard"):
        return FaultSchedule(workers=STANDARD_FAULTS) if name == "standard" else FaultSchedule()
    if not Path(name).exists():
        raise InputError(f'--faults {name}: expected "none", "standard" or an existing file')
    schedule = load_toml(Path(name), FaultSchedule)
    backed_up: set[int] = set()
    for index, fault in enumerate(schedule.faults):
        location = f"{name}: faults[{index}]"
        peers = sum(fault.links, ()) if isinstance(fault, Split | Cut) else fault.peers
        if max(peers, default=0) >= peer_count:
            raise InputError(f"{location} names peer {max(peers)} in a mesh of {peer_count}")
        if isinstance(fault, Backup):
            backed_up.update(peers)
        if isinstance(fault, Kill) and fault.disk == "restore" and not backed_up >= set(peers):
            raise InputError(f'{location} has disk = "restore" without an earlier backup')
        if isinstance(fault, Kill) and fault.point and fault.signal != "KILL":
            raise InputError(f'{location} has a point, so its signal must be "KILL"')
    return schedule
