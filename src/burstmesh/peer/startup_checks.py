"""Checks that a starting peer and `burstmesh doctor` share. Each raises InputError."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.corpus_root import find_corpus_root
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.members import FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME, Member, load_fork_id
from burstmesh.config.peer import PeerConfig
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.data.files import NoMatchError
from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.errors import InputError
from burstmesh.launch.custom_workers import check_local_workers
from burstmesh.model.stage import Engine
from burstmesh.net.credential import Credential
from burstmesh.net.identity import load_member_credential
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.amended_plans import check_amended_memory
from burstmesh.worker.planner import plan_memory


def load_own_credential(directory: Path, config: PeerConfig) -> Credential:
    credential = load_member_credential(directory)
    if credential.name != config.name:
        raise InputError(
            f"{directory / 'peer.toml'}: name is {config.name!r}, "
            f"but certificate.pem belongs to {credential.name!r}"
        )
    return credential


def find_own_member(directory: Path, credential: Credential, members: Sequence[Member]) -> Member:
    for member in members:
        if member.name == credential.name and member.has_certificate(credential.certificate):
            return member
    raise InputError(
        f"{directory / MEMBERS_FILE_NAME} does not list {credential.name} with certificate.pem"
    )


def list_accepted_amendments(directory: Path, run: RunConfig) -> Amendments:
    """Return the amendments that a start does not refuse for lack of memory.

    A fork's `run` has those that its parent committed later. `amend` checks this lab's own.
    """
    path = directory / FOUNDERS_FILE_NAME
    is_fork = path.exists() and load_fork_id(path)
    return run.amendments if is_fork else read_committed_amendments(directory).amendments


def plan_worker_memory(
    directory: Path, run: RunConfig, engine: Engine, launcher: LauncherConfig, worker_count: int
) -> MemoryPlan:
    try:
        memory_plan = plan_memory(run, engine, launcher.memory_cap_bytes)
    except InputError:
        accepted = replace(run, amendments=list_accepted_amendments(directory, run))
        if run.get_max_shard_count() > accepted.get_max_shard_count():
            raise
        # A running peer also keeps its plan when the others commit a larger batch.
        memory_plan = plan_memory(replace(run, amendments=()), engine, launcher.memory_cap_bytes)
    if any(amendment.model for amendment in run.amendments):
        known = list_accepted_amendments(directory, run)
        check_amended_memory(run, known, launcher.memory_cap_bytes)
    if launcher.kind == "local" and worker_count:
        check_local_workers(run, launcher)
    return memory_plan


@contextlib.contextmanager
def explain_missing_corpus(directory: Path, run: RunConfig) -> Iterator[None]:
    try:
        yield
    except NoMatchError as error:
        root = find_corpus_root(load_run_config(directory / "run.toml"))
        raise InputError(
            f"{error}; set `corpus` to this lab's copy of {root}, or set "
            f"data.{'sources' if run.data.sources else 'files'} and data.held_out_files in "
            f"{directory / 'peer.toml'}"
        ) from None
