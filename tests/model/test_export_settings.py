"""An export has the chat format, stop tokens, position limit and padding row of its training."""

import json
import shutil

import numpy as np
import pytest
import transformers
from tokenizers import processors

from burstmesh import api
from burstmesh.data.files import list_files, list_matches
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.errors import InputError
from burstmesh.model.huggingface import separator
from burstmesh.model.huggingface.provenance import PROVENANCE_FILE_NAME
from tests.model.test_export import (
    ALPHA,
    BETA,
    DOC,
    END_OF_TEXT,
    FINE_TUNING,
    create_tokenized_run,
    export_run,
    load_tokenizer_and_stop_ids,
    read_files,
)
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli, write_run

BOS, TURN_END, CALL_END, VOCAB_SIZE = 257, 258, 259, 260
TEMPLATE = (
    "{{ bos_token }}{% for tool in tools or [] %}PREFIX {{ tool | tojson }}\n{% endfor %}"
    "{% for m in messages %}PREFIX {{ m.role }}:{% if m.tool_calls %}"
    "{{ m.tool_calls[0].function | tojson }}<call>{% else %}{{ m.content }}<turn>{% endif %}"
    "{% endfor %}{% if add_generation_prompt %}PREFIX assistant:{% endif %}"
)
BASE_TEMPLATE, TOOL_TEMPLATE, OWN_TEMPLATE = (TEMPLATE.replace("PREFIX", name) for name in "BTO")
TOOLS = [{"type": "function", "function": {"name": "f"}}]
CALL = {"type": "function", "function": {"name": "f", "arguments": {"x": 1}}}
MESSAGES = [
    {"role": "user", "content": "Tide?"},
    {"role": "assistant", "content": "", "tool_calls": [CALL]},
    {"role": "tool", "content": "2"},
    {"role": "assistant", "content": "Low."},
]
CHAT_FILES = ["chats/train-*.npy"]


def save_tokenizer(directory, templates=BASE_TEMPLATE):
    backend = train_tokenizer([], 0)
    backend.add_special_tokens(["<s>", "<turn>", "<call>"])
    backend.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", BOS)])
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend,
        bos_token="<s>",
        eos_token="<|endoftext|>",
        pad_token="<|endoftext|>",
        extra_special_tokens=["<turn>"],
        chat_template=templates,
    ).save_pretrained(directory)


def update_json(path, **values):
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


@pytest.fixture
def base(tmp_path):
    save_tokenizer(tmp_path / "source", {"default": BASE_TEMPLATE, "tool_use": TOOL_TEMPLATE})
    save_model(tmp_path / "source", CONFIGS["llama"] | {"vocab_size": VOCAB_SIZE})
    return tmp_path / "source"


def prepare_records(directory, name, record, **options):
    (path := directory / f"{name}.jsonl").write_text(f"{json.dumps(record)}\n" * 20)
    options = PrepareOptions(tokenizer=str(directory / "source"), held_out_fraction=0, **options)
    prepare_corpus(list_matches([str(path)])[0], directory / name, options)


def prepare_chats(directory, templates):
    """Render with `templates`, or with those of the base."""
    if templates:
        save_tokenizer(directory / "templates", templates)
    location = templates and str(directory / "templates")
    record = {"messages": MESSAGES, "tools": TOOLS}
    prepare_records(directory, "chats", record, format="chat", chat_template=location)


def render_chats(directory):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    return [
        tokenizer.apply_chat_template(MESSAGES, tools, tokenize=False) for tools in (None, TOOLS)
    ]


def train_run(directory, step_count, amendments="", **settings):
    path = write_run(directory, **settings)
    path.write_text(path.read_text() + amendments)
    options = ("--dir", directory / "run", "--processes", 1, "--until-step", step_count)
    run_cli("reference", path, *options)
    return directory / "run"


