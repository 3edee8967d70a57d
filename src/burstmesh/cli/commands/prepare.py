"""The `prepare` command."""

import glob
import math
import os
import re
import sys
from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import tomli_w
import typer

from burstmesh.config.locations import check_local_path, resolve_path
from burstmesh.data.text import TextFormat
from burstmesh.errors import InputError

if TYPE_CHECKING:
    from burstmesh.data.prepare_shares import PendingShares
    from burstmesh.data.prepare_state import PrepareState

_MAX_LISTED_PARTS = 20
_MAX_LISTED_LENGTHS = 8
_MIN_REPORTED_REPEATED_SHARE = 0.05

app = typer.Typer()


@app.command("prepare")
def prepare_text(
    output: Annotated[Path, typer.Option(help="The directory for the token files.")],
    inputs: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="INPUT...",
            help="Text, JSON, CSV or Parquet: files, directories, globs or fsspec URLs.",
        ),
    ] = None,
    tokenizer: Annotated[
        str | None, typer.Option(help="A Hugging Face name, a directory or a tokenizer.json.")
    ] = None,
    vocab_size: Annotated[
        int | None,
        typer.Option(
            min=257, help="Train a BPE tokenizer instead, which llama.cpp cannot convert."
        ),
    ] = None,
    field: Annotated[
        str | None, typer.Option(help="The field or column. Default: text, or messages.")
    ] = None,
    text_format: Annotated[
        TextFormat | None,
        typer.Option(
            "--format", help="Default: by each file's name. chat also writes a loss mask."
        ),
    ] = None,
    chat_template: Annotated[
        str | None,
        typer.Option(metavar="SOURCE", help="A Jinja file or a model. Default: the tokenizer's."),
    ] = None,
    eos_token: Annotated[
        str | None, typer.Option(help="The token after each document, if it is an unusual one.")
    ] = None,
    keep_special_tokens: Annotated[
        bool,
        typer.Option(
            "--keep-special-tokens",
            help="Give text that spells a special token its id, as rendered chats need.",
        ),
    ] = False,
    held_out_fraction: Annotated[
        float, typer.Option(min=0, max=0.5, help="The share of the tokens to hold out.")
    ] = 0.01,
    skip_malformed: Annotated[
        bool, typer.Option("--skip-malformed", help="Skip and count malformed records.")
    ] = False,
    allow_unknown: Annotated[
        bool,
        typer.Option("--allow-unknown", help="Lose the text that the tokenizer cannot encode."),
    ] = False,
    allow_omitted: Annotated[
        list[str] | None,
        typer.Option(metavar="FIELD", help="Let the chat template omit this field of a message."),
    ] = None,
    allow_duplicates: Annotated[
        bool, typer.Option("--allow-duplicates", help="Accept inputs that have the same text.")
    ] = False,
    part: Annotated[
        str | None,
        typer.Option(metavar="I/N", help="Be one of N jobs that share the output directory."),
    ] = None,
    threads: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    sample: Annotated[
        bool, typer.Option("--sample", help="Use Python's standard library as the input.")
    ] = False,
) -> None:
    """Tokenize text into training and held-out token files. Run again, it resumes."""
    from burstmesh.data.prepare import check_distinct_inputs, prepare_corpus, prepare_share
    from burstmesh.data.prepare_inputs import InputListing, list_inputs
    from burstmesh.data.prepare_shares import PendingShares, Share
    from burstmesh.data.prepare_state import PrepareOptions
    from burstmesh.data.sample import list_sample_files

    check_local_path(output, "--output")
    if sample == bool(inputs):
        raise InputError("give either INPUT files or --sample")
    if tokenizer and vocab_size:
        raise InputError("give either --tokenizer or --vocab-size")
    if chat_template and text_format != "chat":
        raise InputError("--chat-template needs --format chat")
    values = {"--tokenizer": tokenizer, "--eos-token": eos_token, "--chat-template": chat_template}
    for name, value in values.items():
        if value == "":
            raise InputError(f"{name} is empty")
    if math.isnan(held_out_fraction):
        raise InputError("--held-out-fraction is not a number")
    share = None if part is None else Share(*_parse_part(part))
    files, is_legacy = (
        list_inputs(inputs, output, text_format) if inputs else InputListing(list_sample_files())
    )
    if not sample:
        check_distinct_inputs(files)
    options = PrepareOptions(
        tokenizer=tokenizer,
        vocab_size=vocab_size,
        eos_token=eos_token,
        field=field,
        format=text_format,
        held_out_fraction=held_out_fraction,
        keep_special_tokens=keep_special_tokens,
        chat_template=chat_template,
        allow_unknown=allow_unknown,
        allow_omitted=tuple(allow_omitted or ()),
        allow_duplicates=allow_duplicates or sample,
    )
    if threads:
        os.environ["RAYON_NUM_THREADS"] = str(threads)
    if share:
        state = prepare_share(files, output, options, share, skip_malformed, is_legacy)
    else:
        state = prepare_corpus(files, output, options, skip_malformed, is_legacy)
    if isinstance(state, PendingShares):
        _print_pending_shares(state)
        return
    _print_notes(state, options.allow_duplicates)
    if not tokenizer and (vocab_size or not sample):
        print(
            "note: llama.cpp's converter refuses a model with this new tokenizer; if you need "
            "that, prepare with a published --tokenizer before you train",
            file=sys.stderr,
        )
    directory = glob.escape(resolve_path("", output))
    source = tokenizer or str(output)
    source = resolve_path("", Path(source)) if os.path.exists(source) else source
    data: dict[str, object] = {"files": [f"{directory}/train-*.npy"], "tokenizer": source}
    settings = {"data": data | {"document_masking": True} if text_format == "chat" else data}
    if state.held_out_token_count:
        settings["evaluation"] = {"files": [f"{directory}/held-out-*.npy"]}
    print(
        f"# {state.training_token_count:,} training and {state.held_out_token_count:,} held-out "
        f"tokens. In the run config, set model.vocab_size = {state.vocab_size} and:"
    )
    print(tomli_w.dumps(settings), end="")


