"""The `generate` command."""

import math
import sys
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import RunDirectory
from burstmesh.cli.process import configure_logging, exit_on_signal
from burstmesh.config.locations import resolve_source
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("generate")
@exit_on_signal(130)
def print_generated_text(
    directory: RunDirectory,
    prompt: Annotated[str, typer.Option(help="The text to continue. Default: none.")] = "",
    step: Annotated[
        int | None, typer.Option(help="A kept step. Default: the latest committed one.")
    ] = None,
    max_tokens: Annotated[int, typer.Option(min=1, help="The most tokens to add.")] = 100,
    temperature: Annotated[float, typer.Option(min=0, help="0 takes the likeliest token.")] = 0.8,
    top_k: Annotated[int, typer.Option(min=0, help="Draw from this many tokens; 0 is all.")] = 50,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: a random one.")] = None,
    tokenizer: Annotated[str | None, typer.Option(help="As for `export`.")] = None,
) -> None:
    """Continue a prompt with a committed model. It needs no PyTorch."""
    from burstmesh.generation.text import Sampling, generate_text

    if not math.isfinite(temperature):
        raise InputError(f"--temperature {temperature} is not finite")
    if prompt != prompt.encode(errors="replace").decode():
        raise InputError("--prompt is not valid UTF-8")
    configure_logging()
    sampling = Sampling(max_tokens=max_tokens, temperature=temperature, top_k=top_k, seed=seed)
    source = tokenizer and resolve_source(tokenizer, Path.cwd())
    for text in generate_text(directory, step, prompt, sampling, source):
        printable = text.encode(sys.stdout.encoding, "replace").decode(sys.stdout.encoding)
        print(printable, end="", flush=True)
    print()
