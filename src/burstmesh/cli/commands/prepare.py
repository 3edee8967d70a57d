"""The `prepare` command."""

import glob
import math
import os
import sys
from pathlib import Path
from typing import Annotated

import tomli_w
import typer

from burstmesh.config.locations import check_local_path
from burstmesh.data.text import TextFormat
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("prepare")
def prepare_text(
    output: Annotated[Path, typer.Option(help="The directory for the token files.")],
    inputs: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="INPUT...",
            help="Text, JSON Lines or Parquet: files, directories, globs or fsspec URLs.",
        ),
    ] = None,
    tokenizer: Annotated[
        str | None, typer.Option(help="A Hugging Face name, a directory or a tokenizer.json.")
    ] = None,
    vocab_size: Annotated[
        int | None, typer.Option(min=257, help="Train a new BPE tokenizer of this size instead.")
    ] = None,
    field: Annotated[
        str | None, typer.Option(help="The JSON or Parquet field with the text. Default: text.")
    ] = None,
    text_format: Annotated[
        TextFormat | None, typer.Option("--format", help="Default: by each file's name.")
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
    threads: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    sample: Annotated[
        bool, typer.Option("--sample", help="Use Python's standard library as the input.")
    ] = False,
) -> None:
    """Tokenize text into training and held-out token files. Run again, it resumes."""
    from burstmesh.data.files import list_files
    from burstmesh.data.prepare import check_distinct_inputs, prepare_corpus
    from burstmesh.data.prepare_state import PrepareOptions
    from burstmesh.data.sample import list_sample_files

    check_local_path(output, "--output")
    if sample == bool(inputs):
        raise InputError("give either INPUT files or --sample")
    if tokenizer and vocab_size:
        raise InputError("give either --tokenizer or --vocab-size")
    for name, value in (("--tokenizer", tokenizer), ("--eos-token", eos_token)):
        if value == "":
            raise InputError(f"{name} is empty")
    if math.isnan(held_out_fraction):
        raise InputError("--held-out-fraction is not a number")
    patterns = [f"{glob.escape(item)}/**" if os.path.isdir(item) else item for item in inputs or ()]
    files = list_sample_files() if sample else list_files(patterns)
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
    )
    if threads:
        os.environ["RAYON_NUM_THREADS"] = str(threads)
    state = prepare_corpus(files, output, options)
    if state.spelled_token_count and not keep_special_tokens:
        print(
            f"warning: the text spells a special token {state.spelled_token_count:,} times, which "
            "was encoded as ordinary text; rendered chats need --keep-special-tokens",
            file=sys.stderr,
        )
    directory = glob.escape(os.path.abspath(output))
    source = tokenizer or str(output)
    source = os.path.abspath(source) if os.path.exists(source) else source
    settings = {"data": {"files": [f"{directory}/train-*.npy"], "tokenizer": source}}
    if state.held_out_token_count:
        settings["evaluation"] = {"files": [f"{directory}/held-out-*.npy"]}
    print(
        f"# {state.training_token_count:,} training and {state.held_out_token_count:,} held-out "
        f"tokens. In the run config, set model.vocab_size = {state.vocab_size} and:"
    )
    print(tomli_w.dumps(settings), end="")