@pytest.mark.parametrize(
    "templates",
    [
        None,
        OWN_TEMPLATE,
        BASE_TEMPLATE,
        {"default": BASE_TEMPLATE, "tool_use": OWN_TEMPLATE},
        {"default": OWN_TEMPLATE, "tool_use": TOOL_TEMPLATE},
    ],
    ids=["base", "own", "base default only", "own tool_use", "own default"],
)
def test_chats_are_rendered_and_stopped_as_in_the_corpus(tmp_path, base, templates):
    prepare_chats(tmp_path, templates)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    output = export_run(run, tmp_path / "model")
    assert render_chats(output) == render_chats(tmp_path / "templates" if templates else base)
    assert {TURN_END, CALL_END} <= set(load_tokenizer_and_stop_ids(output)[1])


@pytest.mark.parametrize("templates", [None, OWN_TEMPLATE], ids=["base", "own"])
def test_corpus_of_prepare_format_4_keeps_its_templates(tmp_path, base, templates):
    prepare_chats(tmp_path, templates)
    chat_format = {
        "template": templates or BASE_TEMPLATE,
        "token_variables": {"bos_token": "<s>"},
        "stop_tokens": ["<turn>"],
    }
    update_json(tmp_path / "chats/prepare.json", version=4, chat_format=chat_format)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    output = export_run(run, tmp_path / "model")
    assert render_chats(output) == render_chats(tmp_path / "templates" if templates else base)
    assert {TURN_END, CALL_END} <= set(load_tokenizer_and_stop_ids(output)[1])


def test_token_within_answers_of_prepare_format_4_is_no_stop_token(tmp_path, base):
    prepare_chats(tmp_path, None)
    path = tmp_path / "chats/train-000000.npy"
    mask = np.fromfile(f"{path}.loss", np.uint8)
    mask[np.load(path).tolist().index(CALL_END) + 1] = 1
    mask.tofile(f"{path}.loss")
    chat_format = {"template": BASE_TEMPLATE, "token_variables": {}, "stop_tokens": ["<turn>"]}
    update_json(tmp_path / "chats/prepare.json", version=4, chat_format=chat_format)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))[1]
    assert TURN_END in stop_ids and CALL_END not in stop_ids


@pytest.mark.parametrize("is_added", [False, True])
@pytest.mark.parametrize("model", [FINE_TUNING, {"vocab_size": VOCAB_SIZE}], ids=["base", "new"])
def test_export_is_the_same_after_its_chats_are_replaced_or_deleted(
    tmp_path, base, model, is_added
):
    prepare_chats(tmp_path, OWN_TEMPLATE)
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    amendments = is_added * (
        "\n[[amendments]]\nfrom_step = 1\n"
        f'data.sources = [{{name = "chats", files = {CHAT_FILES}, weight = 1}}]\n'
    )
    data = {"files": ["text/train-*.npy"] if is_added else CHAT_FILES, "tokenizer": "source"}
    directory = train_run(tmp_path, 1, amendments, model=model, data=data)
    api.export_model(directory, output := tmp_path / "model")
    expected = read_files(output)
    assert render_chats(output) == render_chats(tmp_path / "templates")
    for is_replaced in (True, False):
        shutil.rmtree(tmp_path / "chats")
        if is_replaced:
            prepare_records(tmp_path, "chats", {"messages": MESSAGES[2:]}, format="chat")
        api.export_model(directory, output)
        assert read_files(output) == expected

    (directory / PROVENANCE_FILE_NAME).unlink()  # Earlier releases recorded no source.
    with pytest.raises(InputError, match=r"chat template.*--tokenizer"):
        api.export_model(directory, output)
    options = ("--tokenizer", tmp_path / "templates", "--eos-token", "<turn>")
    run_cli("export", directory, "--output", output, *options)
    assert render_chats(output) == render_chats(tmp_path / "templates")


def test_position_limit_is_the_longest_trained_context_length(tmp_path):
    amendments = "".join(
        f"\n[[amendments]]\nfrom_step = {step}\nmodel.context_length = {length}\n"
        for step, length in [(2, 64), (3, 32), (4, 128)]
    )
    create_tokenized_run(tmp_path)
    data = {"files": ["tokens.npy"], "tokenizer": "source"}
    directory = train_run(tmp_path, 3, amendments, model={"family": "llama"}, data=data)
    api.export_model(directory, output := tmp_path / "model")
    assert transformers.AutoConfig.from_pretrained(output).max_position_embeddings == 64
    assert transformers.AutoTokenizer.from_pretrained(output).model_max_length == 64


