"""A .ds.loss file is applied, or else refused. Runs that have begun keep ignoring it."""

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.data.corpus import open_corpus
from burstmesh.data.shard_rows import decode_row
from burstmesh.errors import InputError
from tests.support.runs import create_run, read_log, run_cli, write_run


@pytest.fixture
def run(tmp_path):
    """Only a.ds has odd ids, and its mask excludes them."""
    tokens = np.random.default_rng(0).integers(0, 50, 100).astype("<u2")
    tokens.tofile(tmp_path / "a.ds")
    (tokens % 2 == 0).tofile(tmp_path / "a.ds.loss")
    (2 * tokens).tofile(tmp_path / "b.ds")
    return create_run(tmp_path, data={"files": ["?.ds*"]}, batch={"sequences": 12})


def test_mask_selects_the_targets(tmp_path, run):
    corpus = open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)
    for words in corpus.read_shards(1, range(12)):
        row = decode_row(words, 16)
        np.testing.assert_array_equal(row.loss_mask[1:], row.ids[1:] % 2 == 0)


@pytest.mark.parametrize(
    ("content", "message"),
    [(b"", "is truncated"), (b"\1" * 101, "is too long"), (bytes(100), "excludes every token")],
)
def test_unusable_mask_is_refused(tmp_path, run, content, message):
    (tmp_path / "b.ds").unlink()
    (tmp_path / "a.ds.loss").write_bytes(content)
    with pytest.raises(InputError, match=rf"a\.ds\.loss {message}"):
        open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


def test_earlier_run_keeps_its_digest_and_no_new_run_ignores_the_mask(tmp_path, run, caplog):
    earlier_run, path = replace(run, numerics_version=4), tmp_path / "manifest.bin"
    corpus = open_corpus(earlier_run, path)
    assert corpus.read_shards(1, [0]).shape == (1, 17)
    assert "so it is not applied" in caplog.text
    for new_run in (run, earlier_run):
        with pytest.raises(InputError, match=r"a\.ds\.loss would be ignored"):
            open_corpus(new_run, path, is_new_run=True)
    (tmp_path / "a.ds.loss").unlink()
    assert open_corpus(run, tmp_path / "unmasked.bin").digest == corpus.digest


@pytest.mark.parametrize("has_other_source", [False, True])
def test_held_out_sample_without_targets_has_no_loss(tmp_path, has_other_source):
    (np.arange(100, dtype="<u2") % 50).tofile(tmp_path / "a.ds")
    (np.arange(100) == 99).tofile(tmp_path / "a.ds.loss")  # No sequence has that token.
    evaluation = {"files": ["a.ds"], "sequences": 2}
    if has_other_source:
        files = {"masked": "a.ds", "plain": "corpus/held-out.bin"}
        sources = [{"name": name, "files": [file]} for name, file in files.items()]
        evaluation |= {"files": None, "sources": sources}
    path = write_run(tmp_path, steps=1, evaluation=evaluation)
    run_cli("reference", path, "--dir", tmp_path / "run", "--processes", 1)
    (step,) = read_log(tmp_path / "run")
    assert list(step["held_out_losses"]) == ["plain"] * has_other_source
    assert step["held_out_loss"] == step["held_out_losses"].get("plain")
