"""The `join` command."""

import asyncio
import shlex
import sys
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.process import configure_logging, exit_on_signal
from burstmesh.config.corpus_root import resolve_corpus
from burstmesh.config.locations import check_local_path, check_url
from burstmesh.config.model_code import MODEL_CODE_DIRECTORY_NAME

app = typer.Typer()


@app.command("join")
@exit_on_signal(130)
def join_with_token(
    token: Annotated[
        str,
        typer.Argument(metavar="TOKEN", help="From `burstmesh invite`. - reads standard input."),
    ],
    directory: Annotated[Path, typer.Option("--dir", help="The new peer's directory.")],
    corpus: Annotated[
        str | None,
        typer.Option(metavar="DIR|URL|mesh", help="This lab's copy of the corpus; mesh for none."),
    ] = None,
    address: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="An open port of this lab. Default: dial out only."),
    ] = None,
    timeout_s: Annotated[int, typer.Option(min=0, help="How long to seek the inviter.")] = 60,
) -> None:
    """Make this lab's key, submit its certificate, and fetch the run. It can be repeated."""
    from burstmesh.directory.decisions import load_own_member
    from burstmesh.directory.members import describe_member
    from burstmesh.peer.joining.client import join_mesh

    check_local_path(directory, "--dir")
    if corpus:
        check_url(corpus := resolve_corpus(corpus, Path()))
    configure_logging()
    token = sys.stdin.read() if token == "-" else token
    offer = asyncio.run(join_mesh(token, directory, address, corpus or None, timeout_s))
    name, argument = load_own_member(directory).name, shlex.quote(str(directory))
    print("joined:", *(describe_member(member) for member in offer.members if member.name == name))
    if (code_directory := directory / MODEL_CODE_DIRECTORY_NAME).exists():
        print(f"{code_directory} has the inviter's custom model. The next commands execute it.")
    if not corpus:
        print(f"If this lab has its own copy of the corpus, set `corpus` in {directory}/peer.toml.")
    print(f"Next: `burstmesh doctor {argument}`, and `burstmesh peer {argument}`.")
    if offer.admission:
        print(offer.admission)
