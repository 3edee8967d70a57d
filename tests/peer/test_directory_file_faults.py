"""Failed reads and writes of a peer's files beside data/, whose code the simulator replaces."""

import errno
import os
import shutil
from collections import Counter
from pathlib import Path

import pytest

from burstmesh.config.members import format_members, load_members, load_membership_step
from burstmesh.directory import approval_files
from burstmesh.directory.fault_record_file import open_fault_records
from burstmesh.directory.upgrades import load_upgrades
from burstmesh.errors import InputError
from burstmesh.net.revocation_file import load_revocations
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.vote_digest import MemberDigests, get_vote_digest_path
from burstmesh.pool.fault_records import FaultRecords
from burstmesh.storage.reader import read_steps
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME
from tests.peer.test_approvals import create_mesh
from tests.peer.test_directory_copies import RUN_KEY, wait_for_file_clock
from tests.support.meshes import run_peers, wait_until


def fail_path_method(monkeypatch, method_name, failing_path):
    """Make `open` of `failing_path`, or a `replace` onto it, raise EIO. Count the failures."""
    method, failures = getattr(Path, method_name), Counter()

    def call_or_fail(path, *arguments, **options):
        if (arguments[0] if method_name == "replace" else path) == failing_path:
            failures[failing_path] += 1
            raise OSError(errno.EIO, os.strerror(errno.EIO), str(failing_path))
        return method(path, *arguments, **options)

    monkeypatch.setattr(Path, method_name, call_or_fail)
    return failures


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """A member of two that has committed a step, and whose machine has rebooted."""
    peers = create_mesh(tmp_path_factory.mktemp("original"), [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until(lambda: read_steps(directory))
    shutil.rmtree(get_vote_digest_path(directory))
    return directory


@pytest.fixture
def copy(original, tmp_path):
    wait_for_file_clock(tmp_path / "clock")
    yield (path := shutil.copytree(original, tmp_path / "copy"))
    shutil.rmtree(get_vote_digest_path(path), ignore_errors=True)


def test_failed_copy_of_the_members_is_repeated(copy, monkeypatch):
    digests, path = MemberDigests(copy, RUN_KEY), copy / "members.toml"
    digests.open_directory()
    path.write_text(format_members(load_members(path), 5))
    with monkeypatch.context() as patch:
        failures = fail_path_method(patch, "replace", get_vote_digest_path(copy) / path.name)
        digests.copy_latest_members()
        digests.repeat_failed_copies()
    assert failures.total() == 2
    digests.repeat_failed_copies()
    path.write_text(format_members(load_members(path)))  # A restored backup.
    assert load_membership_step(MemberDigests(copy, RUN_KEY).find_latest_members()) == 5


def test_failed_copy_of_the_fault_records_is_repeated(copy, monkeypatch):
    digests, path = MemberDigests(copy, RUN_KEY), get_vote_digest_path(copy) / "hosts.json"
    digests.open_directory()
    storage = open_fault_records(
        copy, lambda write, _: write(), lambda: path.parent, digests.write_copy
    )
    with monkeypatch.context() as patch:
        failures = fail_path_method(patch, "replace", path)
        storage.save(FaultRecords(is_incomplete=True), None)
    assert failures
    digests.repeat_failed_copies()
    assert path.read_bytes() == (copy / path.name).read_bytes()


def test_deleted_copy_of_the_fault_records_is_written_with_the_next_vote_digest(copy):
    digests, path = MemberDigests(copy, RUN_KEY), get_vote_digest_path(copy) / "hosts.json"
    digest_directory = digests.open_directory()
    storage = open_fault_records(
        copy, lambda write, _: write(), lambda: path.parent, digests.write_copy
    )
    storage.save(FaultRecords(is_incomplete=True), None)
    shutil.rmtree(path.parent)
    digest_directory.write(VOTE_DIGEST_FILE_NAME, 0, b"digest")
    assert path.read_bytes() == (copy / path.name).read_bytes()


@pytest.mark.parametrize(
    "name",
    [
        *("members.toml", "founders.toml", "peer.toml", "run.toml"),
        *("certificate.pem", "key.pem", "creation-id"),
    ],
)
def test_start_names_an_unreadable_file(copy, monkeypatch, name):
    assert (copy / name).exists()
    fail_path_method(monkeypatch, "open", copy / name)
    with pytest.raises(InputError, match=f"{name}.*{os.strerror(errno.EIO)}"):
        OpenedPeer(copy, PeerOptions())


@pytest.mark.parametrize(
    ("name", "read_file"),
    [
        *(
            (name, approval_files.load_all_approvals)
            for name in approval_files.LEGACY_FILE_NAMES[:2]
        ),
        ("own-approvals.json", approval_files.load_all_approvals),
        ("approvals.json", approval_files.load_ledger),
        ("upgrades.toml", load_upgrades),
        ("revocations.json", load_revocations),
    ],
)
def test_unreadable_optional_file_does_not_count_as_missing(tmp_path, monkeypatch, name, read_file):
    read_file(tmp_path)
    (tmp_path / name).touch()
    fail_path_method(monkeypatch, "open", tmp_path / name)
    with pytest.raises(InputError, match=f"{name}.*{os.strerror(errno.EIO)}"):
        read_file(tmp_path)
