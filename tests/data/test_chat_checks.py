"""`prepare --format chat` keeps every field of a record in its place, or refuses the record."""

import json
from pathlib import Path

import numpy as np
import pytest
import transformers
from tokenizers import AddedToken, Tokenizer, models, normalizers

from burstmesh.data.prepare_state import parse_prepare_state
from burstmesh.errors import InputError
from tests.data.test_chats import (
    ANSWER,
    QUESTION,
    open_chats,
    prepare_records,
    tokenizer,  # noqa: F401
)
from tests.support.runs import run_cli

PROMPT = "{% if add_generation_prompt %}<|start|>assistant\n{% endif %}"
TOOLS = [{"type": "function", "function": {"name": "get_tide", "description": "Up to <|end|>"}}]
ARGUMENTS = {"harbor": "Brest", "days": 2}
DETAILS = [{"type": "reasoning.text", "text": "Hm.", "format": "unknown"}]
PARTS = [{"type": "text", "text": text} for text in ("Which", "quay?")]


def build_template(body="{{ m.content }}", ending="<|end|>", preamble=""):
    turn = f"<|start|>{{{{ m.role + '\\n' }}}}{body}{ending}"
    return f"{preamble}{{% for m in messages %}}{turn}{{% endfor %}}{PROMPT}"


def build_call_template(arguments, **options):
    calls = "{% for c in m.tool_calls %}{{ c.function.name }}" + arguments + "{% endfor %}"
    return build_template("{{ m.content }}" + calls, **options)


def create_call(arguments, content=None):
    calls = [{"type": "function", "function": {"name": "get_tide", "arguments": arguments}}]
    return {"role": "assistant", "content": content, "tool_calls": calls}


def prepare_texts(record, template=None, **options):
    """Return the text of the conversation, and that of its targets."""
    ((ids, mask),) = prepare_records([record], template, **options)
    decoder = Tokenizer.from_file("chats/tokenizer.json")
    return [decoder.decode(items, False) for items in (ids, np.compress(mask, ids).tolist())]


def read_chat_format(directory="chats"):
    return parse_prepare_state(Path(directory, "prepare.json").read_bytes(), "").chat_format


def edit_config(**changes):
    path = Path("source/tokenizer_config.json")
    config = json.loads(path.read_text()) | changes
    path.write_text(json.dumps({key: value for key, value in config.items() if value != ...}))


JSON_CALLS = build_call_template("{{ c.function.arguments | tojson }}")
REASONING = ANSWER | {"content": "<think>Hm.</think>This one."}
LAST_PIECE = build_template("{{ m.content.split('</think>')[-1] }}")


@pytest.mark.parametrize(
    ("record", "template", "cause"),
    [
        ({"tools": TOOLS}, None, "omits the definition of 'get_tide' in 'tools'"),
        ({"functions": TOOLS}, None, "convert it to 'tools'"),
        ({"documents": [{"title": "A", "text": "B"}]}, None, "omits a text in 'documents'"),
        ({"prompt": [QUESTION], "messages": [ANSWER]}, None, "lack .* the field 'prompt'"),
        ({"prompt": "one", "messages": [ANSWER]}, None, "lack .* the field 'prompt'"),
        ({"system": "A", "messages": [QUESTION | {"role": "system"}, ANSWER]}, None, "'system'"),
        ({"messages": None, "system": "A", "prompt": "B", "completion": "C"}, None, "no place"),
        ({"messages": [QUESTION, ANSWER | {"train": False}]}, None, '"weight": 0'),
        (
            {"messages": [QUESTION, ANSWER | {"content": [PARTS[0] | {"train": False}]}]},
            None,
            "part",
        ),
        ({"messages": [QUESTION, ANSWER | {"content": [PARTS[0] | {"weight": 0}]}]}, None, "part"),
        ({"messages": [QUESTION, ANSWER | {"thinking": "Hm."}]}, None, "omits the reasoning"),
        ({"messages": [QUESTION, REASONING]}, LAST_PIECE, "omits message 2"),
        ({"messages": [QUESTION, REASONING] * 2}, LAST_PIECE, 'omits message 2.*"weight": 0'),
        ({}, build_template("{{ m.content[:5] }}"), "omits or rewrites"),
        ({}, build_template("{{ m.content | replace('quay', '') }}"), "omits message 1"),
        ({"messages": [QUESTION, ANSWER | {"reasoning_details": DETAILS}]}, None, "'reasoning_d"),
        (
            {"messages": [QUESTION, ANSWER | {"content": [{"type": "reasoning", "text": "Hm."}]}]},
            None,
            "part that is not text",
        ),
        ({"messages": [QUESTION, create_call("{")]}, JSON_CALLS, "quotes"),
        ({"messages": [QUESTION, ANSWER | {"tool_calls": [{}]}]}, JSON_CALLS, "needs a 'name'"),
        (
            {"messages": [QUESTION, create_call(ARGUMENTS)]},
            build_call_template("{{ c.function.arguments.harbor }}"),
            "omits a part of 'tool_calls'",
        ),
        (
            {"messages": [QUESTION, create_call(ARGUMENTS, "I get the tide:")]},
            build_template("{{ m.tool_calls | tojson if m.tool_calls else m.content }}"),
            "omits message 2",
        ),
        (
            {},
            build_template(preamble="{% if false %}{% generation %}{% endgeneration %}{% endif %}"),
            "has no tags",
        ),
        ({}, build_template(ending="\n"), "would not learn to stop"),
        (
            {"messages": [QUESTION, ANSWER] * 2},
            build_template(ending="{{ eos_token if loop.last }}"),
            "message 2 .* would not learn to stop",
        ),
        (
            {},
            "{% generation %}" + build_template() + "{% endgeneration %}",
            "puts other text of the record into it",
        ),
    ],
)
def test_lost_or_misplaced_text_is_refused(record, template, cause):
    with pytest.raises(InputError, match=f"a.jsonl, line 1: .*{cause}"):
        prepare_records([{"messages": [QUESTION, ANSWER]} | record], template)


