"""The tokenizer of a fine-tuned model's export behaves as that of its base, offline too."""

import hashlib
import json
import shutil

import numpy as np
import pytest
import transformers
from aiohttp import web
from tokenizers import Tokenizer, processors

from burstmesh.data.tokenizer import train_tokenizer
from tests.model.test_export import FINE_TUNING, export_run, load_tokenizer_and_stop_ids
from tests.support.http_server import serve_directory
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli, write_run

END_OF_TEXT, BOS, TURN, TOOL = 0, 260, 261, 262
TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }}{{ eos_token }}{% endfor %}"
CHAT = [{"role": "user", "content": "Which quay?"}]
COMMIT = "a" * 40


@pytest.fixture(autouse=True)
def save_chat_model(tmp_path):
    """Save a model whose turns end with another token than the documents of `prepare`."""
    backend = train_tokenizer(["The barge left the quay."], 260)
    backend.add_special_tokens(["<s>", "<|turn|>", "<tool>"])
    backend.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", BOS)])
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend,
        bos_token="<s>",
        eos_token="<|turn|>",
        pad_token="<|endoftext|>",
        padding_side="left",
        extra_special_tokens={"tool_token": "<tool>"},
        chat_template={"default": TEMPLATE, "tool_use": "{{ tool_token }}" + TEMPLATE},
    ).save_pretrained(tmp_path / "source")
    save_model(tmp_path / "source", CONFIGS["llama"] | {"vocab_size": 263})
    (tmp_path / "source/generation_config.json").write_text(json.dumps({"eos_token_id": [TOOL]}))


def prepare_chats(directory, *options, source=None, environment=None):
    line = json.dumps({"text": "user: Which quay?<|turn|>assistant: This one.<|turn|>"})
    (directory / "chats.jsonl").write_text(f"{line}\n" * 20)
    options = (*options, "--tokenizer", source or directory / "source", "--held-out-fraction", 0)
    arguments = (directory / "chats.jsonl", "--output", directory / "chats", *options)
    return run_cli("prepare", *arguments, environment=environment)


def describe_behavior(directory):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    return (
        [tokenizer.apply_chat_template(CHAT, chat_template=n) for n in ("default", "tool_use")],
        dict(tokenizer(["quay<tool>", "The barge left."], padding=True)),
        tokenizer.special_tokens_map,
    )


@pytest.mark.parametrize("source", [None, "source", "source/tokenizer.json", "chats"])
def test_fine_tuned_tokenizer_behaves_as_its_base(tmp_path, source):
    prepare_chats(tmp_path)
    data = {"files": ["chats/train-*.npy"], "tokenizer": source}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    assert describe_behavior(output) == describe_behavior(tmp_path / "source")
    assert load_tokenizer_and_stop_ids(output)[1] == [END_OF_TEXT, TURN, TOOL]


def test_default_tokens_of_the_base_class_are_kept(tmp_path):
    save_model(tmp_path / "gpt2", CONFIGS["gpt2"] | {"vocab_size": 260, "bos_token_id": 0})
    train_tokenizer(["The quay"], 260).save(str(tmp_path / "gpt2/tokenizer.json"))
    (tmp_path / "gpt2/tokenizer_config.json").write_text('{"model_max_length": 32}')
    run = create_run(tmp_path, model=FINE_TUNING | {"init_from": "gpt2"})
    tokenizer, _ = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert tokenizer.bos_token == tokenizer.unk_token == "<|endoftext|>"
    assert transformers.GenerationConfig.from_pretrained(tmp_path / "model").bos_token_id == 0


def test_markers_of_rendered_chats_are_kept_or_reported(tmp_path):
    assert "40 times" in prepare_chats(tmp_path).stderr
    assert TURN not in np.load(tmp_path / "chats/train-000000.npy")
    shutil.rmtree(tmp_path / "chats")
    assert not prepare_chats(tmp_path, "--keep-special-tokens", "--allow-duplicates").stderr
    tokens = np.load(tmp_path / "chats/train-000000.npy")
    assert [t for t in tokens if t in (TURN, END_OF_TEXT)] == [TURN, TURN, END_OF_TEXT] * 20

    data = {"files": ["chats/train-*.npy"], "tokenizer": "source"}
    run = create_run(tmp_path, model={"vocab_size": 263}, data=data)
    tokenizer, stop_ids = load_tokenizer_and_stop_ids(export_run(run, tmp_path / "model"))
    assert tokenizer.apply_chat_template(CHAT, tokenize=False) == "user: Which quay?<|turn|>"
    assert stop_ids == [END_OF_TEXT, TURN, TOOL]

    shutil.rmtree(tmp_path / "chats")
    prepare_chats(tmp_path, "--keep-special-tokens", "--eos-token", "<|turn|>")
    assert (np.load(tmp_path / "chats/train-000000.npy") == TURN).sum() == 40


