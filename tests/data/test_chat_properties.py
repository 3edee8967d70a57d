"""Generated templates, tokenizers and records give the ids and the mask of transformers.

Each template is generated with brackets around its answers. transformers gets generation tags
there, and `prepare` gets none, those, or tags that end before the end token.
"""

import copy
import json
import random
import string
from typing import NamedTuple

import pytest
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors, trainers

from burstmesh.data.chat_encoder import ChatEncoder
from burstmesh.data.chat_files import ANSWER_END, TEXT_PAIR_END
from burstmesh.data.chat_records import RecordError
from burstmesh.data.chat_renderer import ChatRenderer
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.shard_rows import NO_TARGET
from burstmesh.data.tokenizer import load_tokenizer

ROLE_TOKENS = [f"<|{role}|>" for role in ("system", "user", "assistant", "tool")]
END_TOKENS = ["</s>", "<|end|>", "<|last|>", "<|call|>", "<|own|>"]
SPECIAL_TOKENS = ["<s>", "<|start|>", "<|text|>", "</call>", *ROLE_TOKENS, *END_TOKENS]
WORDS = ["the", "quay", "assistant", "字", "é", "{0}", "\n", '"', "<", "<t", ":", "###", "\\"]
HEADERS = [
    "'<|start|>' ~ ROLE ~ '\\n'",
    "'<|start|>' ~ ROLE ~ '<|text|>\\n\\n'",
    "'<|' ~ ROLE ~ '|>'",
    "'### ' ~ ROLE ~ ':\\n'",
]
CONTENTS = ["m.content", "m.content | trim", "m.content | upper", "m.content | tojson"]
ARGUMENTS = [
    "{{ c.function.arguments | tojson }}",
    "{% for k, v in c.function.arguments | dictsort %}<{{ k }}>{{ v }}{% endfor %}",
]
OMISSIONS = ["system", "tools", "reasoning", "arguments", "text beside calls"]


class Template(NamedTuple):
    text: str
    """With the brackets « and », and with ¦ before the end token."""
    omission: str | None

    def expand_brackets(self, start="", middle="", end=""):
        return self.text.replace("«", start).replace("¦", middle).replace("»", end)


def generate_template(generator):
    choose, omission = generator.choice, generator.choice(OMISSIONS + [None] * 10)
    header, content, gap = choose(HEADERS), choose(CONTENTS), choose(["", "{{ '\\n' }}"])
    end = choose(["<|end|>", "</s>"])
    answer_end = repr(choose([end, end, "<|own|>"]))
    answer_end = choose([answer_end] * 2 + [f"('<|last|>' if loop.last else {answer_end})"])
    answer_end = choose([answer_end, f"('<|call|>' if m.tool_calls else {answer_end})"])

    def build_header(role):
        return "{{ " + header.replace("ROLE", role) + " }}"

    system = f"{build_header(repr('system'))}Be brief.{end}{gap}"
    text = choose(["", "{{ bos_token }}"])
    text += choose(["", "{% if messages[0].role != 'system' %}" + system + "{% endif %}"])
    tools = "{% if tools %}" + system.replace("Be brief.", "{{ tools | tojson }}") + "{% endif %}"
    tools, has_late_tools = tools * (omission != "tools"), choose([False, True])
    text += "{% set questions = messages | selectattr('role', 'eq', 'user') | list %}"
    text += tools * (not has_late_tools)
    text += "{% for m in messages %}{% if m.role == 'assistant' %}" + build_header("m.role")
    prompt = choose(
        ["", "{{ '<think>' if not m }}", "{{ '<think></think>' if enable_thinking is false }}"]
    )
    text += (
        prompt
        + "«"
        + "{{ '[' ~ m.reasoning_content ~ ']' if m.reasoning_content }}" * (omission != "reasoning")
    )
    condition = "m.content and not m.tool_calls" if omission == "text beside calls" else "m.content"
    text += f"{{{{ {content} if {condition} }}}}"
    text += "{% for c in m.tool_calls %}<call>{{ c.function.name }}"
    text += choose(ARGUMENTS) * (omission != "arguments") + choose(["", "</call>"]) + "{% endfor %}"
    text += f"¦{{{{ {answer_end} }}}}»{gap}"
    text += "{% elif m.role != 'system' %}" if omission == "system" else "{% else %}"
    text += ("{% if m is sameas questions[-1] %}" + tools + "{% endif %}") * has_late_tools
    text += f"{build_header('m.role')}{{{{ {content} }}}}{end}{gap}{{% endif %}}{{% endfor %}}"
    text += "{% if add_generation_prompt %}" + build_header("'assistant'") + prompt
    text += choose(["", "{% else %}{{ eos_token }}"]) + "{% endif %}"
    return Template(text, omission)