@pytest.mark.parametrize("pad_token_id", [None, 5])
def test_padding_row_is_only_that_of_the_model(tmp_path, base, pad_token_id):
    run = create_run(tmp_path, model=FINE_TUNING | {"pad_token_id": pad_token_id})
    model = transformers.AutoModelForCausalLM.from_pretrained(export_run(run, tmp_path / "model"))
    assert model.get_input_embeddings().padding_idx == pad_token_id
    assert model.generation_config.pad_token_id == 0


@pytest.mark.parametrize("has_tokenizer", [False, True])
def test_generation_settings_of_the_base_are_kept(tmp_path, base, has_tokenizer):
    expected = {"do_sample": True, "typical_p": 0.5, "stop_strings": ["##"], "max_new_tokens": 9}
    content = json.dumps(expected | {"pad_token_id": VOCAB_SIZE})
    (base / "generation_config.json").write_text(content)
    run = create_run(tmp_path, model=FINE_TUNING)
    output = export_run(run, tmp_path / "model", has_tokenizer=has_tokenizer)
    settings = transformers.AutoModelForCausalLM.from_pretrained(output).generation_config
    assert {key: getattr(settings, key) for key in expected} == expected
    assert settings.pad_token_id != VOCAB_SIZE


@pytest.mark.parametrize("layout", ["llama class", "remote code", "copy"])
def test_fine_tuned_tokenizer_adds_the_start_token_of_its_base(tmp_path, base, layout):
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    expected = transformers.AutoTokenizer.from_pretrained(base)
    if layout == "copy":
        expected.pad_token = "<turn>"
        expected.save_pretrained(tmp_path / "copy")
    elif layout == "llama class":
        update_json(base / "tokenizer_config.json", tokenizer_class="LlamaTokenizerFast")
    else:
        update_json(base / "tokenizer_config.json", auto_map={"AutoTokenizer": ["a.B", None]})
    data = {"files": ["text/train-*.npy"], "tokenizer": "copy" if layout == "copy" else None}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert exported.encode("Hi") == [BOS, *expected.encode("Hi", add_special_tokens=False)]
    assert exported.pad_token == expected.pad_token
    assert layout == "remote code" or TURN_END in exported.all_special_ids


@pytest.mark.parametrize("add_bos_token", [False, True])
def test_start_token_is_that_of_trained_text_pairs(tmp_path, base, add_bos_token):
    settings = {"tokenizer_class": "LlamaTokenizerFast", "add_bos_token": add_bos_token}
    update_json(base / "tokenizer_config.json", **settings)
    if add_bos_token:
        update_json(base / "tokenizer.json", post_processor=None)
    prepare_records(tmp_path, "chats", {"prompt": "Tide?", "completion": " Low."}, format="chat")
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))[0].encode("Tide?")
    assert ids == np.load(tmp_path / "chats/train-000000.npy")[: len(ids)].tolist()


@pytest.mark.parametrize("is_corpus_deleted", [False, True])
def test_configured_separator_is_the_stop_token(tmp_path, is_corpus_deleted):
    document = (ALPHA, DOC, BETA, END_OF_TEXT)
    run = create_tokenized_run(tmp_path, document, document_masking=True, separator_token_id=DOC)
    if is_corpus_deleted:
        (tmp_path / "tokens.npy").unlink()
    assert load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))[1] == DOC


@pytest.mark.parametrize("has_config", [False, True])
def test_ordinary_separator_keeps_the_eos_token(tmp_path, has_config):
    run = create_tokenized_run(tmp_path, document_masking=True, separator_token_id=BETA)
    path = tmp_path / "source/tokenizer_config.json"
    path.write_text(json.dumps({"eos_token": "<|endoftext|>"}))
    for path in (tmp_path / "source").iterdir():
        if path.name != "tokenizer.json" and not (has_config and "tokenizer" in path.name):
            path.unlink()
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert (tokenizer.eos_token_id, stop_ids) == (END_OF_TEXT, [BETA, END_OF_TEXT])