@pytest.mark.parametrize("is_string", [False, True])
@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("{{ c.function.arguments | tojson }}", json.dumps(ARGUMENTS)),
        ("{{ '' + c.function.arguments }}", json.dumps(ARGUMENTS)),
        ("{{ c.function.arguments }}", json.dumps(ARGUMENTS)),
        (
            "{% set a = c.function.arguments %}{% if a is string %}{{ a }}{% else %}"
            "{% for key in a %} {{ key }}={{ a[key] }}{% endfor %}{% endif %}",
            " harbor=Brest days=2",
        ),
    ],
)
def test_json_strings_get_the_form_that_the_template_needs(arguments, expected, is_string):
    call = create_call(json.dumps(ARGUMENTS))
    call["tool_calls"] = json.dumps(call["tool_calls"]) if is_string else call["tool_calls"]
    template = build_call_template(arguments).replace("m.content", "'' + m.content")
    _, targets = prepare_texts({"messages": [QUESTION, call]}, template)
    assert targets == f"get_tide{expected}<|end|>"


def test_template_joins_the_parts_of_a_content():
    body = "{{ m.content if m.content is string else m.content | join('--', 'text') }}"
    record = {"messages": [QUESTION | {"content": PARTS}, ANSWER]}
    assert "Which--quay?" in prepare_texts(record, build_template(body))[0]


@pytest.mark.parametrize("body", ["{{ m.content }}", "{{ '' + m.content }}"])
def test_parts_are_joined_if_the_template_takes_no_list(body):
    record = {"messages": [QUESTION | {"content": PARTS}, ANSWER | {"content": PARTS}]}
    text, targets = prepare_texts(record, build_template(body))
    assert text.count("Whichquay?") == 2 and targets == "Whichquay?<|end|>"


@pytest.mark.parametrize(
    "call",
    [
        {"name": "get_tide", "args": {"harbor": "Brest"}, "id": "1"},
        {"name": "get_tide", "arguments": {}, "input": [777]},
        {"function": {"name": "get_tide", "parameters": {"days": 777}}},
        {"function": {"name": "get_tide"}, "arguments": {"days": 777}},
        {"name": "get_tide", "args": {"harbor": None, "days": [], "note": ""}},
        {"function": {"name": "get_tide"}, "arguments": {"harbor": None}},
        {"name": "get_tide", "arguments": {"days": 2}, "args": {"harbor": "Brest"}},
    ],
)
def test_arguments_under_another_key_are_rendered_or_refused(call):
    record = {"messages": [QUESTION, ANSWER | {"tool_calls": [call]}]}
    body = "{% for c in m.tool_calls %}{% set f = c.function or c %}{{ f.name }}{{ f.arguments }}"
    with pytest.raises(InputError, match="omits a part of 'tool_calls'"):
        prepare_records([record], build_template("{{ m.content }}" + body + "{% endfor %}"))
    template = build_template("{{ m.content }}{{ m.tool_calls | tojson if m.tool_calls }}")
    assert json.dumps(call) in prepare_texts(record, template)[1]


