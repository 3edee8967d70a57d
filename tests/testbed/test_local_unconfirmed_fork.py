"""`local` approves no list of amendments that `fork` has marked as unconfirmed."""

import pytest
from msgspec.structs import replace

from burstmesh import api
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.directory.unconfirmed_mark import UNCONFIRMED_MARK, has_unconfirmed_mark
from burstmesh.errors import InputError
from burstmesh.local.approval import check_list_is_confirmed
from tests.peer.test_amended_sources import format_mixture, write_tokens
from tests.support.decisions import load_amendment_approval
from tests.support.runs import run_cli, write_run

AMENDMENT = "\n[[amendments]]\nfrom_step = 4\noptimizer.learning_rate = 0.05\n"


def train_mesh(run_path, directory, until_step=4):
    options = {"worker_count": 1, "keep_interval_steps": 1, "until_step": until_step}
    return api.run_local_mesh(api.load_config(run_path), directory, **options)[-1].checksum


def append_amendment(path):
    path.write_text(path.read_text() + AMENDMENT)


@pytest.fixture(scope="module")
def parent_directory(tmp_path_factory):
    root = tmp_path_factory.mktemp("parent")
    train_mesh(run_path := write_run(root), root / "mesh", until_step=3)
    append_amendment(run_path)
    train_mesh(run_path, root / "mesh")
    return root / "mesh"


@pytest.mark.parametrize("is_list_corrected", [False, True])
def test_marked_list_is_refused_until_amend(parent_directory, tmp_path, is_list_corrected):
    api.fork_directory(parent_directory, tmp_path / "first", step=3)
    api.fork_directory(tmp_path / "first", fork := tmp_path / "fork", step=3, name="second")
    paths = sorted(fork.glob("peer-*"))
    assert "unconfirmed" in run_cli("local", "--dir", fork, expected_status=2).stderr
    if is_list_corrected:
        append_amendment(paths[0] / "run.toml")
    for source in (paths[0], paths[0] / "run.toml"):
        with pytest.raises(InputError, match=f"burstmesh amend {paths[0]}"):
            train_mesh(source, fork)
    assert all(has_unconfirmed_mark(path / "run.toml") for path in paths)
    assert not any(map(load_amendment_approval, paths))
    for path in paths[:1] if is_list_corrected else paths:
        run_cli("amend", path)
    expected_checksum = api.read_log(parent_directory)[-1].checksum
    assert (train_mesh(paths[0], fork) == expected_checksum) == is_list_corrected


def test_fork_is_refused_until_an_inherited_source_has_its_tokens(tmp_path):
    train_mesh(run_path := write_run(tmp_path), parent := tmp_path / "mesh", until_step=2)
    write_tokens(source_path := tmp_path / "code.npy", 1)
    amendment = format_mixture(4, f'name = "code", files = ["{source_path}"]')
    run_path.write_text(f"{run_path.read_text()}\n{amendment}")
    expected_checksum = train_mesh(run_path, parent)
    api.fork_directory(parent, fork := tmp_path / "fork", step=2)
    write_tokens(source_path, 2)
    assert "`# source-digest: code`" in run_cli("local", "--dir", fork, expected_status=2).stderr
    write_tokens(source_path, 1)
    assert train_mesh(fork / "peer-0/run.toml", fork) == expected_checksum


def test_list_of_an_unmarked_majority_is_approved(parent_directory, tmp_path):
    api.fork_directory(parent_directory, fork := tmp_path / "fork", step=3)
    run_path = fork / "peer-0/run.toml"
    run_path.write_text(UNCONFIRMED_MARK + run_path.read_text())
    assert train_mesh(run_path, fork) == api.read_log(parent_directory)[-1].checksum


@pytest.mark.parametrize("keeps_amendment", [True, False])
def test_mark_is_ignored_for_the_list_of_an_own_step(parent_directory, tmp_path, keeps_amendment):
    api.fork_directory(parent_directory, fork := tmp_path / "fork", step=2)
    expected_checksum = api.read_log(parent_directory)[-1].checksum
    train_mesh(run_path := fork / "peer-0/run.toml", fork, until_step=3)
    for path in fork.glob("peer-*/run.toml"):
        run = api.load_config(path)
        assert run.amendments
        run = run if keeps_amendment else replace(run, amendments=())
        path.write_text(UNCONFIRMED_MARK + format_run_config(run))
    if keeps_amendment:
        assert train_mesh(run_path, fork) == expected_checksum
    else:
        with pytest.raises(InputError, match="unconfirmed"):
            train_mesh(run_path, fork)


def test_marked_amendment_that_the_fork_has_not_committed_is_refused(tmp_path):
    train_mesh(write_run(tmp_path), parent := tmp_path / "mesh", until_step=1)
    api.fork_directory(parent, fork := tmp_path / "fork", step=1)
    train_mesh(run_path := fork / "peer-0/run.toml", fork, until_step=2)
    run_path.write_text(UNCONFIRMED_MARK + run_path.read_text() + AMENDMENT)
    logs = {path: read_committed_amendments(path, True) for path in sorted(fork.glob("peer-*"))}
    with pytest.raises(InputError, match="unconfirmed"):
        check_list_is_confirmed(load_run_config(run_path), logs)
