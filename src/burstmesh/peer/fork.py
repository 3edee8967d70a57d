"""Writes the directory of a fork: a new run that continues from a kept step of its parent."""

import os
import tempfile
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.amendments import get_stream_locations, relocate_streams
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.locations import resolve_patterns, resolve_source
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    format_founders,
    format_members,
    load_members,
)
from burstmesh.config.peer import (
    PeerConfig,
    format_peer_config,
    get_source_locations,
    is_peer_directory,
    load_peer_config,
)
from burstmesh.durable_files import create_directories, replace_file, sync_path
from burstmesh.errors import InputError
from burstmesh.net.identity import load_member_credential, save_member_credential
from burstmesh.net.revocation_file import REVOCATIONS_FILE_NAME
from burstmesh.peer.amendments import save_amendment_approval
from burstmesh.peer.directory import copy_added_manifests, copy_file
from burstmesh.storage.files import WriteError, create_directory
from burstmesh.storage.fork import derive_fork_id, write_fork_data
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, StoredRun
from burstmesh.training.record import StepRecord


def fork_run(path: Path, step: int, target: Path, name: str = "", fetches: bool = False) -> None:
    """Fork a peer, a reference run or a whole local mesh. `target` appears complete or not at all.

    With `fetches`, a peer's fork receives no state, and later fetches it from other members.
    """
    if target.resolve().is_relative_to(path.resolve()):
        raise InputError(f"--dir {target} is inside {path}, which a fork must not change")
    if target.exists() and not (target.is_dir() and not any(target.iterdir())):
        raise InputError(f"--dir {target} already exists; choose a new directory")
    if fetches and not is_peer_directory(path):
        raise InputError(f"--fetch needs a peer's directory, but {path} has no peer.toml")
    mesh_paths = [peer_path.parent for peer_path in sorted(path.glob("peer-*/peer.toml"))]
    stored = _open_holder(mesh_paths or [path], step)
    state = None if fetches else stored.restore_kept_state(step).state
    record = stored.store.read_snapshot_record(step)
    if fetches:
        record = stored.store.log.read_record(step)
    if not record:
        raise InputError(f"{path} has no record of step {step}; its log ends at step {stored.step}")
    lost_steps = [lost for lost in stored.store.log.list_lost_steps() if lost < step]
    if lost_steps and is_peer_directory(stored.path):
        raise InputError(
            f"the log of {stored.path} has lost step {lost_steps[0]}, which may have changed the "
            "members; run its peer until it has fetched that step again"
        )
    parent_directory = target.absolute().parent
    create_directories(parent_directory)
    with tempfile.TemporaryDirectory(dir=parent_directory, prefix=".fork-") as scratch_directory:
        root = Path(scratch_directory, "fork")
        for source in mesh_paths or [path]:
            directory = root / source.relative_to(path)
            create_directory(directory)
            identity = stored.identity
            if is_peer_directory(source):
                identity = replace(identity, fork_id=derive_fork_id(identity.fork_id, step, name))
                _write_peer_files(source, directory, stored, record, identity.fork_id)
            copy_added_manifests(stored.path, directory)
            for file_name in ("manifest.bin", REVOCATIONS_FILE_NAME):
                if (source / file_name).exists():
                    copy_file(source / file_name, directory / file_name)
            if (directory / "manifest.bin").exists():  # The parent may be deleted later.
                manifest = os.path.abspath(target / source.relative_to(path) / "manifest.bin")
                run = replace(identity.run, data=replace(identity.run.data, manifest=manifest))
                identity = replace(identity, run=run)
            data = create_directory(directory / DATA_DIRECTORY_NAME)
            try:
                write_fork_data(data, stored.layout, identity, stored.store.log, record, state)
            except WriteError as error:
                raise InputError(str(error)) from None
            sync_path(directory)
        root.rename(target)
    sync_path(parent_directory)


def _open_holder(paths: Sequence[Path], step: int) -> StoredRun:
    """Return the most advanced of the directories that keep `step`, or else of all of them."""
    started_paths = [path for path in paths if (path / DATA_DIRECTORY_NAME).exists()]
    runs = map(StoredRun, started_paths or paths)
    return max(runs, key=lambda stored: (step in stored.list_kept_steps(), stored.step))


def _write_peer_files(
    source: Path, directory: Path, stored: StoredRun, record: StepRecord, fork_id: str
) -> None:
    log, config = stored.store.log, load_peer_config(source)
    founders = load_members(source / FOUNDERS_FILE_NAME)
    membership_step = max((s for s in log.member_changes if s <= record.step), default=0)
    # The keys are those of the fork's step, but the addresses are the latest.
    addresses = {m.certificate: m.address for m in load_members(source / MEMBERS_FILE_NAME)}
    members = [
        replace(member, address=addresses.get(member.certificate, member.address))
        for member in log.member_changes.get(membership_step, founders)
    ]
    credential = load_member_credential(source)
    if credential.certificate.split() not in [member.certificate.split() for member in members]:
        raise InputError(
            f"the key of {source} was not a member's at step {record.step}; "
            "it can join the fork as a new member"
        )
    # The parent's later amendments are approved again, so that the fork repeats its steps.
    run, latest_record = load_run_config(source / "run.toml"), log.read_latest_record()
    amendments = latest_record.amendments if latest_record else ()
    amendments = relocate_streams(amendments, get_stream_locations(run.amendments))
    texts = {
        "run.toml": format_run_config(replace(run, amendments=amendments)),
        "peer.toml": format_peer_config(_resolve_locations(config, source)),
        FOUNDERS_FILE_NAME: format_founders(founders, fork_id, run.numerics_version),
        MEMBERS_FILE_NAME: format_members(members, membership_step or None),
    }
    for file_name, text in texts.items():
        replace_file(directory / file_name, text.encode())
    save_member_credential(credential, directory)
    save_amendment_approval(directory, record.amendments, amendments)


def _resolve_locations(config: PeerConfig, peer_directory: Path) -> PeerConfig:
    data = config.data
    data = replace(
        data,
        files=data.files and resolve_patterns(data.files, peer_directory),
        held_out_files=data.held_out_files
        and resolve_patterns(data.held_out_files, peer_directory),
        sources=get_source_locations(peer_directory, config) or None,
        init_from=data.init_from and resolve_source(data.init_from, peer_directory),
        tokenizer=data.tokenizer and resolve_source(data.tokenizer, peer_directory),
    )
    return replace(config, data=data)