@pytest.mark.parametrize("arguments", [{}, "{}", ARGUMENTS, json.dumps(ARGUMENTS)])
def test_call_may_have_metadata_and_repeat_its_arguments(arguments):
    decoded = json.loads(arguments) if isinstance(arguments, str) else arguments
    answer = create_call(arguments, "")
    answer["tool_calls"][0] |= {"extra_content": {"signature": "Cvc"}, "args": decoded}
    _, targets = prepare_texts({"messages": [QUESTION, answer] * 2}, JSON_CALLS)
    assert targets == f"get_tide{json.dumps(decoded)}<|end|>" * 2


@pytest.mark.parametrize("is_in_call", [False, True])
@pytest.mark.parametrize("key", ["extra_content", "function_signature"])
def test_text_under_a_name_that_resembles_metadata_is_refused(key, is_in_call):
    answer = create_call(ARGUMENTS, "")
    owner = answer["tool_calls"][0] if is_in_call else answer
    owner["extra_content"] = {"google": {"thought_signature": "Cvc"}}
    prepare_records([{"messages": [QUESTION, answer]}], JSON_CALLS, output="accepted")
    owner[key] = "def read_gauge(port)"
    with pytest.raises(InputError, match=rf"--allow-omitted \S*{key}"):
        prepare_records([{"messages": [QUESTION, answer]}], JSON_CALLS)


@pytest.mark.parametrize("details", [DETAILS, json.dumps(DETAILS)])
def test_reasoning_may_be_repeated_in_other_fields(details):
    answer = ANSWER | {
        "reasoning_content": "",
        "thinking": "Hm. Yes.",
        "reasoning_details": details,
    }
    template = build_template("{{ m.reasoning_content }}{{ m.content }}")
    with pytest.raises(InputError, match="omits 'reasoning_details'"):
        prepare_records([{"messages": [QUESTION, answer | {"thinking": "Yes."}]}], template)
    assert prepare_texts({"messages": [QUESTION, answer]}, template)[1].startswith("Hm. Yes.This")


@pytest.mark.parametrize(
    ("question", "answer", "name"),
    [
        ({}, {"notes": [{"text": "Hm."}]}, "notes"),
        ({}, {"final_answer": "42"}, "final_answer"),
        ({"context": "A text."}, {}, "context"),
        ({"style": {"name": "Slow."}}, {}, "style"),
        ({}, {"style": {"name": "Brief.", "example": "Yes."}}, "style"),
        ({}, {"tool_calls": [{"name": "f", "arguments": {}, "kwargs": [2]}]}, "tool_calls.kwargs"),
    ],
)
def test_omitted_text_of_an_unknown_field_is_refused(question, answer, name):
    calls = "{% for c in m.tool_calls %}{{ c.name }}{{ c.arguments }}{% endfor %}"
    template = build_template(
        "{{ m.style.name if m.role == 'assistant' }}{{ m.content }}" + calls,
    )
    valid = {"messages": [QUESTION, ANSWER | {"style": {"name": "Brief."}}]}
    records = [valid, {"messages": [QUESTION | question, valid["messages"][1] | answer]}]
    with pytest.raises(InputError, match=f"line 2: .*omits text .*add --allow-omitted {name}$"):
        prepare_records(records, template)
    assert len(prepare_records(records, template, allow_omitted=(name,))) == 2


def test_metadata_and_repeated_text_may_be_omitted():
    metadata = {"id": "a", "message_id": "b", "turnId": "c", "language": "en", "score": 1}
    metadata |= {"metadata": {"timestamp": "10:30"}, "note": " ", "raw": ANSWER["content"]}
    assert prepare_texts({"messages": [QUESTION, ANSWER | metadata]})[1] == "This one.<|end|>"


def test_omitted_field_is_not_skipped_as_malformed():
    answers = (ANSWER, ANSWER | {"country": "Peru", "state": "Lima"})
    Path("a.jsonl").write_text("\n".join(json.dumps({"messages": [QUESTION, a]}) for a in answers))
    command = ("prepare", "a.jsonl", "--format=chat", "--tokenizer=./source", "--output=chats")
    error = run_cli(*command, "--skip-malformed", expected_status=2).stderr
    assert "all 2 conversations" in run_cli(*command, *error.split(", add ")[1].split()).stderr


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (build_template(ending="{{ eos_token }}").replace("<|start|>", "<|endoftext|>"), ""),
        (
            build_template(ending="{{ eos_token }}", preamble="<s>Be brief.").removesuffix(PROMPT),
            "<|start|>assistant\n",
        ),
    ],
)
def test_greeting_has_the_targets_of_a_later_answer(template, expected):
    _, targets = prepare_texts({"messages": [ANSWER, QUESTION, ANSWER]}, template)
    assert targets == f"{expected}This one.<|endoftext|>" * 2


