"""An approved list names the tokens that its operator means, at locations that all labs share."""

import numpy as np
import pytest

from burstmesh.config.amendments import format_amendments, list_added_streams
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_run_source
from burstmesh.data import added_streams
from burstmesh.data.corpus import open_corpus
from burstmesh.directory.amendments import (
    CommittedAmendments,
    load_amended_run,
    prepare_amendments,
)
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.decisions import load_amendment_approval
from tests.support.meshes import run_peers
from tests.support.runs import append_text, create_run, run_cli, write_run

RATE = "[[amendments]]\nfrom_step = 9\noptimizer.learning_rate = 1e-4\n"


def format_mixture(from_step, source):
    return f"[[amendments]]\nfrom_step = {from_step}\ndata.sources = [{{{source}, weight = 1}}]\n"


def write_tokens(path, seed):
    path.parent.mkdir(exist_ok=True)
    np.save(path, np.random.default_rng(seed).integers(0, 100, 3000, np.uint16))


def create_peer(tmp_path):
    run = create_run(tmp_path, steps=12, model={"layers": 1})
    (peer,) = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])).peers
    write_tokens(tmp_path / "code/0.npy", 0)
    source = f'name = "code", files = "{tmp_path}/code/*.npy"'
    append_text(peer.directory / "run.toml", format_mixture(2, source))
    return peer


def prepare_list(peer, committed):
    directory = peer.directory
    run = load_run_source(directory)
    return prepare_amendments(
        load_run_config(directory / "run.toml"),
        directory,
        committed,
        lambda: open_corpus(run, directory / "manifest.bin"),
    )


def commit_list(peer, step):
    return CommittedAmendments(step, prepare_list(peer, CommittedAmendments(0, ())))


def test_rename_to_the_name_of_other_files_is_refused(tmp_path):
    path = write_run(tmp_path)
    append_text(path, format_mixture(2, 'name = "code", files = "bad.npy"'))
    append_text(path, format_mixture(3, 'name = "code-v2", files = "good.npy"'))
    append_text(path, format_mixture(4, 'name = "code", continues = "code-v2"'))
    with pytest.raises(InputError, match="'code' cannot continue 'code-v2'"):
        load_run_config(path)


@pytest.mark.parametrize("name", ["code", "code-v2"])
def test_pattern_of_an_earlier_source_that_matches_new_files_is_refused(tmp_path, name):
    peer = create_peer(tmp_path)
    committed = commit_list(peer, 3)
    source = f'name = "{name}", files = "{tmp_path}/code/*.npy"'
    append_text(peer.directory / "run.toml", format_mixture(5, source))
    assert len(prepare_list(peer, committed)) == 2
    write_tokens(tmp_path / "code/1.npy", 1)
    with pytest.raises(InputError, match="a pattern that matches only them"):
        prepare_list(peer, committed)


@pytest.mark.parametrize("is_committed", [False, True])
def test_source_is_scanned_again_only_if_its_files_change_before_it_commits(
    tmp_path, monkeypatch, is_committed
):
    peer = create_peer(tmp_path)
    run_cli("amend", peer.directory)
    approved = load_amendment_approval(peer.directory).amendments
    committed = CommittedAmendments(1, approved if is_committed else ())
    with monkeypatch.context() as patch:
        patch.delattr(added_streams, "build_manifest")
        assert prepare_list(peer, committed) == approved
    write_tokens(tmp_path / "code/0.npy", 1)
    (old,), (new,) = map(list_added_streams, (approved, prepare_list(peer, committed)))
    assert (new.digest == old.digest) == is_committed


@pytest.mark.parametrize("step", [1, 3])
def test_lab_without_the_files_of_a_committed_source_can_amend(tmp_path, step):
    peer = create_peer(tmp_path)
    committed = commit_list(peer, step)
    (tmp_path / "code/0.npy").unlink()
    append_text(peer.directory / "run.toml", RATE)
    assert prepare_list(peer, committed)[:1] == committed.amendments


def test_source_can_be_added_without_the_files_of_a_dropped_one(tmp_path):
    peer = create_peer(tmp_path)
    append_text(peer.directory / "run.toml", format_mixture(3, 'name = "default"'))
    run_cli("amend", peer.directory)
    with run_peers([peer], until_step=3):
        pass
    (tmp_path / "code/0.npy").unlink()
    assert "source code: dropped" in run_cli("manifest", peer.directory).stdout
    write_tokens(tmp_path / "math.npy", 1)
    source = f'name = "math", files = "{tmp_path}/math.npy"'
    append_text(peer.directory / "run.toml", format_mixture(5, source))
    assert "math.npy" in run_cli("amend", peer.directory).stdout


def test_private_locations_stay_in_their_lab(tmp_path):
    peer = create_peer(tmp_path)
    run_path, shared_files = peer.directory / "run.toml", (f"{tmp_path}/code/*.npy",)
    write_tokens(tmp_path / "private/0.npy", 0)
    append_text(peer.directory / "peer.toml", f'[data.sources]\ncode = ["{tmp_path}/private/*"]')
    committed = commit_list(peer, 3)
    assert list_added_streams(committed.amendments)[0].files == shared_files
    url = "https://ada:password@127.0.0.1:1/code.npy"
    run_path.write_text(run_path.read_text().replace(shared_files[0], url) + RATE)
    assert list_added_streams(prepare_list(peer, committed))[0].files == shared_files
    with pytest.raises(InputError, match="must not contain credentials"):
        commit_list(peer, 3)


@pytest.mark.parametrize("table", ["optimizer = {}", 'evaluation.files = "corpus/held-out.bin"'])
def test_printed_list_with_an_empty_table_loads_back_equal(tmp_path, table):
    path = write_run(tmp_path, evaluation={})
    text = path.read_text()
    append_text(path, f"[[amendments]]\nfrom_step = 2\nsteps = 9\n{table}")
    expected = load_run_config(path).amendments
    path.write_text(text + format_amendments(expected))
    assert load_run_config(path).amendments == expected


def test_peer_directory_stands_for_its_committed_amendments(tmp_path, caplog):
    peer = create_peer(tmp_path)
    run_cli("amend", peer.directory)
    assert len(load_amended_run(peer.directory).amendments) == 1
    run_cli("amend", peer.directory, "--withdraw")
    assert not load_amended_run(peer.directory).amendments
    with run_peers([peer], until_step=1):
        pass
    assert not load_amended_run(peer.directory).amendments
    assert "from_step 2" in caplog.text


def test_unapproved_table_does_not_hide_the_committed_files(tmp_path):
    peer = create_peer(tmp_path)
    write_tokens(tmp_path / "withdrawn/0.npy", 1)
    run_path = peer.directory / "run.toml"
    text = run_path.read_text()
    run_cli("amend", peer.directory)
    run_path.write_text(text.replace("/code/*", "/withdrawn/*"))
    with run_peers([peer], until_step=3):
        assert "all files match" in run_cli("manifest", peer.directory).stdout
