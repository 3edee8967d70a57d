"""Runs all checks of a peer's directory, whether the peer is running, stopped or being founded."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import uvloop

from burstmesh.config.members import MEMBERS_FILE_NAME, load_members
from burstmesh.directory.copied_files import check_empty_files
from burstmesh.directory.decisions import read_decisions
from burstmesh.directory.invitations import accepts_founders
from burstmesh.directory.migration import list_admitted_fork_ids
from burstmesh.directory.sockets import PeerNotRunningError
from burstmesh.directory.startup import DirectoryInUseError, lock_directory
from burstmesh.directory.upgrades import load_upgrades
from burstmesh.doctor.finding import Finding
from burstmesh.doctor.links import PROBE_TIMEOUT_S, LinkProbe, check_running_links
from burstmesh.doctor.machine import MachineChecks
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStartingError, fetch_status
from burstmesh.peer.earlier_lone_member import check_lone_directory
from burstmesh.peer.joining.admission import describe_founding
from burstmesh.peer.joining.client import adopt_copied_founders, awaits_founders, fetch_founders
from burstmesh.peer.joining.founding import is_founding
from burstmesh.version import get_version


def check_peer(
    directory: Path, worker_count: int | None, wait_s: float | None
) -> Iterator[Finding]:
    check_empty_files(directory)
    status, is_running = None, False
    with contextlib.suppress(PeerNotRunningError):
        with contextlib.suppress(PeerStartingError):
            status = fetch_status(directory)
        is_running = True
    checks = MachineChecks(directory, worker_count, is_running)
    yield from checks.run_checks()
    if not (is_running or is_founding(directory)):
        yield from _check_start(directory)
    try:
        yield from check_running_links(checks, status) if status else _probe_links(checks, wait_s)
    except DirectoryInUseError as error:
        yield Finding("warning", "links", f"not checked: {error}; repeat this once it has started")
    except InputError as error:
        yield Finding("error", "links", str(error))


def _check_start(directory: Path) -> Iterator[Finding]:
    """Report the refusals of `peer` that depend on the directory's history."""
    try:
        load_upgrades(directory).check_version(get_version())
        with lock_directory(directory):
            check_lone_directory(directory)
            read_decisions(directory)
            list_admitted_fork_ids(directory, "")
    except DirectoryInUseError:
        pass  # The check of the links reports it.
    except InputError as error:
        yield Finding("error", "directory", str(error))


def _probe_links(checks: MachineChecks, wait_s: float | None) -> list[Finding]:
    directory, wait = checks.directory, None
    if awaits_founders(directory):
        wait = uvloop.run(fetch_founders(directory, wait_s or PROBE_TIMEOUT_S))
    elif accepts_founders(directory):
        wait = describe_founding(directory)
    if wait:
        return [Finding("warning", "links", f"not checked before the founders are final. {wait}")]
    if not checks.identity_fields:
        return [Finding("warning", "links", "not checked, since that needs the corpus and model")]
    # The others keep one link to each member, so a probe would replace a running peer's.
    with lock_directory(directory):
        adopt_copied_founders(directory)
        checks.members = load_members(directory / MEMBERS_FILE_NAME)  # The final founders.
        return uvloop.run(LinkProbe(checks, checks.identity_fields).probe_links(wait_s))
