"""An export identifies an added token by its content, even if the normalizer changes that."""

import json
import shutil

import pytest
from tokenizers import AddedToken, Tokenizer, models, normalizers, processors

from burstmesh import api
from tests.model.test_export import export_run
from tests.support.runs import create_run, run_cli, write_run

TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }} <|im_end|> {% endfor %}"
SYMBOLS = ["<unk>", "▁", *map(chr, range(33, 127))]
BOS, END_OF_TURN = len(SYMBOLS), len(SYMBOLS) + 2


@pytest.fixture(autouse=True)
def save_tokenizer(tmp_path):
    tokenizer = Tokenizer(models.BPE({s: i for i, s in enumerate(SYMBOLS)}, [], unk_token="<unk>"))
    steps = [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
    tokenizer.normalizer = normalizers.Sequence(steps)
    names = ("<unk>", "<s>", "</s>", "<|im_end|>")
    tokenizer.add_special_tokens([AddedToken(name, normalized=True) for name in names])
    tokenizer.add_tokens(["<think>"])
    tokenizer.post_processor = processors.TemplateProcessing(
        "<s> $A </s>", special_tokens=[("<s>", BOS), ("</s>", BOS + 1)]
    )
    (tmp_path / "tokenizer").mkdir()
    tokenizer.save(str(tmp_path / "tokenizer/tokenizer.json"))
    (tmp_path / "tokenizer/chat_template.jinja").write_text("<s> " + TEMPLATE)


@pytest.mark.parametrize("has_normalized_stop_tokens", [False, True])
def test_chats_with_normalized_tokens_are_exported(tmp_path, caplog, has_normalized_stop_tokens):
    turns = {"user": "Hi", "assistant": "Well <think> Hello"}
    record = {"messages": [{"role": role, "content": text} for role, text in turns.items()]}
    (tmp_path / "chats.jsonl").write_text(json.dumps(record) + "\n")
    options = ("--format", "chat", "--tokenizer", tmp_path / "tokenizer", "--held-out-fraction", 0)
    run_cli("prepare", tmp_path / "chats.jsonl", "--output", tmp_path / "chats", *options)
    state = json.loads((state_path := tmp_path / "chats/prepare.json").read_text())
    if has_normalized_stop_tokens:  # As earlier releases stored them.
        state["chat_format"]["stop_tokens"] = ["▁<|im_end|>", "</s>"]
        state_path.write_text(json.dumps(state))
    else:
        assert state["chat_format"]["stop_tokens"] == ["<|im_end|>", "</s>"]

    run = create_run(tmp_path, model={"vocab_size": 128}, data={"files": ["chats/train-*.npy"]})
    output = export_run(run, tmp_path / "model")
    assert "in the export" not in caplog.text
    generation = json.loads((output / "generation_config.json").read_text())
    assert generation["eos_token_id"] == [END_OF_TURN, BOS + 1]
    assert Tokenizer.from_file(str(output / "tokenizer.json")).encode("").tokens == ["<s>"]


def begin_earlier_run(directory, record, **recorded_fields):
    """Begin a run of `record`, with `recorded_fields` in its source's format in provenance.json."""
    (directory / "chats.jsonl").write_text(json.dumps(record) + "\n")
    options = ("--format", "chat", "--tokenizer", directory / "tokenizer", "--held-out-fraction", 0)
    run_cli("prepare", directory / "chats.jsonl", "--output", directory / "chats", *options)
    content = json.loads((directory / "tokenizer/tokenizer.json").read_text())
    (directory / "plain.json").write_text(json.dumps(content | {"post_processor": None}))
    data = {"files": ["chats/train-*.npy"], "tokenizer": "plain.json"}
    run_path = write_run(directory, model={"vocab_size": 128}, data=data)
    run_cli("reference", run_path, "--dir", directory / "run", "--processes", 1, "--until-step", 0)
    (path,) = (directory / "run").rglob("provenance.json")
    provenance = json.loads(path.read_text())
    provenance["source_formats"]["default"] |= recorded_fields
    path.write_text(json.dumps(provenance))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_earlier_run_is_exported_with_its_normalized_stop_token(tmp_path, is_deleted):
    messages = [{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Hello"}]
    begin_earlier_run(tmp_path, {"messages": messages}, answer_stop_ids=[BOS + 1])
    if is_deleted:
        shutil.rmtree(tmp_path / "chats")
    api.export_model(tmp_path / "run", tmp_path / "model")
    generation = json.loads((tmp_path / "model/generation_config.json").read_text())
    assert generation["eos_token_id"] == [END_OF_TURN, BOS + 1]


NO_RECORDED_PREFIX = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="earlier releases recorded no prefix"
)


@pytest.mark.parametrize("is_deleted", [False, pytest.param(True, marks=NO_RECORDED_PREFIX)])
def test_earlier_run_is_exported_with_the_start_token_of_its_text_pairs(tmp_path, is_deleted):
    begin_earlier_run(tmp_path, {"prompt": "Hi", "completion": " you"}, text_pair_prefixes=[])
    if is_deleted:
        shutil.rmtree(tmp_path / "chats")
    api.export_model(tmp_path / "run", tmp_path / "model")
    assert Tokenizer.from_file(str(tmp_path / "model/tokenizer.json")).encode("").ids == [BOS]
