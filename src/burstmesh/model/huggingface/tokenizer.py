"""The tokenizer and the generation settings of an export.

The classes of transformers for particular models rebuild a tokenizer from its vocabulary, by rules
that differ between versions and need not be those of tokenizer.json. The corpus has the ids of that
file. So every export that has one names the generic class, which runs it as it is.

A fine-tuned model keeps the other settings and the files of its base's tokenizer, so that the two
behave alike. Any other tokenizer adds to a text only what the corpus has.
"""

import codecs
import json
import logging
import os
import re
import shutil
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

from tokenizers import AddedToken, Tokenizer, processors

from burstmesh.config.pretrained import (
    CHAT_TEMPLATE_DIRECTORY_NAME,
    CHAT_TEMPLATE_FILE_NAME,
    CONFIG_FILE_NAME,
    GENERATION_CONFIG_FILE_NAME,
    SPECIAL_TOKENS_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    VOCABULARY_FILE_NAMES,
    fetch_model_file,
    list_model_files,
    read_model_json,
    select_chat_templates,
)
from burstmesh.config.run import RunConfig
from burstmesh.data.chat_template import read_chat_template
from burstmesh.data.prepare_state import ChatFormat, PreparedCorpus
from burstmesh.data.tokenizer import (
    describe_tokenizer_difference,
    get_class_defaults,
    get_token_content,
    is_tokenizer_file,
    load_tokenizer,
)
from burstmesh.data.tokenizer_comparison import read_vocabulary
from burstmesh.errors import InputError
from burstmesh.model.huggingface.export import get_position_limit, write_json
from burstmesh.model.huggingface.separator import (
    SourceFormat,
    check_vocabulary,
    find_document_format,
    get_prefix_ids,
)

TOKENIZER_FILE_NAMES = (
    TOKENIZER_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    SPECIAL_TOKENS_FILE_NAME,
    GENERATION_CONFIG_FILE_NAME,
    CHAT_TEMPLATE_FILE_NAME,
    CHAT_TEMPLATE_DIRECTORY_NAME,
    *VOCABULARY_FILE_NAMES,
)
"""Every entry that this or an earlier release writes beside the weights and config.json."""

logger = logging.getLogger(__name__)

GenerationSettings: TypeAlias = dict[str, Any]
"""A model's special token ids and sampling settings, by their keys in generation_config.json."""

_GENERIC_CLASS = "PreTrainedTokenizerFast"
_CHAT_SETTINGS = ("chat_template", "response_schema", "response_template")
_BATCH_SETTINGS = ("padding_side", "truncation_side")
_TOKEN_ROLES = ("bos", "eos", "pad", "unk", "sep", "cls", "mask")
_TOKEN_ID_FIELDS = ("bos_token_id", "eos_token_id", "pad_token_id")
_SAMPLING_FIELDS = ("do_sample", "temperature", "top_k", "top_p", "min_p", "repetition_penalty")
"""Older models have these in config.json."""
_METADATA_FIELDS = ("_from_model_config", "transformers_version")
_TEMPLATE_FILE_NAMES = {
    "default": CHAT_TEMPLATE_FILE_NAME,
    "tool_use": f"{CHAT_TEMPLATE_DIRECTORY_NAME}/tool_use.jinja",
}
"""The templates that transformers selects by itself."""
_QWEN2_PATTERN = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+"
)


@dataclass(frozen=True)
class ExportedTokenizer:
    token_ids: dict[str, Any]
    """The fields bos_token_id, eos_token_id and pad_token_id of config.json."""
    is_qwen2: bool
    """Whether it has Qwen2's rules, which transformers 5 imposes on that model type."""