def test_named_templates_of_an_earlier_model_are_removed(tmp_path):
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    assert (output / "additional_chat_templates/tool_use.jinja").exists()
    train_tokenizer(["The quay"], 260).save(str(tmp_path / "plain.json"))
    export_run(create_run(tmp_path, data={"tokenizer": "plain.json"}), output)
    assert transformers.AutoTokenizer.from_pretrained(output).chat_template is None


def test_offline_export_is_complete_or_refused(tmp_path):
    source = tmp_path / "source"
    files = {str(p.relative_to(source)): p.read_bytes() for p in source.rglob("*") if p.is_file()}

    async def serve_hub(request):
        headers = {"X-Repo-Commit": COMMIT}
        if "/resolve/" in request.path:
            if (body := files.get(request.path.split("/", 5)[5])) is None:
                return web.Response(status=404)  # A mirror need not say why.
            etag = hashlib.sha256(body).hexdigest()
            return web.Response(body=body, headers=headers | {"ETag": etag})
        if "/tree/" not in request.path:
            return web.json_response({"id": "lab/model", "sha": COMMIT})
        return web.json_response(
            [{"type": "file", "path": n, "size": 1, "oid": "0"} for n in files]
        )

    with serve_directory(source) as server:
        server.intercept = serve_hub
        cache = {"HF_HOME": str(tmp_path / "hub"), "HF_HUB_CACHE": str(tmp_path / "hub")}
        environment = cache | {"HF_ENDPOINT": server.url, "NO_PROXY": "*"}
        run_path = write_run(tmp_path, model=FINE_TUNING | {"init_from": "lab/model"})
        options = ("--dir", tmp_path / "run", "--processes", 1, "--until-step", 0)
        run_cli("reference", run_path, *options, environment=environment)
    command = ("export", tmp_path / "run", "--output", tmp_path / "model")
    environment |= {"HF_HUB_OFFLINE": "1"}
    run_cli(*command, environment=environment)
    assert describe_behavior(tmp_path / "model") == describe_behavior(source)
    assert {TURN, TOOL} <= set(load_tokenizer_and_stop_ids(tmp_path / "model")[1])

    (tmp_path / f"hub/models--lab--model/snapshots/{COMMIT}/chat_template.jinja").unlink()
    result = run_cli(*command, environment=environment, expected_status=2)
    assert "chat_template.jinja" in result.stderr
    shutil.rmtree(tmp_path / "hub/models--lab--model/burstmesh-listings")
    result = run_cli(*command, environment=environment, expected_status=2)
    assert "the cache may lack" in result.stderr


def test_dropout_of_the_base_tokenizer_is_not_exported(tmp_path):
    content = json.loads((path := tmp_path / "source/tokenizer.json").read_text())
    content["model"]["dropout"] = 0.5
    path.write_text(json.dumps(content))
    output = export_run(create_run(tmp_path, model=FINE_TUNING), tmp_path / "model")
    assert json.loads((output / "tokenizer.json").read_text())["model"]["dropout"] is None


@pytest.mark.parametrize("is_inline", [False, True])
def test_other_named_templates_of_the_base_are_kept(tmp_path, is_inline):
    source, other_template = tmp_path / "source", "Documents " + TEMPLATE
    tokenizer = transformers.AutoTokenizer.from_pretrained(source)
    tokenizer.chat_template["rag"] = other_template
    (source / "chat_template.jinja").unlink()
    shutil.rmtree(source / "additional_chat_templates")
    tokenizer.save_pretrained(source, save_jinja_files=not is_inline)
    assert (source / "chat_template.jinja").exists() != is_inline
    (template_path := tmp_path / "new.jinja").write_text("New " + TEMPLATE)
    messages = [*CHAT, {"role": "assistant", "content": "This one."}]
    (tmp_path / "chats.jsonl").write_text(json.dumps({"messages": messages}) + "\n")
    options = ("--format", "chat", "--tokenizer", source, "--chat-template", template_path)
    arguments = (tmp_path / "chats.jsonl", "--output", tmp_path / "chats")
    run_cli("prepare", *arguments, *options, "--held-out-fraction", 0)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": ["chats/train-*.npy"]})
    exported = transformers.AutoTokenizer.from_pretrained(export_run(run, tmp_path / "model"))
    assert exported.chat_template == {"default": "New " + TEMPLATE, "rag": other_template}