def _parse_part(value: str) -> tuple[int, int]:
    """Job arrays count from 0 or from 1, so part 0 is part N."""
    match = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", value)
    if not match or not max(int(match[1]), 1) <= int(match[2]):
        raise InputError(f"--part {value!r}: expected I/N, with I from 1 to N or from 0 to N - 1")
    return int(match[1]) or int(match[2]), int(match[2])


def _print_pending_shares(pending: "PendingShares") -> None:
    listed = ", ".join(map(str, pending.numbers[:_MAX_LISTED_PARTS]))
    print(
        f"This part is finished. The last one writes the corpus; {len(pending.numbers)} "
        f"unfinished: {listed}{', ...' if len(pending.numbers) > _MAX_LISTED_PARTS else ''}",
        file=sys.stderr,
    )
    if pending.foreign_count:
        print(
            f"warning: {pending.foreign_count} parts finished with other inputs, other options or "
            "another N; they count only once they have run again like this one",
            file=sys.stderr,
        )


def _print_notes(state: "PrepareState", allows_duplicates: bool) -> None:
    from burstmesh.data.repeated_text import estimate_repeated_share

    if skipped_count := sum(group.skipped_record_count for group in state.groups):
        print(f"warning: skipped {skipped_count:,} malformed records", file=sys.stderr)
    share = estimate_repeated_share(state.parts)
    if share >= _MIN_REPORTED_REPEATED_SHARE and not allows_duplicates:
        print(
            f"warning: about {share:.0%} of the documents repeat an earlier one, so an epoch "
            "trains on them repeatedly; look for copied inputs, or set --allow-duplicates",
            file=sys.stderr,
        )
    spelled_count = sum(part.spelled_token_count for part in state.parts)
    if spelled_count and not state.options.keep_special_tokens:
        print(
            f"warning: the text spells a special token {spelled_count:,} times, which "
            "was encoded as ordinary text; rendered chats need --keep-special-tokens",
            file=sys.stderr,
        )
    if counts := sum((Counter(part.conversation_counts) for part in state.parts), Counter[int]()):
        longest = max(counts)
        excesses = "".join(
            f"; {sum(n for length, n in counts.items() if length > limit):,} exceed {limit:,}"
            for limit in (longest >> shift for shift in range(1, _MAX_LISTED_LENGTHS + 1))
            if limit >= min(counts)
        )
        print(
            f"note: all {counts.total():,} conversations fit a context_length of "
            f"{longest:,}{excesses}",
            file=sys.stderr,
        )
    if len(state.groups) > 1 and (part_count := state.groups[-1].part_count):
        print(
            f"note: the added inputs are in the files from number {len(state.parts) - part_count} "
            "on; the patterns of a run that has begun must not match those",
            file=sys.stderr,
        )