class _SourceFiles:
    """The files of a directory or a repository. A tokenizer.json alone has none."""

    def __init__(self, source: str | Tokenizer) -> None:
        self._location = source if isinstance(source, str) and not is_tokenizer_file(source) else ""
        self.names = list_model_files(self._location) if self._location else set()
        self.has_tokenizer = bool(self.names & {TOKENIZER_FILE_NAME, *VOCABULARY_FILE_NAMES})

    def read_json(self, name: str) -> dict[str, Any]:
        return read_model_json(self._location, name) if name in self.names else {}

    def read_generation_settings(self) -> GenerationSettings:
        config = self.read_json(CONFIG_FILE_NAME)
        settings = {k: config[k] for k in (*_TOKEN_ID_FIELDS, *_SAMPLING_FIELDS) if k in config}
        settings |= self.read_json(GENERATION_CONFIG_FILE_NAME)
        return {key: value for key, value in settings.items() if key not in _METADATA_FIELDS}

    def read_selected_templates(self) -> dict[str, str | None]:
        return {
            name: read_chat_template(self._location, name) if self._location else None
            for name in _TEMPLATE_FILE_NAMES
        }

    def read_chat_templates(self) -> str:
        """Return the text of all chat templates."""
        paths = (fetch_model_file(self._location, n) for n in select_chat_templates(self.names))
        inline = self.read_json(TOKENIZER_CONFIG_FILE_NAME).get("chat_template") or ""
        return str(inline) + "".join(path.read_text("utf-8") for path in paths)

    def copy_files(self, names: Iterable[str], output_directory: Path) -> None:
        for name in self.names.intersection(names):
            (output_directory / name).parent.mkdir(exist_ok=True)
            shutil.copyfile(fetch_model_file(self._location, name), output_directory / name)


def read_generation_settings(source: str) -> GenerationSettings:
    return _SourceFiles(source).read_generation_settings()


def find_tokenizer_source(
    run: RunConfig, corpora: Iterator[PreparedCorpus]
) -> str | Tokenizer | None:
    """Return `data.tokenizer`, or else the tokenizer of `init_from`, or else that of `corpora`."""
    source, base = run.data.tokenizer, run.model.init_from
    if source:
        return base if base and _is_copy_of_base(source, base) else source
    if base and _SourceFiles(base).has_tokenizer:
        return base
    # The run names no tokenizer, so it may have none, and its corpus may have been deleted.
    return next((corpus.tokenizer for corpus in corpora), None)


def _is_copy_of_base(source: str, base: str) -> bool:
    """Return whether the tokenizer `source` adds neither tokens nor a chat format to `base`."""
    if source in (base, base.partition("@")[0]):
        return True
    files = _SourceFiles(source)
    if files.read_chat_templates() or (files.names and TOKENIZER_FILE_NAME not in files.names):
        return False
    # Settings of its own can replace those of a base that is gone, but not of an unreachable one.
    if (
        TOKENIZER_CONFIG_FILE_NAME in files.names
        and os.path.isabs(base)
        and not os.path.exists(base)
    ):
        logger.warning("note: %s is gone, so the export has only the settings of %s", base, source)
        return False
    if not {TOKENIZER_FILE_NAME, TOKENIZER_CONFIG_FILE_NAME} <= _SourceFiles(base).names:
        return False
    return _has_equal_ids(source, base)


def _is_base_tokenizer(source: str | Tokenizer, base: str | None) -> bool:
    """Return whether `source` has the ids and the chat templates of `base`, with any settings."""
    if source == base or not base or not isinstance(source, str):
        return source == base
    try:
        own, original = _SourceFiles(source), _SourceFiles(base)
        return (
            TOKENIZER_FILE_NAME in original.names
            and own.read_selected_templates() == original.read_selected_templates()
            and _has_equal_ids(source, base)
        )
    except InputError as error:
        logger.warning("note: %s is not compared with model.init_from: %s", source, error)
        return False


def _has_equal_ids(source: str, base: str) -> bool:
    own, original = load_tokenizer(source), load_tokenizer(base)
    has_equal_tokens = bool(own.get_vocab() == original.get_vocab())
    return has_equal_tokens and not describe_tokenizer_difference(own, original)


