"""The text of a conversation, and the spans of its answers in that text."""

import re
import shlex
from contextlib import suppress
from functools import cached_property, partial
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

from burstmesh.config.locations import resolve_source
from burstmesh.data.chat_answers import PROBE_PARTS, PROBE_WORD, AnswerFinder, TurnSyntax
from burstmesh.data.chat_fields import list_omitted_fields
from burstmesh.data.chat_marks import (
    GENERATION_MARK,
    TEXT_MARK,
    MarkedConversation,
    Rendering,
    map_strings,
    parse_rendering,
    remove_marks,
    remove_segment_marks,
)
from burstmesh.data.chat_records import (
    Conversation,
    Message,
    OmittedFieldError,
    RecordError,
    iterate_message_forms,
    parse_conversation,
    read_variables,
)
from burstmesh.data.chat_template import GENERATION_VARIABLE, ChatTemplate, read_chat_template
from burstmesh.data.passages import Passage
from burstmesh.data.prepare_state import ChatFormat, PrepareOptions
from burstmesh.data.text import replace_surrogates
from burstmesh.data.tokenizer import (
    TOKEN_ROLES,
    get_class_defaults,
    is_tokenizer_file,
    list_prefix_tokens,
    load_tokenizer,
    read_tokenizer_class,
    read_tokenizer_config,
    select_default_separator,
    select_separator,
    train_tokenizer,
)
from burstmesh.data.version_4_chats import Version4Checker, restore_messages
from burstmesh.errors import InputError

_GENERIC_CLASSES = ("PreTrainedTokenizerFast", "TokenizersBackend")
"""The tokenizer classes that have no default tokens."""
_PROBE_KEY = "probe_key"


class _Template(NamedTuple):
    compiled: ChatTemplate
    syntax: TurnSyntax
    unpacks_arguments: bool
    """Whether it writes a call's arguments in a syntax of its own, which a JSON string bypasses."""