def generate_tokenizer(generator):
    tokenizer = Tokenizer(models.BPE())
    if generator.random() < 0.5:
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(generator.random() < 0.3)
        tokenizer.post_processor = processors.ByteLevel(trim_offsets=generator.random() < 0.5)
        tokenizer.decoder, alphabet = decoders.ByteLevel(), pre_tokenizers.ByteLevel.alphabet()
    else:
        scheme = generator.choice(["first", "always", "never"])
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme=scheme, split=False)
        tokenizer.decoder, alphabet = decoders.Metaspace(), [*string.printable, *"字éÉ"]
    trainer = trainers.BpeTrainer(
        vocab_size=320,
        initial_alphabet=alphabet,
        special_tokens=SPECIAL_TOKENS,
        show_progress=False,
    )
    tokenizer.train_from_iterator([" ".join(generator.choices(WORDS, k=200))], trainer)
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, bos_token="<s>", eos_token="</s>"
    )


def generate_record(generator):
    """Return messages with object arguments and string contents, and the template's variables."""

    def create_message(role, **fields):
        text = " ".join(generator.choices(WORDS, k=generator.randint(0, 4)))
        return {"role": role, "content": generator.choice([text + "x", "x" + text])} | fields

    def is_chosen(probability):
        return generator.random() < probability

    messages = [create_message("system")] * is_chosen(0.3)
    messages += [create_message("assistant")] * is_chosen(0.2)
    variables = {"enable_thinking": False} if is_chosen(0.3) else {}
    for _ in range(generator.randint(1, 3)):
        messages += [create_message("user") for _ in range(1 + is_chosen(0.1))]
        if is_chosen(0.25):
            variables["tools"] = [{"type": "function", "function": {"name": "add"}}]
            arguments = generator.choice([{"a": 1}, {"a": "the quay", "b": [True]}])
            calls = [{"function": {"name": "add", "arguments": arguments}}] * generator.randint(
                1, 2
            )
            fields = {"content": ""} if is_chosen(0.6) else {}
            messages.append(create_message("assistant", tool_calls=calls, **fields))
            if is_chosen(0.3):
                break
            messages.append(create_message("tool"))
        fields = generator.choice([{"reasoning_content": "Hm."}, {"content": ""}, *[{}] * 6])
        messages += [create_message("assistant", **fields) for _ in range(1 + is_chosen(0.1))]
    return messages + [create_message("user")] * is_chosen(0.1), variables


def vary_form(generator, messages, variables):
    """Return a record with the same meaning, in one of the forms that data sets have."""
    messages = json.loads(json.dumps(messages))
    has_parts, has_strings = (generator.random() < 0.3 for _ in range(2))
    for message in messages:
        for call in message.get("tool_calls", []) if has_strings else []:
            call["function"]["arguments"] = json.dumps(call["function"]["arguments"])
        if "tool_calls" in message and not message["content"]:
            message["content"] = None
        elif has_parts and message["content"]:
            message["content"] = [{"type": "text", "text": message["content"]}]
    settings = copy.copy(variables)
    return {
        "messages": messages,
        "tools": settings.pop("tools", None),
        "chat_template_kwargs": settings,
    }


def has_omitted_text(omission, messages):
    calls = [message for message in messages if "tool_calls" in message]
    return {
        "system": messages[0]["role"] == "system",
        "tools": calls,
        "arguments": calls,
        "reasoning": any("reasoning_content" in m and m.get("weight", 1) for m in messages),
        "text beside calls": any(message["content"] for message in calls),
    }.get(omission)


@pytest.mark.parametrize("seed", range(60))
def test_targets_are_exactly_the_answers(tmp_path, seed):
    generator = random.Random(seed)
    template, tokenizer = generate_template(generator), generate_tokenizer(generator)
    start, end = "{% generation %}", "{% endgeneration %}"
    tags = generator.choice([(), (), (start, "", end), (start, end, "")])
    tokenizer.chat_template = template.expand_brackets(*tags)
    tokenizer.save_pretrained(tmp_path)
    renderer = ChatRenderer(PrepareOptions(tokenizer=str(tmp_path), format="chat"))
    encoder = ChatEncoder(load_tokenizer(str(tmp_path)), "</s>", False, 0)
    body = template.text.partition("«")[2].partition("»")[0].replace("¦", "")
    weighted = f"{{% if m.weight == 0 %}}{body}{{% else %}}{start}{body}{end}{{% endif %}}"
    expected_template = template.expand_brackets("«", "", "»").replace(f"«{body}»", weighted)
    for _ in range(25):
        messages, variables = generate_record(generator)
        answers = [message for message in messages if message["role"] == "assistant"]
        for message in generator.sample(answers, len(answers) // 2 * (generator.random() < 0.4)):
            message["weight"] = 0
        record = vary_form(generator, messages, variables)
        if has_omitted_text(template.omission, messages):
            with pytest.raises(RecordError, match="omits"):
                renderer.render_record(record)
            continue
        expected = tokenizer.apply_chat_template(
            messages,
            chat_template=expected_template,
            return_assistant_tokens_mask=True,
            **variables,
        )
        words, _ = encoder.encode_passages([renderer.render_record(record)])
        ids = words & (TEXT_PAIR_END - 1)
        assert ids.tolist() == expected["input_ids"], record
        assert (words & NO_TARGET == 0).tolist() == expected["assistant_masks"], record
        end_tokens = tokenizer.convert_ids_to_tokens(ids[words & ANSWER_END != 0].tolist())
        assert len(end_tokens) == sum(message.get("weight", 1) for message in answers)
        assert set(end_tokens) <= set(END_TOKENS)
