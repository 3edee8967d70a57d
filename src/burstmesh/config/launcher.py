"""The `[launcher]` table of peer.toml: how a peer starts its workers, and their resource caps."""

from typing import Annotated, Literal

import msgspec

from burstmesh.config.run import Section
from burstmesh.config.sizes import parse_size

Enforcement = Literal["auto", "cgroup", "rlimit"]


class LauncherConfig(Section, frozen=True, kw_only=True):
    kind: Literal["local", "command", "external"] = "local"
    """"local" starts child processes, "command" runs `command`, "external" starts nothing."""
    worker_memory: str = "2GiB"
    worker_cpus: Annotated[float, msgspec.Meta(ge=0.01)] = 1.0
    """The CPU quota of one worker, in cores."""
    enforcement: Enforcement = "auto"
    """"auto" uses cgroups if this user may create them, and a hard rlimit otherwise."""
    supervisor: tuple[str, ...] = ("-m", "burstmesh.pool.supervisor")
    """Python arguments that start the supervisor process. Fault injection substitutes its own."""
    command: tuple[str, ...] = ()
    """The argument template that runs one worker and exits when that worker does."""
    peer_address: str | None = None
    """The HOST:PORT that workers on other hosts dial, if not the peer's own address."""

    def __post_init__(self) -> None:
        parse_size(self.worker_memory)
        if (self.kind == "command") != bool(self.command):
            raise ValueError('`command` must be set if and only if `kind` is "command"')

    @property
    def memory_cap_bytes(self) -> int:
        return parse_size(self.worker_memory)