def export_tokenizer(
    run: RunConfig,
    source: str | Tokenizer,
    output_directory: Path,
    eos_token: str | None,
    base_generation: GenerationSettings,
    source_changes: Mapping[str, str],
    recorded_formats: Mapping[str, SourceFormat],
    is_override: bool,
) -> ExportedTokenizer:
    """Write the tokenizer `source`: a tokenizer.json file, a directory or a Hugging Face name."""
    files, is_fine_tuned = _SourceFiles(source), bool(run.model.init_from)
    config = files.read_json(TOKENIZER_CONFIG_FILE_NAME)
    if class_name := files.read_json(CONFIG_FILE_NAME).get("tokenizer_class"):
        config["tokenizer_class"] = config.get("tokenizer_class") or class_name
    declared = files.read_json(SPECIAL_TOKENS_FILE_NAME) | config
    source_generation = files.read_generation_settings()
    generation = base_generation | source_generation
    stop_ids = [*_list_stop_ids(source_generation), *_list_stop_ids(base_generation)]
    copied_names = [TOKENIZER_FILE_NAME, SPECIAL_TOKENS_FILE_NAME, *VOCABULARY_FILE_NAMES]
    chat = None
    if not files.names or TOKENIZER_FILE_NAME in files.names:
        tokenizer = load_tokenizer(source) if isinstance(source, str) else source
        roles = _find_token_roles(tokenizer.token_to_id, declared)
        declared_ids = [roles["eos"], *stop_ids] if "eos" in roles else stop_ids
        document = find_document_format(
            run, tokenizer, declared_ids, eos_token, source_changes, recorded_formats, is_override
        )
        # A fine-tuned model can still end its answers as its base did.
        stop_ids = document.separator_ids + (declared_ids if is_fine_tuned else [])
        tokenizer, chat = document.corpus_tokenizer or tokenizer, document.chat_format
        _add_tokens(tokenizer, document.added_tokens)
        has_new_prefix = _replace_prefix(tokenizer, document.text_pair_prefix_ids)
        content = json.loads(tokenizer.to_str())
        is_base = _is_base_tokenizer(source, run.model.init_from)
        model_type = files.read_json(CONFIG_FILE_NAME).get("model_type", "")
        model_types = ("gpt2",) if run.model.family == "gpt2" else ("llama", "qwen2", "qwen3")
        if is_fine_tuned and (is_base or model_type in model_types) and _has_builtin_class(files):
            defaults = get_class_defaults(config.get("tokenizer_class") or model_type, tokenizer)
            config = {key: value for key, value in defaults.items() if key not in declared} | config
            template_settings = declared | config
            if document.has_text_pairs:  # `prepare` gave them the prefix of tokenizer.json.
                config["add_bos_token"] = bool(get_prefix_ids(tokenizer))
                template_settings["add_bos_token"] = None  # That prefix need not be bos_token.
            has_new_template = _apply_template_settings(tokenizer, template_settings)
            config = _convert_to_generic_class(config, content)
            has_dropout = files.read_json(TOKENIZER_FILE_NAME)["model"].get("dropout")
            has_new_rules = document.corpus_tokenizer or has_new_template or has_dropout
            if document.added_tokens or has_new_rules or has_new_prefix:
                copied_names.remove(TOKENIZER_FILE_NAME)
                tokenizer.save(str(output_directory / TOKENIZER_FILE_NAME))
        else:
            # A template that ends its turns with eos_token needs the declared one.
            is_turn_token = is_fine_tuned or "eos_token" in files.read_chat_templates()
            added_ids = [i for i in stop_ids if i in tokenizer.get_added_tokens_decoder()]
            if added_ids and not (is_turn_token and "eos" in roles):
                roles["eos"] = added_ids[0]
            keeps_prefix = is_base or has_new_prefix
            prefix_ids = get_prefix_ids(tokenizer) if keeps_prefix else document.prefix_ids
            _write_tokenizer(tokenizer, prefix_ids, output_directory)
            config, copied_names = _build_tokenizer_config(content, roles, declared), []
        is_qwen2 = _has_qwen2_rules(content)
    elif "tokenizer_class" in declared and files.has_tokenizer:
        # Only transformers reads these files, so their own class is what made the corpus.
        if eos_token:
            raise InputError(f"--eos-token needs a tokenizer.json, and {source} has none")
        added_tokens = config.get("added_tokens_decoder", {})
        vocabulary = {token["content"]: int(index) for index, token in added_tokens.items()}
        vocabulary |= files.read_json("vocab.json") | files.read_json("added_tokens.json")
        if tokens := read_vocabulary(str(source), files.names):
            check_vocabulary(run, tokens)
        roles = _find_token_roles(vocabulary.get, declared)
        own_ids = (run.data.separator_token_id, roles.get("eos"))
        stop_ids = [index for index in own_ids if index is not None] + stop_ids
        is_qwen2 = declared["tokenizer_class"] == "Qwen2Tokenizer"
    else:
        raise InputError(f"{source} has no tokenizer.json")
    files.copy_files([*copied_names, *select_chat_templates(files.names)], output_directory)
    if chat:
        _write_chat_format(chat, files, config, output_directory)
    config["model_max_length"] = get_position_limit(run.model)
    write_json(output_directory / TOKENIZER_CONFIG_FILE_NAME, config)

    inherited = generation if is_fine_tuned else {}
    own_ids_by_key = {f"{role}_token_id": roles[role] for role in ("bos", "pad") if role in roles}
    # A tokenizer class has default tokens, which only the model's own config states.
    settings = inherited | own_ids_by_key | {"eos_token_id": stop_ids}
    return ExportedTokenizer(write_generation_config(run, settings, output_directory), is_qwen2)


