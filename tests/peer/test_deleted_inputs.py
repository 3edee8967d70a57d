"""Starts and commands work without the files that no further step needs."""

import shutil

import numpy as np
import pytest

from burstmesh.config.amendments import list_added_streams
from burstmesh.config.loader import load_run_config
from burstmesh.data.corpus import open_corpus
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from tests.peer.test_amended_sources import format_mixture, write_tokens
from tests.support.decisions import load_amendment_approval
from tests.support.deployment import read_output
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, create_run, list_checksums, run_cli


def create_peers(run, tmp_path, worker_counts):
    return LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=worker_counts)).peers


def add_source(peer, tmp_path, from_step, name):
    write_tokens(path := tmp_path / f"{name}.npy", from_step)
    source = f'name = "{name}", files = "{path}"'
    append_text(peer.directory / "run.toml", format_mixture(from_step, source))
    run_cli("amend", peer.directory)


def test_lab_without_the_amendment_in_its_config_needs_no_dropped_files(tmp_path):
    run = create_run(tmp_path, steps=12, model={"layers": 1})
    peers = first, second, third = create_peers(run, tmp_path, [1, 0, 0])
    for peer in (first, second):
        add_source(peer, tmp_path, 2, "code")
    with run_peers(peers, until_step=3):
        pass
    shutil.rmtree(third.directory / "data")
    shutil.rmtree(tmp_path / "corpus")
    with run_peers(peers, until_step=4):
        assert list_checksums(third.directory) == list_checksums(first.directory)


def test_recomputation_needs_no_files_that_the_log_has_dropped(tmp_path):
    run = create_run(tmp_path, steps=12, model={"layers": 1})
    (peer,) = create_peers(run, tmp_path, [1])
    config_text = (peer.directory / "run.toml").read_text()
    add_source(peer, tmp_path, 2, "code")
    (peer.directory / "run.toml").write_text(config_text)
    with run_peers([peer], until_step=4):
        pass
    run_cli("fork", peer.directory, "--step", 4, "--dir", tmp_path / "fork")
    (tmp_path / "fork/run.toml").write_text(config_text)
    with run_peers([LocalPeer(tmp_path / "fork", [], ["--workers", "1"])], until_step=5):
        pass
    shutil.rmtree(tmp_path / "corpus")
    run_cli("verify", tmp_path / "fork", "--recompute", 5)


def test_founder_of_a_fork_approves_its_list_without_a_dropped_source(tmp_path):
    run = create_run(tmp_path, steps=12, model={"layers": 1})
    (peer,) = create_peers(run, tmp_path, [1])
    add_source(peer, tmp_path, 2, "code")
    add_source(peer, tmp_path, 3, "math")
    with run_peers([peer], until_step=3):
        pass
    (tmp_path / "code.npy").unlink()
    run_cli("keygen", "new", "--dir", tmp_path / "fork")
    certificate = (tmp_path / "fork/new/certificate.pem").read_text()
    members_path = shutil.copy(peer.directory / "members.toml", tmp_path / "members.toml")
    table = f'name = "new"\naddress = "127.0.0.1:7001"\ncertificate = """\n{certificate}"""\n'
    append_text(members_path, f"[[members]]\n{table}")
    fork_run(peer.directory, 3, fork := tmp_path / "fork/old", members_path=members_path)
    options = "--founders", fork / "founders.toml", "--peer", "new=127.0.0.1:7001"
    run_cli("init", fork / "run.toml", "--dir", tmp_path / "fork", *options)
    expected_digest = load_amendment_approval(fork).digest
    assert load_amendment_approval(tmp_path / "fork/new").digest == expected_digest
    # The new lab's copy has the dropped source's digest too, and only that one.
    new_run = load_run_config(tmp_path / "fork/new/run.toml")
    assert [bool(s.digest) for s in list_added_streams(new_run.amendments)] == [True, False]
    run_cli("amend", tmp_path / "fork/new")
    assert load_amendment_approval(tmp_path / "fork/new").digest == expected_digest


def test_fetching_fork_needs_no_base_model(tmp_path):
    """The third lab's log ends before the fork's step."""
    create_run(tmp_path, model={"layers": 1})
    run_cli("reference", tmp_path / "run.toml", "--dir", tmp_path / "base-run", "--until-step", 1)
    run_cli("export", tmp_path / "base-run", "--output", tmp_path / "base")
    (run_path := tmp_path / "fine-tune.toml").write_text(
        'steps = 9\nmodel.init_from = "./base"\nbatch.sequences = 2\n'
        'data = {dtype = "uint16", files = ["corpus/train-0.bin"]}\n'
    )
    peers = create_peers(load_run_config(run_path), tmp_path, [1, 0, 0])
    with run_peers(peers, until_step=1):
        pass
    with run_peers(peers[:2], until_step=2):
        pass
    forks = [LocalPeer(tmp_path / name, [], ["--workers", "1"]) for name in ("a", "b", "c")]
    fork_run(peers[0].directory, 2, forks[0].directory)
    shutil.rmtree(tmp_path / "base")
    for peer, fork in zip(peers[1:], forks[1:], strict=True):
        fork_run(peer.directory, 2, fork.directory, fetches=True)
    with run_peers(forks, until_step=3):
        assert len({list_checksums(fork.directory)[-1] for fork in forks}) == 1


def test_fork_computes_no_step_from_the_placeholder_of_its_base_model(tmp_path):
    """No lab holds the fork's step, so they would begin with step 1."""
    create_run(tmp_path, model={"layers": 1})
    run_cli("reference", tmp_path / "run.toml", "--dir", tmp_path / "base-run", "--until-step", 1)
    run_cli("export", tmp_path / "base-run", "--output", tmp_path / "base")
    (run_path := tmp_path / "fine-tune.toml").write_text(
        'steps = 9\nmodel.init_from = "./base"\nbatch.sequences = 2\n'
        'data = {dtype = "uint16", files = ["corpus/train-0.bin"]}\n'
    )
    peers = create_peers(load_run_config(run_path), tmp_path, [1, 0])
    with run_peers(peers, until_step=1):
        pass
    shutil.rmtree(tmp_path / "base")
    forks = [LocalPeer(tmp_path / name, [], ["--workers", "1"]) for name in ("a", "b")]
    for peer, fork in zip(peers, forks, strict=True):
        fork_run(peer.directory, 2, fork.directory, fetches=True)
    with run_peers([], until_step=1, other_peers=forks):
        wait_until(lambda: any(f.has_step(1) or "model.init_from" in read_output(f) for f in forks))
        assert not any(fork.has_step(1) for fork in forks)


def test_deleted_manifest_of_an_open_source_is_built_again(tmp_path):
    np.save(tmp_path / "new.npy", np.arange(3000, dtype=np.uint16) % 100)
    sources = [{"name": "new", "files": ["new.npy"], "weight": 1}]
    run = create_run(tmp_path, amendments=[{"from_step": 1, "data": {"sources": sources}}])
    expected_corpus, corpus = (open_corpus(run, tmp_path / "manifest.bin") for _ in range(2))
    pinned = corpus.pin_amendments(run.amendments)
    expected = expected_corpus.read_shards(1, [0], pinned)
    (path,) = tmp_path.glob("manifest-*.bin")
    path.unlink()
    with pytest.raises(InputError, match=path.name):
        corpus.read_shards(1, [0], pinned)
    np.testing.assert_array_equal(corpus.read_shards(1, [0], pinned), expected)
