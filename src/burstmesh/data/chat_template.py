"""Hugging Face chat templates: their sources, and their sandboxed Jinja environment."""

import json
import re
from collections.abc import Iterable, Iterator, Sized
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from jinja2 import TemplateError, TemplateSyntaxError, meta, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from burstmesh.config.pretrained import (
    CHAT_TEMPLATE_DIRECTORY_NAME,
    CHAT_TEMPLATE_FILE_NAME,
    fetch_model_file,
    list_model_files,
    select_chat_templates,
)
from burstmesh.data.chat_marks import remove_marks
from burstmesh.data.chat_records import RecordError
from burstmesh.data.files import report_errors
from burstmesh.data.tokenizer import is_tokenizer_file, read_tokenizer_config
from burstmesh.errors import InputError

GENERATION_VARIABLE = "_generation_mark"
"""Its value is printed before and after the output of each `{% generation %}` block."""

_DATE = datetime(2026, 1, 1)
"""Of `strftime_now`. With the current date, a corpus could be neither resumed nor reproduced."""


class _GenerationTag(Extension):
    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> nodes.Node:
        line_number = parser.stream.expect("name:generation").lineno
        block = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        mark = nodes.Output([nodes.Name(GENERATION_VARIABLE, "load")])
        return nodes.Scope([mark, *block, mark]).set_lineno(line_number)


def read_chat_template(source: str, name: str = "default") -> str | None:
    """Return the template `name` of a model, if it has one. A Jinja file is a default template."""
    is_default = name == "default"
    file_name = f"{CHAT_TEMPLATE_DIRECTORY_NAME}/{name}.jinja"
    if source.endswith((".jinja", ".j2")) or is_tokenizer_file(source):
        if not is_default:
            return None
        path = Path(source)
    elif file_names := select_chat_templates(list_model_files(source)):
        if (file_name := CHAT_TEMPLATE_FILE_NAME if is_default else file_name) not in file_names:
            return None
        path = fetch_model_file(source, file_name)
    else:
        with report_errors(f"{source}: chat_template"):
            if isinstance(template := read_tokenizer_config(source).get("chat_template"), list):
                template = {item["name"]: item["template"] for item in template}
            return (template if isinstance(template, dict) else {"default": template}).get(name)
    if path.suffix == ".json":
        raise InputError(f"--chat-template {source}: expected a Jinja file or a model's directory")
    with report_errors(str(path)):
        return path.read_text("utf-8-sig")


class ChatTemplate:
    """A compiled template, with the settings that templates rely on."""

    def __init__(self, text: str, location: str) -> None:
        def raise_exception(message: str) -> NoReturn:
            raise TemplateError(message)

        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
        )
        environment.filters["tojson"] = partial(json.dumps, ensure_ascii=False)
        environment.filters["length"] = environment.filters["count"] = _get_unmarked_length
        environment.globals |= {"raise_exception": raise_exception, "strftime_now": _DATE.strftime}
        del environment.filters["random"], environment.globals["lipsum"]
        try:
            self._template = environment.from_string(text)
        except TemplateSyntaxError as error:
            raise InputError(f"{location}: chat template, line {error.lineno}: {error}") from None
        # Each rendering copies the globals, which a ChainMap slows.
        self._template.globals = dict(self._template.globals)
        self.variable_names = meta.find_undeclared_variables(environment.parse(text))
        operands = {item.strip() for item in _iterate_operands(environment.parse(text))} - {""}
        patterns = map(re.escape, sorted(operands, key=lambda item: (-len(item), item)))
        self.operand_pattern = re.compile(f"({'|'.join(patterns) or '(?!)'})")
        """Matches the strings that the template may look for in a text, such as "</think>"."""

    def render_text(self, variables: dict[str, Any]) -> str:
        try:
            return self._template.render(variables)
        except Exception as error:  # A template's expressions can raise any exception.
            raise RecordError(f"the chat template failed: {remove_marks(str(error))}") from None


def _get_unmarked_length(value: Sized) -> int:
    return len(remove_marks(value) if isinstance(value, str) else value)


def _iterate_operands(tree: nodes.Template) -> Iterator[str]:
    def list_strings(expressions: Iterable[nodes.Node]) -> list[str]:
        strings = []
        for item in expressions:
            if isinstance(item, nodes.Tuple | nodes.List | nodes.CondExpr):
                strings += list_strings(item.iter_child_nodes())
            elif isinstance(item, nodes.Const) and isinstance(item.value, str):
                strings.append(item.value)
        return strings

    expressions: list[nodes.Node] = []
    for node in tree.find_all((nodes.Call, nodes.Filter, nodes.Compare, nodes.Assign)):
        if isinstance(node, nodes.Call) and isinstance(node.node, nodes.Getattr):
            if node.node.attr in ("startswith", "endswith"):
                yield from list_strings(node.args[:1])
            elif node.node.attr not in ("get", "join"):
                expressions += node.args[:1]
        elif isinstance(node, nodes.Filter) and node.name in ("replace", "trim"):
            expressions += node.args[:1]
        elif isinstance(node, nodes.Compare):
            expressions += [node.expr, *(operand.expr for operand in node.ops)]
        elif isinstance(node, nodes.Assign):
            expressions.append(node.node)
    # Roles and keys are no operands, and the removal of a word is an omission.
    yield from (item for item in list_strings(expressions) if not item.strip().isidentifier())