def test_export_stops_at_a_rare_stop_token_of_prepare_format_4(tmp_path, monkeypatch):
    monkeypatch.setattr(separator, "_SAMPLE_TOKENS", 2**15)
    save_tokenizer(source := tmp_path / "source")
    save_model(source, CONFIGS["llama"] | {"vocab_size": VOCAB_SIZE})
    answer = {"role": "assistant", "content": "Low. " * 400}
    text_records = [{"messages": [MESSAGES[0], answer]}] * 40
    records = [*text_records, {"messages": MESSAGES}, *text_records]
    (tmp_path / "chats.jsonl").write_text("\n".join(map(json.dumps, records)))
    options = PrepareOptions(tokenizer=str(source), format="chat", held_out_fraction=0)
    prepare_corpus(list_files([f"{tmp_path}/chats.jsonl"]), tmp_path / "chats", options)
    chat_format = {
        "template": BASE_TEMPLATE,
        "token_variables": {},
        "stop_tokens": ["<turn>"],
    }
    update_json(tmp_path / "chats/prepare.json", version=4, chat_format=chat_format)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    assert CALL_END in load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))[1]


def create_sources(**weights):
    return [{"name": k, "files": [f"{k}/train-*.npy"], "weight": v} for k, v in weights.items()]


@pytest.mark.parametrize("is_paused", [False, True])
def test_template_is_one_that_rendered_trained_tokens(tmp_path, base, is_paused):
    prepare_chats(tmp_path, OWN_TEMPLATE)
    record = {"messages": MESSAGES} if is_paused else {"prompt": "Tide?", "completion": " Low."}
    prepare_records(tmp_path, "other", record, format="chat")
    data = {"files": None, "sources": create_sources(chats=1, other=int(not is_paused))}
    amendments = '\n[[amendments]]\nfrom_step = 2\ndata.sources = [{name = "other", weight = 1}]\n'
    for step, expected in ((1, tmp_path / "templates"), (2, base))[: 1 + is_paused]:
        directory = train_run(tmp_path, step, amendments, model=FINE_TUNING, data=data)
        api.export_model(directory, output := tmp_path / "model")
        assert render_chats(output) == render_chats(expected)


def test_source_without_a_weight_does_not_replace_the_template_of_the_base(tmp_path, base):
    prepare_chats(tmp_path, OWN_TEMPLATE)
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    data = {"files": None, "sources": create_sources(text=1, chats=0)}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    assert render_chats(output) == render_chats(base)


@pytest.mark.parametrize("is_paused_first", [False, True])
def test_source_without_a_weight_supplies_no_stop_token(tmp_path, is_paused_first):
    save_tokenizer(tmp_path / "source")
    prepare_chats(tmp_path, OWN_TEMPLATE)
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    sources = create_sources(text=1, chats=0)[:: -1 if is_paused_first else 1]
    data = {"files": None, "sources": sources}
    run = create_run(tmp_path, model={"vocab_size": VOCAB_SIZE}, data=data)
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert (tokenizer.eos_token, stop_ids) == ("<|endoftext|>", tokenizer.eos_token_id)


def test_source_without_a_weight_supplies_no_start_token(tmp_path):
    save_tokenizer(tmp_path / "source")
    prepare_chats(tmp_path, "{{ bos_token }}" + OWN_TEMPLATE)
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    data = {"files": None, "sources": create_sources(text=1, chats=0)}
    run = create_run(tmp_path, model={"vocab_size": VOCAB_SIZE}, data=data)
    tokenizer, _ = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert BOS not in tokenizer.encode("The barge")


