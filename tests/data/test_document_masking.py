import json

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.config.amendments import AddedStream
from burstmesh.config.fingerprint import get_config_fields
from burstmesh.data.corpus import open_corpus
from burstmesh.data.shard_rows import decode_row
from burstmesh.errors import InputError
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from tests.support.runs import create_run, run_cli

MASKING = {"document_masking": True, "separator_token_id": 1}


def test_rows_do_not_depend_on_the_division_of_shards(tmp_path):
    run = create_run(tmp_path, data=MASKING, evaluation={"sequences": 3})
    expected = open_corpus(run, tmp_path / "manifest.bin").read_shards(1, range(10))
    for shards in ([2], [6, 7], [9]):
        rows = open_corpus(run, tmp_path / "manifest.bin").read_shards(1, shards)
        assert np.array_equal(rows, expected[shards])


def test_step_without_a_target_commits_a_zero_gradient(tmp_path):
    run = create_run(tmp_path, steps=2, data=MASKING | {"files": "separators.npy"})
    np.save(tmp_path / "separators.npy", np.ones(100, np.uint16))
    run_reference(run, tmp_path / "run", 1)
    assert [(s.loss, s.gradient_norm) for s in read_steps(tmp_path / "run")] == [(0, 0)] * 2


def prepare_text(directory, name, document_count=200):
    lines = (json.dumps({"text": f"document {index}"}) for index in range(document_count))
    (directory / "text.jsonl").write_text("\n".join(lines))
    run_cli("prepare", directory / "text.jsonl", "--vocab-size", 260, "--output", directory / name)


def set_separator_id(path, separator_id):
    path.write_text(json.dumps(json.loads(path.read_text()) | {"eos_id": separator_id}))


@pytest.fixture
def prepared_run(tmp_path):
    prepare_text(tmp_path, "text")
    data = {"files": "text/train-*.npy", "document_masking": True}
    return create_run(tmp_path, model={"vocab_size": 260}, data=data)


def test_separator_is_that_of_prepare_or_must_be_named(tmp_path, prepared_run):
    corpus = open_corpus(prepared_run, tmp_path / "manifest.bin")
    row = decode_row(corpus.read_shards(1, [0])[0], 16)
    separator_id = json.loads((tmp_path / "text/prepare.json").read_text())["eos_id"]
    assert row.document_ids.any()
    assert np.array_equal(np.diff(row.document_ids), row.ids[:-1] == separator_id)

    (tmp_path / "text/prepare.json").unlink()
    with pytest.raises(InputError, match=r"set data\.separator_token_id"):
        open_corpus(prepared_run, tmp_path / "other.bin")


def test_manifest_fixes_the_separator(tmp_path, prepared_run):
    corpus = open_corpus(prepared_run, tmp_path / "manifest.bin")
    expected_rows = corpus.read_shards(1, range(7))
    added = AddedStream("added", prepared_run.data.files, None, False)
    added = corpus.added_streams.scan_stream(added)
    set_separator_id(tmp_path / "text/prepare.json", 77)

    rows = open_corpus(prepared_run, tmp_path / "manifest.bin").read_shards(1, range(7))
    assert np.array_equal(rows, expected_rows)

    (tmp_path / "lab").mkdir()
    other_corpus = open_corpus(prepared_run, tmp_path / "lab/manifest.bin")
    assert other_corpus.digest != corpus.digest
    with pytest.raises(InputError, match="than those that were approved"):
        other_corpus.added_streams.open_stream(added)


def test_prepare_json_of_another_corpus_is_refused(tmp_path, prepared_run):
    prepare_text(tmp_path, "other", 100)
    (tmp_path / "other/prepare.json").replace(tmp_path / "text/prepare.json")
    with pytest.raises(InputError, match="describes other tokens"):
        open_corpus(prepared_run, tmp_path / "manifest.bin")


def test_manifest_without_separators_is_refused(tmp_path, prepared_run):
    data = replace(prepared_run.data, document_masking=False)
    open_corpus(replace(prepared_run, data=data), tmp_path / "manifest.bin")
    with pytest.raises(InputError, match="was made without separators"):
        open_corpus(prepared_run, tmp_path / "manifest.bin")


@pytest.mark.parametrize(
    ("tables", "expected_message"),
    [
        ({"data": {"separator_token_id": 1}}, "needs data.document_masking"),
        ({"data": MASKING | {"separator_token_id": 101}}, "below model.vocab_size"),
        ({"data": MASKING, "model": {"family": "custom", "factory": "a:b"}}, "a custom model"),
        ({"optimizer": {"decay_type": "sqrt"}}, 'decay_type needs optimizer.schedule = "wsd"'),
        ({"loss": {"z_loss": -1}}, "loss.z_loss"),
    ],
)
def test_invalid_keys_are_refused(tmp_path, tables, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_run(tmp_path, **tables)


def test_only_keys_that_change_the_result_enter_the_fingerprint(tmp_path):
    fields = get_config_fields(create_run(tmp_path))
    assert not [key for key in fields if key.startswith(("data", "loss", "optimizer.decay"))]
    run = create_run(tmp_path, data={"document_masking": False}, loss={"z_loss": 0})
    assert get_config_fields(run) == fields
    run = create_run(tmp_path, data=MASKING, loss={"z_loss": 1e-4})
    expected_keys = {"data.document_masking", "data.separator_token_id", "loss.z_loss"}
    assert get_config_fields(run).keys() - fields.keys() == expected_keys
