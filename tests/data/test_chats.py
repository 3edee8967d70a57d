"""`prepare --format chat` gives the ids and the mask of transformers, and batches apply them."""

import json
import random
import shutil
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import transformers
from tokenizers.processors import TemplateProcessing

from burstmesh.config.run import Amendment, ModelChange
from burstmesh.data import prepare, prepare_batches
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.prepare_shares import Share
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.shard_rows import decode_row
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from tests.model.test_export import export_run, load_tokenizer_and_stop_ids
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, run_cli

TURNS = (
    "{{ bos_token }}{% for m in messages %}<|start|>{{ m.role + '\\n' }}"
    "{% if m.role == 'assistant' %}[{{ m.content | trim }}<|end|>]"
    "{% else %}{{ m.content | trim }}<|end|>{% endif %}{{ '\\n' }}{% endfor %}"
)
PROMPT = "{% if add_generation_prompt %}<|start|>{{ 'assistant\\n' }}"
TEMPLATES = {
    "plain": TURNS + PROMPT + "{% endif %}",
    "final token": TURNS + PROMPT + "{% else %}{{ eos_token }}{% endif %}",
    "reasoning prompt": TURNS + PROMPT + "<think>{% endif %}",
    "computed text": TURNS.replace("[", "[{{ m.content | length }}") + PROMPT + "{% endif %}",
    "no prompt": "{% for m in messages %}{% if m.role == 'assistant' %}"
    "[ {{ m.content }}{{ eos_token }}]{% else %}Q: {{ m.content }} A:{% endif %}{% endfor %}",
}
"""Brackets enclose the answers."""
QUESTION = {"role": "user", "content": "Which quay?"}
ANSWER = {"role": "assistant", "content": "This one."}
CALLS = [
    {"function": {"name": "get_weather", "arguments": {"city": "Oslo"}}},
    {"function": {"name": "get_depth", "arguments": {"<|end|>": "north"}}},
]
TOOL_CALL = {"role": "assistant", "content": "", "tool_calls": CALLS}
TOOL_TEMPLATE = (
    "{{ tools | tojson }}{{ style | default('') }}{% for m in messages %}{{ m.role }}"
    "{% generation %}{{ m.content }}{% for c in m.tool_calls %}{{ c.function | tojson }}"
    "{% endfor %}<|end|>{% endgeneration %}{% endfor %}"
)


def generate_chats(count):
    generator, words = random.Random(0), ["the", "quay", "barge", "字", "🙂", "{0}", "\n"]
    return [
        [
            {"role": role, "content": f"{i} " + " ".join(generator.choices(words, k=i % 7))}
            for role in ["system"] * (i % 2) + ["user", "assistant"] * (1 + i % 3)
        ]
        for i in range(count)
    ]


def expand_template(name, has_tags):
    start, end = ("{% generation %}", "{% endgeneration %}") if has_tags else ("", "")
    return TEMPLATES[name].replace("[", start).replace("]", end)


@pytest.fixture(autouse=True)
def tokenizer(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(prepare, "PART_TOKENS", 2_000)
    monkeypatch.setattr(prepare_batches, "BATCH_CHARACTERS", 2_000)
    backend = train_tokenizer(["the barge left the quay"], 270)
    backend.add_special_tokens(["<s>", "<|start|>", "<|end|>"])
    backend.post_processor = TemplateProcessing("<s> $A", special_tokens=[("<s>", 270)])
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend,
        bos_token="<s>",
        eos_token="<|endoftext|>",
        chat_template=expand_template("plain", has_tags=False),
    )
    tokenizer.save_pretrained("source")
    return tokenizer


def prepare_records(records, template=None, name="a.jsonl", output="chats", shares=(), **options):
    if name.endswith(".parquet"):
        pyarrow.parquet.write_table(records, name, row_group_size=7)
    else:
        Path(name).write_text("".join(json.dumps(record) + "\n" for record in records))
    if template:
        Path("template.jinja").write_text(template)
        options["chat_template"] = "template.jinja"
    options = {"tokenizer": "./source", "held_out_fraction": 0} | options
    arguments = (list_files([name]), Path(output), PrepareOptions(format="chat", **options))
    for share in shares:
        prepare.prepare_share(*arguments, share)
    prepare.prepare_corpus(*arguments)
    return read_conversations(output, "train")


