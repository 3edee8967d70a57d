"""Failed reads and writes of a peer's files beside data/, whose code the simulator replaces."""

import errno
import os
import shutil
from collections import Counter
from pathlib import Path

import pytest

from burstmesh.config.members import format_members, load_members, load_membership_step
from burstmesh.directory.decisions import REQUEST_FILE_NAMES, read_decisions
from burstmesh.directory.upgrades import load_upgrades
from burstmesh.errors import InputError
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.vote_digest import MemberDigests, get_vote_digest_path
from burstmesh.storage.reader import read_steps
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


def test_unreadable_upgrade_file_does_not_count_as_missing(tmp_path, monkeypatch):
    load_upgrades(tmp_path)
    (tmp_path / "upgrades.toml").touch()
    fail_path_method(monkeypatch, "open", tmp_path / "upgrades.toml")
    with pytest.raises(InputError, match=f"upgrades.toml.*{os.strerror(errno.EIO)}"):
        load_upgrades(tmp_path)


def test_unreadable_request_file_is_replaced_by_its_copy(copy, monkeypatch):
    expected = read_decisions(copy)
    failures = fail_path_method(monkeypatch, "open", copy / REQUEST_FILE_NAMES[0])
    assert read_decisions(copy) == expected and failures
