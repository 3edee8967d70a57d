"""Amendments of a run whose first files overlap, or are deleted once they are dropped."""

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.data.corpus import open_corpus
from burstmesh.directory import startup
from burstmesh.errors import InputError, UnavailableError
from burstmesh.model.engines import get_layout
from tests.support.runs import create_run, generate_tokens, read_log, run_cli, write_run

CHANGES = {
    "held-out.bin": {"evaluation": {"files": ["new.npy"]}},
    "train-0.bin": {"data": {"sources": [{"name": "new", "files": ["new.npy"], "weight": 1}]}},
}
EVALUATION = {"sequences": 2, "interval_steps": 1}


@pytest.fixture(autouse=True)
def write_new_file(tmp_path):
    np.save(tmp_path / "new.npy", generate_tokens(1000, 101, 9))


@pytest.mark.parametrize("name", CHANGES)
def test_dropped_file_is_needed_only_by_the_steps_that_read_it(tmp_path, name):
    amendments = [{"from_step": 3, **CHANGES[name]}]
    run = create_run(tmp_path, evaluation=EVALUATION, amendments=amendments)
    corpus = open_corpus(run, manifest_path := tmp_path / "manifest.bin")
    pinned = corpus.pin_amendments(run.amendments)
    expected = {step: corpus.read_shards(step, range(9), pinned) for step in (2, 3)}
    moved_path = (tmp_path / "corpus" / name).rename(tmp_path / "moved")
    for committed in ((1, pinned), (2, ())):
        with pytest.raises(InputError, match=name):
            open_corpus(run, manifest_path, read_committed=lambda result=committed: result)
    for committed in ((2, pinned), (0, ())):
        corpus = open_corpus(run, manifest_path, read_committed=lambda result=committed: result)
        np.testing.assert_array_equal(corpus.read_shards(3, range(9), pinned), expected[3])
        with pytest.raises(UnavailableError, match=name):
            corpus.read_shards(2, range(9), pinned)
    moved_path.rename(tmp_path / "corpus" / name)
    np.testing.assert_array_equal(corpus.read_shards(2, range(9), pinned), expected[2])


def test_stored_run_resumes_without_its_replaced_held_out_file(tmp_path):
    amendments = [{"from_step": 2, **CHANGES["held-out.bin"]}]
    run_path = write_run(tmp_path, evaluation=EVALUATION, amendments=amendments)
    run_cli("reference", run_path, "--dir", tmp_path / "run", "--until-step", 2)
    (tmp_path / "corpus/held-out.bin").unlink()
    run_cli("reference", run_path, "--dir", tmp_path / "run", "--until-step", 3)
    assert len(read_log(tmp_path / "run")) == 3


@pytest.mark.parametrize("name", CHANGES)
def test_overlap_among_the_first_files_blocks_no_amendment(tmp_path, name):
    settings = {"data": {"files": ["corpus/*.bin", "corpus/train-0.bin"]}, "evaluation": EVALUATION}
    run = create_run(tmp_path, amendments=[{"from_step": 3, **CHANGES[name]}], **settings)
    assert open_corpus(run, tmp_path / "manifest.bin").pin_amendments(run.amendments)
    np.save(tmp_path / "new.npy", np.fromfile(tmp_path / "corpus/train-0.bin", np.uint16))
    with pytest.raises(InputError, match=r"new\.npy has the same tokens as"):
        open_corpus(run, tmp_path / "manifest.bin").pin_amendments(run.amendments)


@pytest.mark.parametrize("origin", ["log", "config", "approval", None])
def test_peer_that_may_lag_starts_without_files_that_a_later_step_drops(
    tmp_path, monkeypatch, origin
):
    run = create_run(tmp_path, amendments=[{"from_step": 3, **CHANGES["train-0.bin"]}])
    pinned = open_corpus(run, tmp_path / "manifest.bin").pin_amendments(run.amendments)
    lists = dict.fromkeys(("log", "config", "approval"), ()) | {origin: pinned}
    monkeypatch.setattr(startup, "read_committed_amendments", lambda path: (1, lists["log"]))
    monkeypatch.setattr(startup, "list_proposed_lists", lambda path: [lists["approval"]])
    run = replace(run, amendments=lists["config"])
    (tmp_path / "corpus/train-0.bin").unlink()
    with pytest.raises(InputError, match=r"train-0\.bin"):
        startup.open_run(run, get_layout(run), tmp_path, member_count=3 if origin is None else 1)
    if origin:
        opened = startup.open_run(run, get_layout(run), tmp_path, member_count=3)
        assert opened.corpus.read_shards(3, [0], pinned).size