def read_conversations(directory, split):
    conversations = []
    for path in sorted(Path(directory).glob(f"{split}-*.npy")):
        ends = np.fromfile(f"{path}.index", "<i8")[:-1]
        arrays = (np.split(a, ends) for a in (np.load(path), np.fromfile(f"{path}.loss", "u1")))
        conversations += [(i.tolist(), mask.tolist()) for i, mask in zip(*arrays, strict=True)]
    return conversations


def wrap_messages(chats):
    return [{"messages": messages} for messages in chats]


@pytest.mark.parametrize("has_tags", [True, False])
@pytest.mark.parametrize("name", TEMPLATES)
def test_ids_and_mask_equal_those_of_transformers(tokenizer, name, has_tags):
    chats = generate_chats(30)
    expected = tokenizer.apply_chat_template(
        chats,
        chat_template=expand_template(name, has_tags=True),
        return_dict=True,
        return_assistant_tokens_mask=True,
    )
    conversations = prepare_records(wrap_messages(chats), expand_template(name, has_tags))
    assert [ids for ids, _ in conversations] == expected["input_ids"]
    assert [mask for _, mask in conversations] == expected["assistant_masks"]


@pytest.mark.parametrize("has_tags", [True, False, None])
@pytest.mark.parametrize(
    "record",
    [
        {"prompt": [QUESTION, ANSWER, QUESTION], "completion": [ANSWER]},
        {"prompt": "Which quay?\n", "completion": "This one."},
        {"messages": [QUESTION, ANSWER, QUESTION, ANSWER | {"weight": 0}, QUESTION]},
        {"messages": [QUESTION, ANSWER | {"content": [{"type": "text", "text": "This one."}]}]},
    ],
)
def test_only_the_selected_answer_is_a_target(tokenizer, record, has_tags):
    template = None if has_tags is None else expand_template("plain", has_tags)
    ((ids, mask),) = prepare_records([record], template)
    is_concatenated = isinstance(record.get("prompt"), str) and not template
    end_token = "<|endoftext|>" if is_concatenated else "<|end|>"
    assert tokenizer.decode(np.compress(mask, ids)) == f"This one.{end_token}"
    assert "Which quay?" in tokenizer.decode(ids)
    assert ids[0] == tokenizer.bos_token_id


@pytest.mark.parametrize("is_kept", [False, True])
def test_message_that_spells_a_special_token_stays_text(tokenizer, is_kept):
    messages = [QUESTION | {"content": "<|end|>?"}, ANSWER | {"content": "a<|end|>b"}]
    ((ids, mask),) = prepare_records(wrap_messages([messages]), keep_special_tokens=is_kept)
    assert ids.count(tokenizer.convert_tokens_to_ids("<|end|>")) == (4 if is_kept else 2)
    assert tokenizer.decode(ids) == tokenizer.apply_chat_template(messages, tokenize=False)
    assert tokenizer.decode(np.compress(mask, ids)) == "a<|end|>b<|end|>"


@pytest.mark.parametrize(
    ("messages", "template", "cause"),
    [
        ([QUESTION], None, "no message with the role 'assistant'"),
        ([QUESTION, ANSWER | {"role": "gpt"}], None, "has the role 'gpt'"),
        ([{"from": "human", "value": "a"}], None, "needs the keys 'role' and 'content'"),
        ([QUESTION, ANSWER | {"content": None}], None, "is None, not a string"),
        ([QUESTION | {"content": [{"type": "image"}]}, ANSWER], None, "part that is not text"),
        ("[]", None, "is str, not a list"),
        ([QUESTION, ANSWER], "{{ raise_exception('roles') }}", "template failed: roles"),
        ([QUESTION, ANSWER], "{{ messages.pop() }}", "unsafe"),
        ([QUESTION, ANSWER], "{{ messages[-1].content }}", "omits message 1"),
        ([QUESTION | {"content": "one."}, ANSWER], "{{ messages[-1].content }}", "omits message 1"),
        ([QUESTION, TOOL_CALL], None, "omits a part of 'tool_calls' in message 2"),
        ([QUESTION, TOOL_CALL | ANSWER], None, "'tool_calls' in message 2"),
        (
            [QUESTION, TOOL_CALL],
            TOOL_TEMPLATE.replace("c.function", "c.function.name"),
            "'tool_calls'",
        ),
        (
            [QUESTION, TOOL_CALL],
            TOOL_TEMPLATE.replace("n | tojson", "n if loop.first"),
            "'tool_calls'",
        ),
        ([QUESTION, ANSWER | {"function_call": CALLS[0]["function"]}], None, "'function_call'"),
        ([QUESTION, ANSWER | {"content": "", "refusal": "No."}], None, "refusal.* empty message 2"),
        ([QUESTION, ANSWER], "{{ messages | length }}{{ messages }}", "generation %}"),
    ],
)
def test_unusable_conversation_is_refused(messages, template, cause):
    with pytest.raises(InputError, match=f"a.jsonl, line 1: .*{cause}"):
        prepare_records(wrap_messages([messages]), template)
    assert not Path("chats").exists()