@pytest.mark.parametrize("flag", ["lstrip", "rstrip", "single_word"])
@pytest.mark.parametrize("has_special_tokens", [False, True])
def test_added_tokens_get_the_flags_of_the_corpus(tmp_path, flag, has_special_tokens):
    source, text = tmp_path / "source", "quay<|turn|> barge <|turn|>"
    copy_path = shutil.copy(source / "tokenizer.json", tmp_path / "copy.json")
    content = json.loads(copy_path.read_text())
    (token,) = (item for item in content["added_tokens"] if item["id"] == TURN)
    token[flag] = True
    (source / "tokenizer.json").write_text(json.dumps(content))
    prepare_chats(tmp_path, *["--keep-special-tokens"] * has_special_tokens, source=copy_path)
    data = {"files": ["chats/train-*.npy"], "tokenizer": "copy.json"}
    output = export_run(create_run(tmp_path, model=FINE_TUNING, data=data), tmp_path / "model")
    base_ids = transformers.AutoTokenizer.from_pretrained(source).encode(text)
    corpus_ids = Tokenizer.from_file(str(copy_path)).encode(text).ids
    assert base_ids != corpus_ids
    exported = transformers.AutoTokenizer.from_pretrained(output)
    assert exported.encode(text) == (corpus_ids if has_special_tokens else base_ids)
    assert exported.chat_template["default"] == TEMPLATE


@pytest.mark.parametrize("is_fine_tuned", [False, True])
@pytest.mark.parametrize("has_corpus_prefix", [False, True])
def test_start_token_is_that_of_the_text_pairs_tokenizer(
    tmp_path, has_corpus_prefix, is_fine_tuned
):
    source_path = tmp_path / "source/tokenizer.json"
    copy_path = shutil.copy(source_path, tmp_path / "copy.json")
    path = source_path if has_corpus_prefix else copy_path
    path.write_text(json.dumps(json.loads(path.read_text()) | {"post_processor": None}))
    (tmp_path / "pairs.jsonl").write_text('{"prompt": "Which quay?", "completion": " This one."}\n')
    options = ("--format", "chat", "--tokenizer", copy_path, "--held-out-fraction", 0)
    run_cli("prepare", tmp_path / "pairs.jsonl", "--output", tmp_path / "pairs", *options)
    data = {"files": ["pairs/train-*.npy"], "tokenizer": "source"}
    run = create_run(
        tmp_path, model=FINE_TUNING if is_fine_tuned else {"vocab_size": 263}, data=data
    )
    exported = transformers.AutoTokenizer.from_pretrained(export_run(run, tmp_path / "model"))
    ids = exported.encode("Which quay?")
    assert (ids[0] == BOS) == has_corpus_prefix
    assert ids == np.load(tmp_path / "pairs/train-000000.npy")[: len(ids)].tolist()


@pytest.mark.parametrize("difference", ["ordinary_eos", "null_bos", "byte_order_mark"])
def test_exported_template_renders_the_text_of_the_corpus(tmp_path, difference):
    source = tokenizer_path = tmp_path / "source"
    encoding = "utf-8-sig" if difference == "byte_order_mark" else "utf-8"
    (source / "chat_template.jinja").write_text("{{ bos_token }}\n" + TEMPLATE, encoding)
    if difference == "null_bos":
        tokenizer_path = shutil.copytree(source, tmp_path / "copy")
        (tokenizer_path / "special_tokens_map.json").unlink(missing_ok=True)
        config = json.loads((path := tokenizer_path / "tokenizer_config.json").read_text())
        path.write_text(json.dumps(config | {"bos_token": None}))
    messages = [*CHAT, {"role": "assistant", "content": "This one."}]
    (tmp_path / "chats.jsonl").write_text(json.dumps({"messages": messages}) + "\n")
    options = ["--format", "chat", "--tokenizer", tokenizer_path, "--held-out-fraction", 0]
    options += ["--eos-token", "#"] if difference == "ordinary_eos" else []
    run_cli("prepare", tmp_path / "chats.jsonl", "--output", tmp_path / "chats", *options)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": ["chats/train-*.npy"]})
    exported = transformers.AutoTokenizer.from_pretrained(export_run(run, tmp_path / "model"))
    ids = exported.apply_chat_template(messages, return_dict=True)["input_ids"]
    assert ids == np.load(tmp_path / "chats/train-000000.npy").tolist()


def test_llama_class_keeps_the_start_token_of_text_pairs(tmp_path):
    config = json.loads((path := tmp_path / "source/tokenizer_config.json").read_text())
    config |= {"tokenizer_class": "LlamaTokenizer", "bos_token": "<tool>"}
    path.write_text(json.dumps(config))
    (tmp_path / "pairs.jsonl").write_text('{"prompt": "Which quay?", "completion": " This one."}\n')
    options = ("--format", "chat", "--tokenizer", tmp_path / "source", "--held-out-fraction", 0)
    run_cli("prepare", tmp_path / "pairs.jsonl", "--output", tmp_path / "pairs", *options)
    run = create_run(tmp_path, model=FINE_TUNING, data={"files": ["pairs/train-*.npy"]})
    exported = transformers.AutoTokenizer.from_pretrained(export_run(run, tmp_path / "model"))
    ids = exported.encode("Which quay?")
    assert ids[0] == BOS
    assert ids == np.load(tmp_path / "pairs/train-000000.npy")[: len(ids)].tolist()
