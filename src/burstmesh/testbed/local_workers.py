"""Runs the workers of a local mesh under the fault injector, and reads its logs."""

from collections.abc import Callable, Sequence
from pathlib import Path

from burstmesh.config.launcher import LauncherConfig
from burstmesh.local.mesh import ConfigureLauncher, LocalPeer
from burstmesh.testbed.faulty_supervisor import InjectorSettings
from burstmesh.testbed.worker_events import LOG_NAME, WorkerEvent, read_events
from burstmesh.testbed.worker_faults import WorkerFaults


def inject_worker_faults(
    faults: WorkerFaults,
    seed: int = 1,
    get_worker_prefix: Callable[[int], Sequence[str]] = lambda index: (),
    has_separate_machines: bool = False,
) -> ConfigureLauncher:
    """`get_worker_prefix` returns the `InjectorSettings.command_prefix` for a peer's index."""

    def configure_launcher(index: int, directory: Path, config: LauncherConfig) -> LauncherConfig:
        injector = InjectorSettings(
            faults=faults,
            seed=f"{seed}/{index}",
            log_path=str(directory / LOG_NAME),
            command_prefix=tuple(get_worker_prefix(index)),
            has_separate_machines=has_separate_machines,
        )
        return injector.apply_to(config)

    return configure_launcher


def read_worker_events(peer: LocalPeer) -> list[WorkerEvent]:
    return read_events(peer.directory / LOG_NAME)