def write_generation_config(
    run: RunConfig, settings: GenerationSettings, output_directory: Path
) -> dict[str, Any]:
    """Write `settings` without the ids that the model lacks, and return the special token ids."""
    valid_ids = range(run.model.vocab_size)
    stop_ids = [index for index in dict.fromkeys(_list_stop_ids(settings)) if index in valid_ids]
    token_ids = {
        key: settings[key]
        for key in ("bos_token_id", "pad_token_id")
        if isinstance(settings.get(key), int) and settings[key] in valid_ids
    }
    token_ids["eos_token_id"] = stop_ids[0] if len(stop_ids) == 1 else stop_ids or None
    settings = {key: value for key, value in settings.items() if key not in _TOKEN_ID_FIELDS}
    if settings.get("max_length"):  # A GPT-2 may have lost positions.
        settings["max_length"] = min(settings["max_length"], get_position_limit(run.model))
    write_json(output_directory / GENERATION_CONFIG_FILE_NAME, settings | token_ids)
    return token_ids


def _write_chat_format(
    chat: ChatFormat, files: _SourceFiles, config: dict[str, Any], output_directory: Path
) -> None:
    """Make the export, whose settings are `config`, render conversations as the corpus has them."""
    # Naming another token would add it, and so change how texts are split.
    tokenizer = load_tokenizer(str(output_directory / TOKENIZER_FILE_NAME))
    added_tokens = {token.content for token in tokenizer.get_added_tokens_decoder().values()}
    roles = {role: token for role, token in chat.token_variables.items() if token in added_tokens}
    config.update(roles)
    declared = config
    if (path := output_directory / SPECIAL_TOKENS_FILE_NAME).exists():
        write_json(path, token_map := json.loads(path.read_bytes()) | roles)
        declared = config if "added_tokens_decoder" in config else config | token_map
    for path in (output_directory / name for name in _TEMPLATE_FILE_NAMES.values()):
        if path.exists():  # `prepare` removes a byte order mark, and transformers renders it.
            path.write_bytes(path.read_bytes().removeprefix(codecs.BOM_UTF8))
    source_templates = files.read_selected_templates()
    templates = {
        name: text and _format_assignments(text, chat, declared) + text
        for name, text in (("default", chat.template), ("tool_use", chat.tool_template))
    }
    # Up to version 4, `prepare` recorded neither stop ids nor its tokenizer's tool_use template.
    is_legacy_copy = not chat.stop_ids and chat.template == source_templates["default"]
    if templates != source_templates and not is_legacy_copy:
        inline = config.pop("chat_template", None)
        # Transformers ignores the inline templates if there is any template file.
        others = {} if select_chat_templates(files.names) else _select_other_templates(inline)
        if others:
            named = (templates | others).items()
            config["chat_template"] = [{"name": n, "template": text} for n, text in named if text]
        for name, text in templates.items():
            (path := output_directory / _TEMPLATE_FILE_NAMES[name]).unlink(missing_ok=True)
            if text and not others:
                path.parent.mkdir(exist_ok=True)
                path.write_text(text, "utf-8")


