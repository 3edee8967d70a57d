"""The `export` command."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import RunDirectory
from burstmesh.cli.process import exit_on_signal
from burstmesh.config.locations import check_local_path, resolve_source
from burstmesh.config.pretrained import ExportDtype
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("export")
@exit_on_signal(130)
def export_kept_model(
    directory: RunDirectory,
    output: Annotated[Path, typer.Option(help="The directory to write.")],
    step: Annotated[
        int | None, typer.Option(help="A kept step. Default: the latest committed one.")
    ] = None,
    tokenizer: Annotated[
        str | None,
        typer.Option(
            help="A Hugging Face name, a directory or a tokenizer.json. Default: the run's."
        ),
    ] = None,
    eos_token: Annotated[
        str | None, typer.Option(help="The token that ends a document. Default: the corpus's.")
    ] = None,
    no_tokenizer: Annotated[
        bool, typer.Option("--no-tokenizer", help="Write the model alone.")
    ] = False,
    max_context_length: Annotated[
        int | None, typer.Option(min=1, help="A Llama model's position limit. Default: the run's.")
    ] = None,
    dtype: Annotated[ExportDtype, typer.Option(help="The type of the weights.")] = "float32",
) -> None:
    """Write a committed model in Hugging Face's format, with its tokenizer."""
    from burstmesh.directory.export import export_stored_run

    check_local_path(output, "--output")
    if no_tokenizer and (tokenizer or eos_token):
        raise InputError("--no-tokenizer excludes --tokenizer and --eos-token")
    step, token_ids = export_stored_run(
        directory,
        output,
        step,
        tokenizer=tokenizer and resolve_source(tokenizer, Path.cwd()),
        eos_token=eos_token,
        has_tokenizer=not no_tokenizer,
        max_context_length=max_context_length,
        dtype=dtype,
    )
    if token_ids is None and not no_tokenizer:
        print("note: the run names no tokenizer; --tokenizer adds one", file=sys.stderr)
    elif token_ids and token_ids["eos_token_id"] is None:
        print("note: the corpus has no known separator; --eos-token names one", file=sys.stderr)
    print(f"exported step {step} to {output}")
