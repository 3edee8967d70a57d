"""The first start moves an earlier release's decisions, whatever interrupts it."""

import errno
import itertools
import json
import os
import shutil

import pytest

from burstmesh.config.members import get_approver_id, load_founders_id
from burstmesh.directory.decisions import load_own_member, migrate_decisions, read_decisions
from burstmesh.directory.volatile_files import get_vote_digest_path
from burstmesh.errors import InputError
from burstmesh.peer.joining import founding
from burstmesh.peer.joining.admission import describe_founding
from burstmesh.peer.vote_digest import create_digest_directory
from burstmesh.training.record import hash_bytes
from tests.peer.test_approvals import create_mesh
from tests.peer.test_stored_format_5 import ARCHIVE_PATH
from tests.support.decisions import load_amendment_approval, wait_for_logs
from tests.support.guests import call_command, copy_directory
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import append_text, run_cli, write_run

OLD_NAMES = ("revocations.json", "hosts.json", "approvals.json", "own-approvals.json")


class Killed(BaseException):
    pass


@pytest.fixture
def directory(tmp_path):
    return extract_histories(tmp_path, ARCHIVE_PATH)["decisions"][0].directory


def migrate_directory(directory):
    migrate_decisions(directory, read_decisions(directory).file)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def check_refused_revocations(content):
    """The `credential` command of every earlier release exits for an unknown key in that file."""
    assert json.loads(content).keys() - {"version", "generation", "expiries"}


@pytest.mark.parametrize("error", [Killed(), OSError(errno.ENOSPC, "full")], ids=["kill", "full"])
def test_every_interruption_leaves_the_same_decisions(directory, tmp_path, monkeypatch, error):
    original, expected = copy_directory(directory, tmp_path / "original"), read_decisions(directory)
    assert expected.lab.exclusions and expected.lab.revocations and expected.lab.generation
    for failing_index in itertools.count():
        copy_directory(original, directory)
        call_indices = itertools.count()

        def create_failure(function, indices=call_indices, failing_index=failing_index):
            def call_or_fail(*arguments, **options):
                if next(indices) >= failing_index:
                    raise error
                return function(*arguments, **options)

            return call_or_fail

        with monkeypatch.context() as patch:
            for name in ("fsync", "replace", "unlink"):
                patch.setattr(os, name, create_failure(getattr(os, name)))
            try:
                migrate_directory(directory)
                break
            except (Killed, InputError, OSError):
                pass
        assert read_decisions(directory).file.requests == expected.file.requests
        migrate_directory(directory)
        assert read_decisions(directory).file.requests == expected.file.requests
        assert set(OLD_NAMES) & set(read_files(directory)) == {"revocations.json"}
        check_refused_revocations((directory / "revocations.json").read_bytes())
    assert failing_index > 10


@pytest.mark.parametrize("source", ["ledger", "shared memory"])
def test_copies_supply_what_restored_files_lack(directory, source):
    expected, files = read_decisions(directory).lab, read_files(directory)
    (directory / "revocations.json").write_text("{}")
    (directory / "hosts.json").write_text("{}")
    copy_directory = create_digest_directory(get_vote_digest_path(directory), directory)
    if source == "shared memory":
        (directory / "approvals.json").unlink()
        owner = f"{get_approver_id(load_own_member(directory))}/revocations "
        owner_id = hash_bytes(
            (owner + load_founders_id(directory / "founders.toml")).encode()
        ).hex()
        (copy_directory / f"revocations-{owner_id[:32]}.json").write_bytes(
            files["revocations.json"]
        )
        (copy_directory / "hosts.json").write_bytes(files["hosts.json"])
    migrate_directory(directory)
    assert read_decisions(directory).lab == expected
    assert not list(copy_directory.glob("*.json"))
    shutil.rmtree(copy_directory)