@pytest.mark.parametrize("paused_state", ["prepared", "without prepare.json", "deleted"])
def test_source_without_a_weight_supplies_no_token_beside_unprepared_text(tmp_path, paused_state):
    save_tokenizer(tmp_path / "source")
    update_json(tmp_path / "source/tokenizer_config.json", eos_token="<turn>")
    prepare_chats(tmp_path, OWN_TEMPLATE)
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    (tmp_path / "text/prepare.json").unlink()
    if paused_state == "deleted":
        shutil.rmtree(tmp_path / "chats")
    elif paused_state != "prepared":
        (tmp_path / "chats/prepare.json").unlink()
    data = {"files": None, "sources": create_sources(text=1, chats=0), "tokenizer": "source"}
    run = create_run(tmp_path, model={"vocab_size": VOCAB_SIZE}, data=data)
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert stop_ids == tokenizer.convert_tokens_to_ids("<|endoftext|>")
    assert BOS not in tokenizer.encode("The barge")


def test_template_of_prepare_format_4_may_print_a_field_in_its_header(tmp_path, base):
    template = (
        "{% for m in messages %}{{ m.role }}: [{{ m.thinking }}] {{ m.content }}{{ eos_token }}"
        "{% endfor %}{% if add_generation_prompt %}assistant: [{% endif %}"
    )
    (path := tmp_path / "own.jinja").write_text(template)
    record = {"messages": [MESSAGES[0], MESSAGES[3] | {"thinking": "Hm."}]}
    prepare_records(tmp_path, "chats", record, format="chat", chat_template=str(path))
    variables = {"eos_token": "<|endoftext|>"}
    chat = {"template": template, "token_variables": variables, "stop_tokens": ["<|endoftext|>"]}
    update_json(tmp_path / "chats/prepare.json", version=4, chat_format=chat)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": CHAT_FILES})
    tokenizer, _ = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert tokenizer.get_chat_template() == template


@pytest.mark.parametrize("has_conversation", [False, True])
@pytest.mark.parametrize(
    ("eos_token", "is_one_source"), [("<|endoftext|>", False), ("<turn>", False), ("<turn>", True)]
)
def test_text_pairs_of_prepare_format_4_do_not_select_the_template(
    tmp_path, base, eos_token, is_one_source, has_conversation
):
    update_json(base / "tokenizer_config.json", eos_token=eos_token)
    prepare_chats(tmp_path, OWN_TEMPLATE)
    records = [{"prompt": "Is the assistant there? " * 100, "completion": "B"}] * 20
    records += [{"messages": MESSAGES[:2]}] * has_conversation
    (path := tmp_path / "pairs.jsonl").write_text("\n".join(map(json.dumps, records)))
    options = PrepareOptions(tokenizer=str(base), format="chat", held_out_fraction=0)
    prepare_corpus(list_files([str(path)]), tmp_path / "pairs", options)
    stop_tokens = list(dict.fromkeys(["<turn>", eos_token]))
    chat = {"template": BASE_TEMPLATE, "token_variables": {}, "stop_tokens": stop_tokens}
    update_json(tmp_path / "pairs/prepare.json", version=4, chat_format=chat)
    data = {"files": None, "sources": create_sources(chats=1, pairs=1)}
    data = {"files": [*CHAT_FILES, "pairs/train-*.npy"]} if is_one_source else data
    run, output = create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model"
    if has_conversation:
        assert render_chats(export_run(run, output)) == render_chats(base)
        return
    with pytest.raises(InputError, match=r"different chat templates.*--tokenizer"):
        export_run(run, output)
    for expected in (tmp_path / "templates", base):
        export_run(run, output, tokenizer=str(expected))
        assert render_chats(output) == render_chats(expected)


@pytest.mark.parametrize("names", [["pairs"], ["chats", "pairs"], ["pairs", "chats"]])
def test_text_pairs_of_prepare_format_4_are_exported_if_one_template_is_possible(
    tmp_path, base, names
):
    prepare_chats(tmp_path, OWN_TEMPLATE if names[-1] == "chats" else None)
    prepare_records(tmp_path, "pairs", {"prompt": "Tide?", "completion": " Low."}, format="chat")
    chat = {"template": BASE_TEMPLATE, "token_variables": {}, "stop_tokens": ["<turn>"]}
    update_json(tmp_path / "pairs/prepare.json", version=4, chat_format=chat)
    data = {"files": None, "sources": create_sources(**dict.fromkeys(names, 1))}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    expected = tmp_path / "templates" if names[-1] == "chats" else base
    assert render_chats(output) == render_chats(expected)