def _format_assignments(template: str, chat: ChatFormat, declared: dict[str, Any]) -> str:
    """Return Jinja lines that give `template` the corpus's tokens where `declared` has others."""
    lines = []
    for name in (f"{role}_token" for role in _TOKEN_ROLES if chat.stop_ids):
        token, expected = declared.get(name), chat.token_variables.get(name)
        token = token.get("content") if isinstance(token, dict) else token
        if token != expected and re.search(rf"\b{name}\b", template):
            value = "undefined" if expected is None else json.dumps(expected, ensure_ascii=False)
            lines.append(f"{{% set {name} = {value} %}}\n")  # trim_blocks removes the line end.
    return "".join(lines)


def _select_other_templates(inline: object) -> dict[str, str]:
    """Return the templates in the setting chat_template that only a caller selects, by name."""
    if isinstance(inline, list):
        inline = {item["name"]: item["template"] for item in inline}
    items = inline.items() if isinstance(inline, dict) else ()
    return {name: text for name, text in items if name not in _TEMPLATE_FILE_NAMES}


def _add_tokens(tokenizer: Tokenizer, added_tokens: dict[int, AddedToken]) -> None:
    for index, token in sorted(added_tokens.items()):
        tokenizer.add_tokens([token])
        if tokenizer.token_to_id(token.content) != index:
            raise InputError(f"it cannot give {token.content!r} the corpus's id {index}")


def _has_builtin_class(files: _SourceFiles) -> bool:
    config = files.read_json(TOKENIZER_CONFIG_FILE_NAME)
    return bool(config) and "auto_map" not in config


def _apply_template_settings(tokenizer: Tokenizer, config: dict[str, Any]) -> bool:
    """Write add_bos_token and add_eos_token into the post-processor. Return whether it changed.

    Llama's class applies these settings in transformers 4, but the generic class ignores them.
    """
    if not str(config.get("tokenizer_class")).startswith("LlamaTokenizer"):
        return False
    encoding, roles = tokenizer.encode("a"), _find_token_roles(tokenizer.token_to_id, config)
    mask = encoding.special_tokens_mask
    prefix_length = mask.index(0) if 0 in mask else len(mask)
    stored_ids = {
        "bos": encoding.ids[:prefix_length],
        "eos": encoding.ids[prefix_length + mask.count(0) :],
    }
    ids = stored_ids | {
        role: [roles[role]] if config[f"add_{role}_token"] else []
        for role in stored_ids
        if role in roles and config.get(f"add_{role}_token") is not None
    }
    if ids == stored_ids:
        return False
    _set_template(tokenizer, ids["bos"], ids["eos"])
    return True


def _replace_prefix(tokenizer: Tokenizer, prefix_ids: list[int] | None) -> bool:
    """Make `tokenizer` put `prefix_ids` before a text, if it has them. Return whether it does."""
    if prefix_ids is None or None in map(tokenizer.id_to_token, prefix_ids):
        return False
    encoding = tokenizer.encode("a")
    start = len(get_prefix_ids(tokenizer)) + encoding.special_tokens_mask.count(0)
    _set_template(tokenizer, prefix_ids, encoding.ids[start:])
    return True


def _set_template(tokenizer: Tokenizer, prefix_ids: list[int], suffix_ids: list[int]) -> None:
    prefix, suffix = (
        [get_token_content(tokenizer, index) for index in ids] for ids in (prefix_ids, suffix_ids)
    )
    tokenizer.post_processor = processors.TemplateProcessing(
        single=[*prefix, "$A", *suffix],
        pair=[*prefix, "$A", *suffix, *(f"{piece}:1" for piece in (*prefix, "$B", *suffix))],
        special_tokens=list(zip(prefix + suffix, prefix_ids + suffix_ids, strict=True)),
    )


