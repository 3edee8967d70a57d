"""Checks that this machine can run a custom model's workers, before a peer launches any."""

import os

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.launch.caps import select_enforcement
from burstmesh.launch.environment import filter_environment
from burstmesh.model.factory_probe import check_worker_environment
from burstmesh.worker.address_limit import CGROUP_REQUIREMENT


def check_local_workers(run: RunConfig, config: LauncherConfig) -> None:
    if not run.model.factory:
        return
    enforcement, description = select_enforcement(config)
    if enforcement != "cgroup":
        raise InputError(f"{description}, but {CGROUP_REQUIREMENT}")
    check_worker_environment(run, filter_environment(os.environ, is_command=False))