def test_readmission_ends_the_exclusion_in_an_older_copy(directory):
    hosts = json.loads((directory / "hosts.json").read_text())
    hosts |= {"exclusions": [], "readmissions": {"1": "faulty-host"}}
    (directory / "hosts.json").write_text(json.dumps(hosts))
    assert not read_decisions(directory).lab.exclusions


def test_lost_revocations_are_refused_before_any_change(directory):
    for name in ("revocations.json", "approvals.json"):
        (directory / name).write_text("{")
    files = read_files(directory), read_files(directory / "data")
    assert "--revoke-all" in run_cli("peer", directory, expected_status=2).stderr
    assert read_files(directory / "data") == files[1]
    assert read_files(directory).items() >= files[0].items()
    call_command("credential", directory, "--revoke-all")
    migrate_directory(directory)
    assert read_decisions(directory).lab.generation


def test_commands_before_the_first_start_keep_the_old_files_and_their_own_effect(directory):
    files, generation = read_files(directory), read_decisions(directory).lab.generation
    call_command("credential", directory, "--revoke-all")
    call_command("readmit", directory, "faulty-host")
    assert all(read_files(directory)[name] == files[name] for name in OLD_NAMES)
    migrate_directory(directory)
    lab = read_decisions(directory).lab
    assert lab.generation not in (0, generation) and not lab.exclusions


def test_earlier_release_cannot_report_a_revocation_that_no_start_would_read(tmp_path, caplog):
    (peer,) = create_mesh(tmp_path, [0]).peers
    migrate_directory(directory := peer.directory)
    check_refused_revocations((directory / "revocations.json").read_bytes())
    for path in directory.glob("requests*.json"):
        path.unlink()
    migrate_directory(directory)
    assert "lapse" not in caplog.text


def test_backup_of_the_earlier_release_undoes_no_later_decision(tmp_path):
    first, *_ = peers = extract_histories(tmp_path, ARCHIVE_PATH)["decisions"]
    backup = copy_directory(first.directory, tmp_path / "backup")
    with run_peers(peers, until_step=6):
        wait_for_logs(*(peer.directory for peer in peers))
        call_command("credential", first.directory, "--revoke-all")
        call_command("readmit", first.directory, "faulty-host")
    expected = read_decisions(first.directory).lab
    copy_directory(backup, first.directory)
    with run_peers(peers, until_step=7):
        assert read_decisions(first.directory).lab == expected


def replace_requests(directory, name, text):
    for path in directory.glob("requests*.json"):
        path.unlink()
    (directory / name).write_text(text)


def test_run_still_waits_for_a_founder_whose_token_lapses(tmp_path):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path, "--peer=a=127.0.0.1:1", "--invite")
    table = '[invitations.b]\nguest_certificate = ""\nexpiry_time = 1e12\nis_for_founder = true\n'
    replace_requests(directory := tmp_path / "a", "invitations.toml", table)
    assert "b (its token has expired)" in describe_founding(directory)
    assert not founding._have_all_joined(directory)


def test_extension_that_a_majority_has_revoked_stays_revoked(tmp_path):
    first, second, third = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for peer in peers:
        path = peer.directory / "run.toml"
        path.write_text(path.read_text().replace("\nsteps = 1000", "\nsteps = 2"))
        append_text(path, "[[amendments]]\nfrom_step = 3\nsteps = 4\n")
        call_command("amend", peer.directory)
    with run_peers(peers, until_step=2):
        pass
    keys = (get_approver_id(load_own_member(peer.directory)) for peer in (first, second))
    ledger = {"amendments": {key: {"base_step": 2, "amendments": []} for key in keys}}
    for peer in (first, third):
        replace_requests(peer.directory, "approvals.json", json.dumps(ledger))
        assert load_amendment_approval(peer.directory).amendments == ()
    with run_peers([], until_step=4, other_peers=[first, third]):
        wait_for_logs(first.directory, third.directory)
        assert not read_decisions(first.directory).state.amendments
    assert read_decisions(first.directory).state.position[0] == 2
