"""Refuses a lone member's directory that may be the backup of a run that has since grown."""

import shlex
import tomllib
from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    load_members,
    load_numerics_version,
)
from burstmesh.data.files import report_errors
from burstmesh.directory.startup import find_log_fingerprint
from burstmesh.directory.volatile_files import find_digest_directory
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.peer.mesh_protocol import compute_run_key
from burstmesh.peer.vote_digest import MemberDigests
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.lone_member import may_have_grown
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, StoredRun, find_data
from burstmesh.storage.votes import VoteFile


def check_lone_directory(path: Path) -> None:
    """Raise InputError, before the start raises the data format and so loses the evidence."""
    if len(load_members(path / MEMBERS_FILE_NAME)) > 1:
        return
    remedy, digest_path = "run `burstmesh init` for a new directory", find_digest_directory(path)
    digest_directory = DiskDirectory(digest_path) if digest_path else None
    if found := find_data(path):
        if not may_have_grown(found[0], digest_directory):
            return
        run_key = compute_run_key(found[1], load_members(path / FOUNDERS_FILE_NAME))
        latest_path = MemberDigests(path, run_key).find_latest_members()
        if len(load_members(latest_path)) > 1:  # A reboot would delete that copy.
            with report_errors(str(latest_path)):
                replace_file(path / MEMBERS_FILE_NAME, latest_path.read_bytes())
            return
        if step := StoredRun(path).step:
            remedy = f"run `burstmesh fork {shlex.quote(str(path))} --step {step} --dir NEW_DIR`"
    elif not _is_initialized_by_earlier_release(path):
        return
    elif find_log_fingerprint(path):
        if VoteFile(DiskDirectory(path / DATA_DIRECTORY_NAME), digest_directory).is_current:
            return
        remedy = "repair its data/identity by one start with the release that wrote it"
    raise InputError(
        f"{path} has one member and is from a release that could add others, so it may be an old "
        f"copy that would commit a second history; if the run has grown, replace "
        f"{MEMBERS_FILE_NAME} with a member's, and otherwise {remedy}, which continues with the "
        "same checksums"
    )


def _is_initialized_by_earlier_release(path: Path) -> bool:
    """Later releases have numerics version 5 or more, or else write a key that is as new."""
    if load_numerics_version(path / FOUNDERS_FILE_NAME) >= 5:
        return False
    with report_errors(str(path / "run.toml")):
        run = tomllib.loads((path / "run.toml").read_text("utf-8-sig"))
    return "gradient_delay" not in run.get("optimizer", {})
