"""Hugging Face chat templates: their sources, and their sandboxed Jinja environment."""

import json
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from jinja2 import TemplateError, TemplateSyntaxError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from burstmesh.config.pretrained import CHAT_TEMPLATE_FILE_NAME, fetch_model_file, list_model_files
from burstmesh.data.chat_records import RecordError
from burstmesh.data.files import report_errors
from burstmesh.data.tokenizer import read_tokenizer_config
from burstmesh.errors import InputError

GENERATION_MARK = "\ufdd0\ufdd1"
"""Noncharacters that enclose the output of each `{% generation %}` block."""

_DATE = datetime(2026, 1, 1)
"""Of `strftime_now`. With the current date, a corpus could be neither resumed nor reproduced."""


class _GenerationTag(Extension):
    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> nodes.Node:
        line_number = parser.stream.expect("name:generation").lineno
        block = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        mark = nodes.Output([nodes.TemplateData(GENERATION_MARK)])
        return nodes.Scope([mark, *block, mark]).set_lineno(line_number)


def read_chat_template(source: str) -> str | None:
    """Return a Jinja file, or the default template of a model, if it has one."""
    if source.endswith((".jinja", ".j2", ".json")) or Path(source).is_file():
        path = Path(source)
    elif CHAT_TEMPLATE_FILE_NAME in list_model_files(source):
        path = fetch_model_file(source, CHAT_TEMPLATE_FILE_NAME)
    else:
        with report_errors(f"{source}: chat_template"):
            if isinstance(template := read_tokenizer_config(source).get("chat_template"), list):
                template = {item["name"]: item["template"] for item in template}
            return template.get("default") if isinstance(template, dict) else template
    if path.suffix == ".json":
        raise InputError(f"--chat-template {source}: expected a Jinja file or a model's directory")
    with report_errors(str(path)):
        return path.read_text("utf-8-sig")


def compile_template(text: str, location: str) -> Callable[[dict[str, Any]], str]:
    """Return a function from variables to text, with the settings that templates rely on."""

    def raise_exception(message: str) -> NoReturn:
        raise TemplateError(message)

    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
    )
    environment.filters["tojson"] = partial(json.dumps, ensure_ascii=False)
    environment.globals |= {"raise_exception": raise_exception, "strftime_now": _DATE.strftime}
    del environment.filters["random"], environment.globals["lipsum"]
    try:
        template = environment.from_string(text)
    except TemplateSyntaxError as error:
        raise InputError(f"{location}: chat template, line {error.lineno}: {error}") from None
    template.globals = dict(template.globals)  # Each rendering copies it, which a ChainMap slows.

    def render_template(variables: dict[str, Any]) -> str:
        try:
            return template.render(variables)
        except Exception as error:  # A template's expressions can raise any exception.
            raise RecordError(f"the chat template failed: {error}") from None

    return render_template
