"""The `export` command."""

import os
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.arguments import RunDirectory
from burstmesh.config.locations import check_local_path
from burstmesh.data.files import report_errors
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("export")
def export_latest_model(
    directory: RunDirectory,
    output: Annotated[Path, typer.Option(help="The directory to write.")],
) -> None:
    """Write the latest committed model in Hugging Face's format, with its tokenizer."""
    from burstmesh.model.huggingface import export_model, export_tokenizer
    from burstmesh.storage.reader import load_latest_state

    check_local_path(output, "--output")
    if output.is_file():
        raise InputError(f"--output {output} is a file; expected a directory")
    run, layout, state = load_latest_state(directory)
    with report_errors(str(output)):
        output.mkdir(parents=True, exist_ok=True)
        # Files get their final names only when complete, so an interrupted export keeps the last.
        with tempfile.TemporaryDirectory(prefix=".export-", dir=output) as name:
            staging_directory = Path(name)
            export_model(run, layout, state.weights, staging_directory)
            if tokenizer := run.data.tokenizer or run.model.init_from:
                try:
                    export_tokenizer(tokenizer, staging_directory)
                except InputError as error:
                    print(f"warning: the export has no tokenizer: {error}", file=sys.stderr)
            for path in staging_directory.iterdir():
                # safetensors creates its file for the owner only.
                path.chmod(output.stat().st_mode & 0o666)
                os.replace(path, output / path.name)
    print(f"exported step {state.step} to {output}")