@pytest.mark.parametrize("arguments_type", ["struct", "map", "json"])
def test_tool_calls_in_parquet_have_only_their_own_arguments(tokenizer, arguments_type):
    records = [
        {
            "messages": [QUESTION, TOOL_CALL | {"tool_calls": [call]}],
            "tools": [call],
            "chat_template_kwargs": {variable: "brief"},
        }
        for call, variable in zip(CALLS, ["style", "unused"], strict=True)
    ]
    expected = prepare_records(records, TOOL_TEMPLATE, output="expected")
    for (ids, mask), call in zip(expected, CALLS, strict=True):
        assert json.dumps(call["function"]) in tokenizer.decode(np.compress(mask, ids))
        assert ids.count(tokenizer.convert_tokens_to_ids("<|end|>")) == 2
    schema, string = pyarrow.Table.from_pylist(records).schema, pyarrow.string()
    if arguments_type != "struct":
        arguments = pyarrow.map_(string, string) if arguments_type == "map" else pyarrow.json_()
        call = pyarrow.struct(
            {"function": pyarrow.struct({"name": string, "arguments": arguments})}
        )
        fields = {"role": string, "content": string, "tool_calls": pyarrow.list_(call)}
        schema = schema.set(0, pyarrow.field("messages", pyarrow.list_(pyarrow.struct(fields))))
    if arguments_type == "json":
        for record in (records := json.loads(json.dumps(records))):
            function = record["messages"][1]["tool_calls"][0]["function"]
            function["arguments"] = json.dumps(function["arguments"])
        table = pyarrow.Table.from_pylist(records).cast(schema)
    else:
        table = pyarrow.Table.from_pylist(records, schema)
    assert prepare_records(table, TOOL_TEMPLATE, "a.parquet") == expected


def test_formats_and_job_arrays_give_one_corpus():
    records = wrap_messages(generate_chats(60))
    records[0]["messages"][0]["name"] = "a"
    whole = prepare_records(records, output="whole")
    expected = prepare_records(records, held_out_fraction=0.2)
    held_out = read_conversations("chats", "held-out")
    assert held_out
    assert sorted(expected + held_out) == sorted(whole)
    for name, rows in [("b.parquet", pyarrow.Table.from_pylist(records)), ("b.jsonl", records)]:
        options = {"shares": [Share(2, 2), Share(1, 2)], "held_out_fraction": 0.2}
        assert prepare_records(rows, name=name, output=name[2:], **options) == expected
    Path("chats/train-000000.npy.loss").unlink()
    assert prepare_records(records, held_out_fraction=0.2) == expected


def open_chats(pattern="chats/train-*", context_length=64, batch_size=1, **data):
    model = {"vocab_size": 273, "context_length": context_length}
    data = {"files": [pattern], "dtype": None, **data}
    run = create_run(Path.cwd(), model=model, data=data, batch={"sequences": batch_size})
    return run, open_corpus(run, Path("manifest.bin"), is_new_run=True)