def _convert_to_generic_class(config: dict[str, Any], content: dict[str, Any]) -> dict[str, Any]:
    """Return `config` with the settings under which both versions run `content` unchanged."""
    config = {key: value for key, value in config.items() if key != "from_slow"}
    for key in (f"{role}_token" for role in _TOKEN_ROLES):
        if isinstance(config.get(key), dict):
            config[key] = config[key] | {"__type": "AddedToken"}
    if "added_tokens_decoder" in config:  # Transformers prefers it to that of tokenizer.json.
        added_tokens = config["added_tokens_decoder"] | _get_added_tokens(content)
        config["added_tokens_decoder"] = {str(key): value for key, value in added_tokens.items()}
    if isinstance(config.get("extra_special_tokens"), list):  # Transformers 4 needs a mapping.
        config["additional_special_tokens"] = config.pop("extra_special_tokens")
    return config | {
        "tokenizer_class": _GENERIC_CLASS,
        # GPT-2 adds an embedding for token_type_ids, which transformers 4 would pass.
        "model_input_names": ["input_ids", "attention_mask"],
        # Transformers overwrites this part of tokenizer.json with its setting.
        "add_prefix_space": (content["pre_tokenizer"] or {}).get("add_prefix_space", False),
    }


def _get_added_tokens(content: dict[str, Any]) -> dict[int, dict[str, Any]]:
    return {
        token["id"]: {key: value for key, value in token.items() if key != "id"}
        for token in content["added_tokens"]
    }


def _list_stop_ids(generation: GenerationSettings) -> list[int]:
    stop_ids = generation.get("eos_token_id")
    return [stop_ids] if isinstance(stop_ids, int) else list(stop_ids or ())


def _find_token_roles(
    get_id: Callable[[str], int | None], declared: dict[str, Any]
) -> dict[str, int]:
    """Return the id of each token that `declared` names, by its role."""
    roles = {}
    for role in _TOKEN_ROLES:
        token = declared.get(f"{role}_token")
        token = token.get("content") if isinstance(token, dict) else token
        if isinstance(token, str) and (index := get_id(token)) is not None:
            roles[role] = index
    return roles


def _write_tokenizer(tokenizer: Tokenizer, prefix_ids: list[int], output_directory: Path) -> None:
    """Write a tokenizer.json that adds only `prefix_ids` to a text."""
    prefix = [get_token_content(tokenizer, index) for index in prefix_ids]
    if tokenizer.num_special_tokens_to_add(False) != len(prefix):
        tokenizer.post_processor = processors.TemplateProcessing(
            single=[*prefix, "$A"],
            pair=[*prefix, "$A", *prefix, "$B"],
            special_tokens=list(zip(prefix, prefix_ids, strict=True)),
        )
    (output_directory / TOKENIZER_FILE_NAME).write_text(tokenizer.to_str(), encoding="utf-8")


def _build_tokenizer_config(
    content: dict[str, Any], roles: dict[str, int], declared: dict[str, Any]
) -> dict[str, Any]:
    added_tokens = _get_added_tokens(content)
    config = {
        "clean_up_tokenization_spaces": False,
        "added_tokens_decoder": added_tokens,
        # Naming an ordinary token would make it a special one, and so change how texts are split.
        **{f"{r}_token": added_tokens[i]["content"] for r, i in roles.items() if i in added_tokens},
        **{key: declared[key] for key in (*_CHAT_SETTINGS, *_BATCH_SETTINGS) if declared.get(key)},
    }
    return _convert_to_generic_class(config, content)


def _has_qwen2_rules(content: dict[str, Any]) -> bool:
    steps = (content["pre_tokenizer"] or {}).get("pretokenizers", ())
    return (
        content["normalizer"] == {"type": "NFC"}
        and [step.get("pattern") for step in steps] == [{"Regex": _QWEN2_PATTERN}, None]
        and any(token["content"] == "<|endoftext|>" for token in content["added_tokens"])
    )