def test_prompt_token_that_strips_whitespace_is_no_target(tokenizer):  # noqa: F811
    tokenizer.add_tokens([AddedToken("<|bot|>", rstrip=True, special=True)])
    tokenizer.save_pretrained("source")
    template = build_template("{{ '<|bot|>\\n' if m.role == 'assistant' }}{{ m.content }}")
    template = template.replace(PROMPT, PROMPT.replace("\n", "\n<|bot|>\n"))
    record = {"messages": [QUESTION, ANSWER | {"content": " This one."}]}
    assert prepare_texts(record, template)[1] == "This one.<|end|>"


def test_text_prompt_token_that_strips_whitespace_is_no_target(tokenizer):  # noqa: F811
    tokenizer.add_tokens([AddedToken("<|bot|>", rstrip=True, special=True)])
    tokenizer.save_pretrained("source")
    record = {"prompt": "Which quay?<|bot|>", "completion": " This one."}
    assert prepare_texts(record, keep_special_tokens=True)[1] == f"This one.{tokenizer.eos_token}"


def test_context_may_lose_its_reasoning():
    record = {"prompt": [QUESTION, REASONING, QUESTION], "completion": [ANSWER]}
    assert prepare_texts(record, LAST_PIECE)[1] == "This one.<|end|>"


def test_repeated_prompt_is_accepted():
    record = {"prompt": QUESTION["content"], "chosen": [QUESTION, ANSWER]}
    assert prepare_texts(record, field="chosen")[1] == "This one.<|end|>"


@pytest.mark.parametrize("expression", ["tools", "tools | tojson(ensure_ascii=true)"])
def test_escaped_definition_has_no_mark(tokenizer, expression):  # noqa: F811
    template, chat = build_template(preamble=f"{{{{ {expression} }}}}"), [QUESTION, ANSWER]
    expected = tokenizer.apply_chat_template(chat, TOOLS, chat_template=template, tokenize=False)
    assert prepare_texts({"messages": chat, "tools": TOOLS}, template)[0] == expected


def test_named_templates_and_stop_ids_are_used_and_recorded(tokenizer):  # noqa: F811
    ending = "{{ eos_token if m.tool_calls else '<|end|>' }}"
    tool_template = build_call_template(
        "{{ c.function.arguments }}", ending=ending, preamble="{{ tools[0].function.name }}"
    )
    tokenizer.chat_template = {"default": build_template(), "tool_use": tool_template}
    tokenizer.save_pretrained("source")
    records = [{"messages": [QUESTION, ANSWER], "tools": None}] * 2
    records.append({"messages": [QUESTION, create_call(ARGUMENTS)], "tools": TOOLS})
    assert [ids for ids, _ in prepare_records(records)] == [
        tokenizer.apply_chat_template(item["messages"], item["tools"])["input_ids"]
        for item in records
    ]
    chat_format = read_chat_format()
    assert (chat_format.template, chat_format.tool_template) == (build_template(), tool_template)
    assert chat_format.stop_tokens == ["<|end|>", "<|endoftext|>"]
    assert chat_format.stop_ids == tokenizer.convert_tokens_to_ids(chat_format.stop_tokens)


def test_token_that_also_ends_the_reasoning_is_no_stop_token():
    body = "{{ m.thinking ~ '<|end|>' if m.thinking }}{{ m.content }}"
    ending = "{{ eos_token if loop.last and m.role == 'assistant' else '<|end|>' }}"
    record = {"messages": [QUESTION, ANSWER, QUESTION, ANSWER | {"reasoning_content": "Hm."}]}
    _, targets = prepare_texts(record, build_template(body, ending))
    assert targets == "This one.<|end|>Hm.<|end|>This one.<|endoftext|>"
    assert read_chat_format().stop_tokens == ["<|endoftext|>"]
    prepare_records(
        [record, {"messages": [QUESTION, ANSWER, QUESTION]}],
        build_template(body, ending),
        output="other",
    )
    assert read_chat_format("other").stop_tokens == ["<|endoftext|>"]


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (
            "{{ m.thinking }}{% generation %}{{ m.content }}<|end|>{% endgeneration %}",
            "This one.<|end|>" * 2,
        ),
        (
            "{% generation %}{{ m.content }}{% endgeneration %}({{ m.thinking }})<|end|>",
            "This one.<|end|>" * 2,
        ),
        (
            "{% if loop.last %}{% generation %}{{ m.thinking }}{{ m.content }}<|end|>"
            "{% endgeneration %}{% else %}{{ m.thinking }}{{ m.content }}<|end|>{% endif %}",
            "Hm.This one.<|end|>",
        ),
    ],
)
def test_tags_may_leave_a_part_of_the_answers_as_context(body, expected):
    record = {"messages": [QUESTION, ANSWER | {"thinking": "Hm."}] * 2}
    assert prepare_texts(record, build_template(body, ""))[1] == expected