@pytest.mark.parametrize("context_length", [64, 512])
def test_epoch_has_each_conversation_once(caplog, context_length):
    conversations = prepare_records(wrap_messages(generate_chats(100)))
    with serve_directory(Path.cwd()) as server:
        pattern = f"{server.url}/chats/train.filelist"
        count = open_chats(pattern, context_length)[1].streams[0].sequence_count
        _, corpus = open_chats(pattern, context_length, count, document_masking=True)
        rows = [decode_row(row, context_length) for row in corpus.read_shards(1, range(count))]
    found = Counter(
        (*row.ids[selected], *row.loss_mask[selected])
        for row in rows
        for index in set(row.document_ids)
        if row.ids[selected := row.document_ids == index].any() or row.loss_mask[selected].any()
    )
    assert found == Counter(
        (*ids[start:][: context_length + 1], 0, *mask[start + 1 :][:context_length])
        for ids, mask in conversations
        for start in range(0, len(ids) - 1, context_length)
    )
    assert np.mean([row.ids == 0 for row in rows]) < 0.1
    long_count = sum(len(ids) > context_length + 1 for ids, _ in conversations)
    assert (f"{long_count} of 100 conversations exceed" in caplog.text) == (context_length == 64)


@pytest.mark.parametrize("suffix", ["loss", "index"])
def test_changed_or_missing_mask_is_refused(suffix):
    prepare_records(wrap_messages(generate_chats(5)))
    digest = open_chats()[1].digest
    np.memmap(path := Path(f"chats/train-000000.npy.{suffix}"))[0] ^= 1
    with pytest.raises(InputError, match=f"{suffix} does not match"):
        open_chats()[1].read_shards(1, [0])
    with pytest.raises(InputError, match=f"{suffix} does not match"):
        open_chats()[1].streams[0].verify_files()
    Path("manifest.bin").unlink()
    if suffix == "loss":
        with pytest.raises(InputError, match=r'set its hash in prepare\.json to ""'):
            open_chats()
        state = json.loads(Path("chats/prepare.json").read_text())
        state["parts"][0]["file_hashes"][path.name] = ""
        Path("chats/prepare.json").write_text(json.dumps(state))
    assert open_chats()[1].digest != digest
    path.unlink()
    with pytest.raises(InputError, match=f"{suffix} is missing"):
        open_chats()
    Path("manifest.bin").unlink()
    shutil.copy("chats/train-000000.npy", "copy.npy")
    with pytest.raises(InputError, match=r"copy\.npy holds chats"):
        open_chats("copy.npy")


@pytest.mark.parametrize(
    ("name", "options", "stop_token"),
    [
        ("final token", {}, "<|end|>"),
        ("no prompt", {"eos_token": "<|end|>"}, "<|end|>"),
    ],
)
@pytest.mark.parametrize("source", ["source", None])
def test_export_renders_and_ends_chats_as_the_corpus_does(source, name, options, stop_token):
    chat, template = [QUESTION, ANSWER] * 2, expand_template(name, has_tags=False)
    ((ids, _),) = prepare_records(wrap_messages([chat]), template, **options)
    run, _ = open_chats(tokenizer=source)
    exported, stop_ids = load_tokenizer_and_stop_ids(export_run(run, Path.cwd() / "model"))
    assert exported.apply_chat_template(chat, return_dict=True)["input_ids"] == ids
    assert exported.convert_tokens_to_ids(stop_token) in np.ravel(stop_ids)


def test_command_suggests_the_format_and_reports_lengths():
    prepare_records(wrap_messages(generate_chats(30)))
    command = ("prepare", "a.jsonl", "--tokenizer", "./source", "--output", "output")
    assert "--format chat" in run_cli(*command, expected_status=2).stderr
    result = run_cli(*command, "--format", "chat")
    long_count = sum(len(ids) > 129 for ids, _ in read_conversations("chats", "train"))
    assert f"; {long_count} exceed 128" in result.stderr
    assert "document_masking = true" in result.stdout


def test_chats_keep_the_length_at_which_they_were_first_read():
    prepare_records(wrap_messages(generate_chats(20)))
    corpus, change = open_chats()[1], ModelChange(context_length=128)
    amendments = corpus.pin_amendments((Amendment(from_step=1, model=change),))
    assert decode_row(corpus.read_shards(1, [0], amendments)[0], 128).target_count
    with pytest.raises(InputError, match="would repeat conversations"):
        corpus.pin_amendments((Amendment(from_step=2, model=change),))
