"""A message that spells a special token changes no other id, whatever the normalizer does."""

import json

import pytest
from tokenizers import AddedToken, Tokenizer, models, normalizers

from burstmesh.data.files import list_files
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions
from tests.data.test_chats import read_conversations

SYMBOLS = ["<unk>", "<s>", "</s>", "▁", *map(chr, range(32, 127))]
TEMPLATE = (
    "{% for m in messages %}{% if m.role == 'user' %}<s>[INST] {{ m.content }} [/INST]"
    "{% else %} {{ m.content }} </s>{% endif %}{% endfor %}"
)
NORMALIZERS = {
    "prepend": normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]),
    "strip": normalizers.Strip(),
}
NORMALIZERS["clean_text"] = normalizers.Sequence(
    [normalizers.BertNormalizer(lowercase=False), NORMALIZERS["prepend"]]
)
NO_ALIAS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the normalizer removes the alias's characters"
)


@pytest.mark.parametrize(
    "normalizer_name", ["prepend", "strip", pytest.param("clean_text", marks=NO_ALIAS)]
)
def test_spelled_normalized_token_changes_no_other_id(tmp_path, normalizer_name):
    tokenizer = Tokenizer(models.BPE({s: i for i, s in enumerate(SYMBOLS)}, [], unk_token="<unk>"))
    tokenizer.normalizer = NORMALIZERS[normalizer_name]
    tokenizer.add_special_tokens([AddedToken(content, normalized=True) for content in SYMBOLS[:3]])
    tokenizer.save(tokenizer_path := str(tmp_path / "tokenizer.json"))
    (template_path := tmp_path / "chat.jinja").write_text(TEMPLATE)
    lines = []
    for answer in ("Use <s> or </s> tags", "Use <#> or </#> tags"):
        turns = {"user": "Hi", "assistant": answer}
        messages = [{"role": role, "content": text} for role, text in turns.items()]
        lines.append(json.dumps({"messages": messages}) + "\n")
    (tmp_path / "chats.jsonl").write_text("".join(lines))
    options = PrepareOptions(
        format="chat",
        tokenizer=tokenizer_path,
        chat_template=str(template_path),
        held_out_fraction=0,
    )
    prepare_corpus(list_files([str(tmp_path / "chats.jsonl")]), tmp_path / "chats", options)
    (ids, mask), (control_ids, control_mask) = read_conversations(tmp_path / "chats", "train")
    assert [SYMBOLS[i] for i in ids] == [SYMBOLS[i].replace("#", "s") for i in control_ids]
    assert list(mask) == list(control_mask)