class ChatRenderer:
    """Turns records into passages. An answer is what the template's generation tags enclose.

    Without those, it extends from the end of the generation prompt to the end of its turn.
    """

    def __init__(self, options: PrepareOptions) -> None:
        self._options, source = options, options.resolve_tokenizer()
        self.applies_version_4_checks = False
        """Whether a record that version 4 skipped is malformed."""
        model = source if source and not is_tokenizer_file(source) else None
        location = (
            resolve_source(options.chat_template, Path.cwd()) if options.chat_template else model
        )
        self._template_texts = {
            name: text
            for name in ("default", "tool_use")
            if location and (text := read_chat_template(location, name))
        }
        if options.chat_template and not self._template_texts:
            raise InputError(f"--chat-template {location} has no chat template")

        tokenizer = load_tokenizer(source) if source else train_tokenizer([], 0, options.eos_token)
        config = read_tokenizer_config(name) if (name := model or location) else {}
        class_name = read_tokenizer_class(name) if name else ""
        config = get_class_defaults(class_name, tokenizer) | config
        if isinstance(extra_tokens := config.get("extra_special_tokens"), dict):
            config = extra_tokens | config
        self._token_variables = {
            key: value["content"] if isinstance(value, dict) else value
            for key, value in config.items()
            if key.endswith("_token") and isinstance(value, str | dict)
        }
        self._eos_token: str = (
            options.eos_token
            or self._token_variables.get("eos_token")
            or select_default_separator(tokenizer, source)
        )
        self._token_variables["eos_token"] = select_separator(tokenizer, self._eos_token)
        self._unknown_token_variables = set[str]()
        """A class of transformers may define them."""
        if class_name not in _GENERIC_CLASSES:
            names = {f"{role}_token" for role in TOKEN_ROLES}
            self._unknown_token_variables = names - {"eos_token", *config}
        tokens = [t.content for t in tokenizer.get_added_tokens_decoder().values() if t.special]
        patterns = [re.escape(token) for token in sorted(tokens, key=len, reverse=True)]
        self._special_token = re.compile("|".join(patterns) or "(?!)")
        added_tokens = tokenizer.get_added_tokens_decoder().values()
        patterns = [re.escape(token.content) + r"\s+" for token in added_tokens if token.rstrip]
        self._stripping_token = re.compile("|".join(patterns) or "(?!)")
        """Matches a token with the whitespace that its offsets include."""
        self._text_prefix = "".join(list_prefix_tokens(tokenizer, self._eos_token))
        self._templates: dict[str, _Template] = {}
        for name, text in self._template_texts.items():
            syntax = TurnSyntax(tokens, self._eos_token)
            self._templates[name] = self._probe_template(ChatTemplate(text, str(location)), syntax)

    def describe_format(self) -> ChatFormat:
        texts = self._template_texts
        variables = {k: v for k, v in self._token_variables.items() if k in "".join(texts.values())}
        return ChatFormat(texts.get("default"), variables, [self._eos_token], texts.get("tool_use"))

    def render_record(self, record: dict[str, Any]) -> Passage | None:
        if not (chat := parse_conversation(record, self._options.field)):
            return None
        if chat.is_text_pair and not self._options.chat_template:
            return self._concatenate_pair(chat)
        template, syntax, unpacks_arguments = self._select_template(chat.variables)
        if self.applies_version_4_checks:
            self._check_version_4_record(record, chat)
        variables, errors = map_strings(chat.variables, _normalize_text), []
        for messages in iterate_message_forms(chat.messages, unpacks_arguments):
            form = chat._replace(
                messages=map_strings(messages, _normalize_text), variables=variables
            )
            try:
                text = self._render_text(template, variables, form.messages, False)
            except RecordError as error:
                errors.append(error)
                continue
            try:
                marked, rendering = self._render_with_marks(template, form, text)
                break
            except RecordError as error:
                errors.insert(0, error)  # It says more than the failure of another form.
        else:
            raise errors[0]
        render_messages = partial(self._render_marked_messages, template, marked.chat.variables)
        finder = AnswerFinder(marked, rendering, render_messages, syntax)
        answers = finder.find_answers(has_tags := GENERATION_VARIABLE in template.variable_names)
        spans = [span for answer in answers for span in answer.spans]
        if not has_tags:  # With tags, the mask is that of transformers.
            spans = self._exclude_stripped_whitespace(rendering.text, spans)
        self._check_unknown_fields(template, form, text)
        ends = [answer.end_token.span() for answer in answers]
        passage = Passage(rendering.text, True, True, 0, answer_spans=spans, end_token_spans=ends)
        return passage._replace(
            ends_with_answer=answers[-1].message_index == len(chat.messages) - 1
        )

    def _check_version_4_record(self, record: dict[str, Any], chat: Conversation) -> None:
        messages, variables = map_strings(
            [restore_messages(record, self._options.field, chat), read_variables(record)],
            lambda text: self._escape_text(_normalize_text(text)),
        )
        chat = chat._replace(messages=messages, variables=variables)
        self._version_4_checker.check_conversation(chat)

    @cached_property
    def _version_4_checker(self) -> Version4Checker:
        template = self._select_template({}).compiled
        has_tags = GENERATION_VARIABLE in template.variable_names
        return Version4Checker(partial(self._render_text, template), has_tags, self._special_token)

    def _exclude_stripped_whitespace(
        self, text: str, spans: list[tuple[int, int]], text_start: int = 0
    ) -> list[tuple[int, int]]:
        """Start each span after the whitespace that a preceding `rstrip` token includes."""
        tokens = [token.span() for token in self._stripping_token.finditer(text, text_start)]
        return [
            (next((last for first, last in tokens if first < start < last), start), stop)
            for start, stop in spans
        ]

    def _check_unknown_fields(self, template: ChatTemplate, chat: Conversation, text: str) -> None:
        """The error is no RecordError, since --skip-malformed would lose more than the fields."""
        render_messages = partial(self._render_text, template, chat.variables, has_prompt=False)
        allowed_fields = self._options.allow_omitted
        if names := list_omitted_fields(chat.messages, text, render_messages, allowed_fields):
            raise OmittedFieldError(
                f"the chat template omits text of the message fields {names}; to train on it, move "
                "it into 'content' or 'arguments', or set --chat-template; if it is metadata, add "
                + shlex.join(word for name in names for word in ("--allow-omitted", name))
            )

    def _concatenate_pair(self, chat: Conversation) -> Passage:
        if len(chat.messages) > 2 or any(map(chat.variables.get, ("tools", "documents"))):
            raise RecordError(
                "without a template, 'prompt' and 'completion' strings have no place for 'system', "
                "'tools' or 'documents'; set --chat-template"
            )
        prompt, completion = (
            self._escape_text(_normalize_text(m["content"])) for m in chat.messages
        )
        prompt = self._text_prefix + prompt
        text = prompt + completion.removesuffix(self._eos_token) + self._eos_token
        spans, ends = [(len(prompt), len(text))], [(len(text) - len(self._eos_token), len(text))]
        # The prefix is added as ids, so it strips no whitespace.
        spans = self._exclude_stripped_whitespace(text, spans, len(self._text_prefix))
        return Passage(
            text, True, True, 0, answer_spans=spans, end_token_spans=ends, is_text_pair=True
        )

    def _select_template(self, variables: dict[str, Any]) -> _Template:
        has_tools = variables.get("tools") is not None
        name = "tool_use" if has_tools and "tool_use" in self._templates else "default"
        if name not in self._templates:
            raise InputError(
                "the tokenizer has no chat template; set --chat-template to a Jinja file, or to a "
                "model that has one"
            )
        template = self._templates[name]
        if names := template.compiled.variable_names & self._unknown_token_variables - {*variables}:
            raise InputError(
                f"the chat template uses {min(names)}, which no tokenizer_config.json names; set "
                "--tokenizer to a directory whose tokenizer_config.json has it, as a token or null"
            )
        return template

    def _render_with_marks(
        self, template: ChatTemplate, chat: Conversation, text: str
    ) -> tuple[MarkedConversation, Rendering]:
        """`text` is the rendering of `chat` without marks."""
        messages, variables = map_strings([chat.messages, chat.variables], self._escape_text)
        escaped = chat._replace(messages=messages, variables=variables)
        marked = MarkedConversation(escaped, template.operand_pattern)
        render_messages = partial(self._render_marked_messages, template, marked.chat.variables)
        arguments = (marked.chat.variables, marked.chat.messages, False, GENERATION_MARK)
        rendering = parse_rendering(marked_text := self._render_text(template, *arguments))
        tagged_text = text
        if GENERATION_VARIABLE in template.variable_names:
            arguments = (chat.variables, chat.messages, False, GENERATION_MARK)
            tagged_text = self._render_text(template, *arguments)
        if remove_segment_marks(marked_text) != tagged_text or remove_marks(tagged_text) != text:
            if escaped != chat:
                raise RecordError(
                    "the chat template interprets a special token that the conversation spells, "
                    "or alters its text; set --keep-special-tokens, or remove that token"
                )
            raise RecordError(
                "cannot locate the messages, since the chat template omits or rewrites a part of "
                "their text; set --chat-template to a template that prints each text whole"
            )
        marked.check_omissions(rendering, render_messages)
        return marked, rendering

    def _escape_text(self, text: str) -> str:
        if self._options.keep_special_tokens:
            return text
        return self._special_token.sub(lambda m: m[0][0] + TEXT_MARK + m[0][1:], text)

    def _render_text(
        self,
        template: ChatTemplate,
        variables: dict[str, Any],
        messages: list[Message],
        has_prompt: bool,
        generation_mark: str = "",
    ) -> str:
        defaults = {"tools": None, "documents": None, **self._token_variables}
        arguments = {"messages": messages, "add_generation_prompt": has_prompt}
        return template.render_text(
            {**defaults, **variables, **arguments, GENERATION_VARIABLE: generation_mark}
        )

    def _render_marked_messages(
        self,
        template: ChatTemplate,
        variables: dict[str, Any],
        messages: list[Message],
        has_prompt: bool = False,
    ) -> Rendering:
        text = self._render_text(template, variables, messages, has_prompt, GENERATION_MARK)
        return parse_rendering(text)

    def _probe_template(self, template: ChatTemplate, syntax: TurnSyntax) -> _Template:
        for tools, content in product((None, list[object]()), (PROBE_WORD, PROBE_PARTS)):
            render_messages = partial(self._render_text, template, {"tools": tools})
            question = {"role": "user", "content": content}
            with suppress(RecordError):
                if PROBE_WORD in (text := render_messages([question], False)):
                    prompted_text = render_messages([question], True)
                    syntax.read_question(question, text, prompted_text)
                    break
        with suppress(RecordError):
            question = syntax.question
            messages = [question, question | {"role": "assistant"}, question]
            syntax.read_answer(render_messages(messages, False))
        function = {"name": "f", "arguments": {_PROBE_KEY: 1}}
        calls = [{"id": "0" * 9, "type": "function", "function": function}]
        answer = {"role": "assistant", "content": "", "tool_calls": calls}
        try:
            text = render_messages([syntax.question, answer], False)
        except RecordError:
            text = ""
        return _Template(template, syntax, bool(re.search(f"{_PROBE_KEY}(?![\"']:)", text)))


def _normalize_text(text: str) -> str:
    if text.isascii():
        return text
    if TEXT_MARK[0] in text or PROBE_WORD in text:
        raise RecordError("the conversation contains the noncharacter U+FDD0 or U+FDD4")
    return replace_surrogates(text)