def test_chats_without_their_state_need_a_tokenizer_and_stop_at_their_answers(tmp_path, base):
    prepare_chats(tmp_path, OWN_TEMPLATE)
    (tmp_path / "chats/prepare.json").unlink()
    data = {"files": CHAT_FILES, "tokenizer": "source"}
    directory = train_run(tmp_path, 1, model={"vocab_size": VOCAB_SIZE}, data=data)
    with pytest.raises(InputError, match=r"chat template.*prepare\.json.*--tokenizer"):
        api.export_model(directory, output := tmp_path / "model")
    run_cli("export", directory, "--output", output, "--tokenizer", tmp_path / "templates")
    eos_id = transformers.AutoTokenizer.from_pretrained(base).eos_token_id
    assert set(load_tokenizer_and_stop_ids(output)[1]) == {TURN_END, CALL_END, eos_id}


@pytest.mark.parametrize("has_last_question", [False, True])
def test_end_of_the_reasoning_is_no_stop_token_of_another_source(tmp_path, base, has_last_question):
    template = (
        "{% for m in messages %}{{ m.role }}:{{ m.thinking ~ '<turn>' if m.thinking }}"
        "{{ m.content }}{{ '<call>' if loop.last and m.role == 'assistant' else '<turn>' }}"
        "{% endfor %}{{ 'assistant:' if add_generation_prompt }}"
    )
    save_tokenizer(base, template)
    shutil.rmtree(base / "additional_chat_templates")
    question, answer = MESSAGES[0], MESSAGES[-1]
    plain = [question, answer, question, answer][: 4 - has_last_question]
    for name, messages in (("plain", plain), ("chats", [question, answer | {"thinking": "Hm."}])):
        prepare_records(tmp_path, name, {"messages": messages}, format="chat")
    data = {"files": None, "sources": create_sources(plain=1, chats=1)}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    stop_ids = load_tokenizer_and_stop_ids(output)[1]
    assert CALL_END in stop_ids and TURN_END not in stop_ids


@pytest.mark.parametrize("is_deleted", [False, True])
def test_template_needs_the_special_tokens_that_its_source_renamed(tmp_path, base, is_deleted):
    prepare_chats(tmp_path, None)
    for path in shutil.copytree(base, tmp_path / "reserved").glob("tokenizer*.json"):
        path.write_text(path.read_text().replace("<call>", "<reserved>"))
    data = {"files": CHAT_FILES, "tokenizer": "reserved"}
    directory = train_run(tmp_path, 1, model={"vocab_size": VOCAB_SIZE}, data=data)
    if is_deleted:
        shutil.rmtree(tmp_path / "chats")
    with pytest.raises(InputError, match=r"is '<reserved>', but .* needs '<call>'.*--tokenizer"):
        api.export_model(directory, output := tmp_path / "model")
    run_cli("export", directory, "--output", output, "--tokenizer", base)
    assert load_tokenizer_and_stop_ids(output)[0].convert_tokens_to_ids("<call>") == CALL_END


def test_added_source_may_be_shorter_than_the_first_context_length(tmp_path, base):
    prepare_records(tmp_path, "text", {"text": "The barge left."})
    prepare_records(tmp_path, "short", {"text": "A"})
    amendments = (
        "\n[[amendments]]\nfrom_step = 2\nmodel.context_length = 16\n"
        'data.sources = [{name = "short", files = ["short/train-*.npy"], weight = 1}]\n'
    )
    model = {"family": "llama", "vocab_size": VOCAB_SIZE, "context_length": 64}
    directory = train_run(
        tmp_path, 2, amendments, model=model, data={"files": ["text/train-*.npy"]}
    )
    (directory / PROVENANCE_FILE_NAME).unlink()
    api.export_model(directory, tmp_path / "model")
    assert (tmp_path / "model/tokenizer.json").exists()