@pytest.mark.parametrize("context", ["{{ m.sources }}", " (The end.)", "\n"])
def test_only_the_end_token_is_a_target_after_the_tags(context):
    body = "{% generation %}{{ m.content }}{% endgeneration %}{{ '' }}" + context
    answer = ANSWER | ({"sources": " [Almanac]"} if "sources" in context else {})
    text, targets = prepare_texts({"messages": [QUESTION, answer] * 2}, build_template(body))
    assert "This one.<|end|>" not in text
    assert targets == "This one.<|end|>" * 2


def test_token_that_only_a_class_defines_is_supplied_or_refused():
    edit_config(tokenizer_class="GPT2Tokenizer", bos_token=...)
    ((ids, _),) = prepare_records([{"messages": [QUESTION, ANSWER]}], output="gpt2")
    assert ids[0] == transformers.AutoTokenizer.from_pretrained("source").bos_token_id == 0
    edit_config(tokenizer_class="RobertaTokenizer")
    with pytest.raises(InputError, match=r"uses bos_token, which no tokenizer_config\.json names"):
        prepare_records([{"messages": [QUESTION, ANSWER]}])
    edit_config(bos_token=None)
    assert prepare_texts({"messages": [QUESTION, ANSWER]})[0].startswith("<|start|>")


def test_text_pair_has_the_ids_of_its_text_alone():
    vocabulary = {t: i for i, t in enumerate(["<unk>", "<s>", "</s>", "▁", "H", "i", "▁H"])}
    llama = transformers.LlamaTokenizer(vocab=vocabulary, merges=[("▁", "H")], add_bos_token=True)
    llama.save_pretrained("llama")
    ((ids, mask),) = prepare_records([{"prompt": "Hi", "completion": " H"}], tokenizer="./llama")
    assert ids == [*llama("Hi H")["input_ids"], llama.eos_token_id] == [1, 6, 5, 6, 2]
    assert mask == [0, 0, 0, 1, 1]


def test_normalized_end_token_gets_its_id_or_is_refused():
    backend = Tokenizer(models.BPE({chr(code): code - 10 for code in range(10, 127)}, []))
    backend.normalizer = normalizers.Prepend("_")
    backend.add_special_tokens([AddedToken("</s>", special=True, normalized=True)])
    backend.save("llama.json")
    records, template = [{"prompt": "A", "completion": "B"}], build_template(ending="</s>")
    ((ids, _),) = prepare_records(records, tokenizer="llama.json")
    assert ids == [*backend.encode("AB").ids, backend.token_to_id("</s>")]
    with pytest.raises(InputError, match=r"line 1: the tokenizer does not give .*'</s>' its id"):
        prepare_records(records, template, output="other", tokenizer="llama.json")


@pytest.mark.parametrize(
    ("name", "end_token", "is_refused"),
    [
        ("a.jsonl", "<|endoftext|>", True),
        ("a.jsonl", "<|end|>", False),
        ("a.txt", "<|endoftext|>", False),
    ],
)
@pytest.mark.parametrize("answer", ["This one.{0}\n", "A{0}", "A", "A{0}\n \n\n{0}"])
def test_document_masking_does_not_divide_rendered_chats(name, end_token, is_refused, answer):
    text = f"<|endoftext|>Which quay?{end_token}{answer.format(end_token)}"
    Path(name).write_text((text if name == "a.txt" else json.dumps({"text": text}) + "\n") * 20)
    options = ("--tokenizer", "./source", "--keep-special-tokens", "--held-out-fraction", 0)
    run_cli("prepare", name, *options, "--output", "chats")
    if is_refused:
        with pytest.raises(InputError, match=r"contain their separator .* 20 times.*--format chat"):
            open_chats(document_masking=True)
    options = {"separator_token_id": 0} if is_refused else {}
    assert open_chats(document_masking=True, **options)[1].streams[0].sequence_count


def test_field_that_is_empty_or_repeats_the_content_may_be_omitted():
    messages = [QUESTION | {"functions": "[]", "files": "{}"}, REASONING | {"thinking": "Hm."}]
    _, targets = prepare_texts({"messages": messages, "functions": "[]"}, build_template())
    assert targets == REASONING["content"] + "<|end|>"
