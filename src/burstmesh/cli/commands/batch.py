"""The `batch` command."""

import tempfile
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from burstmesh.cli.arguments import RunSource
from burstmesh.data.corpus import open_corpus
from burstmesh.data.shard_rows import decode_row
from burstmesh.durable_files import write_atomically
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("batch")
def write_batch(
    run_path: RunSource,
    step: Annotated[int, typer.Option(help="The step, counted from 1.")],
    output: Annotated[
        Path, typer.Option(help="A .npy file, or a .npz file that also gets the masks.")
    ],
    held_out: Annotated[
        bool, typer.Option("--held-out", help="Write the step's held-out sequences instead.")
    ] = False,
) -> None:
    """Write one step's tokens as an array of shape (sequences, context_length + 1)."""
    from burstmesh.directory.amendments import load_amended_run
    from burstmesh.directory.token_socket import PeerTokens

    run = load_amended_run(run_path)
    if not 1 <= step <= run.last_step:
        raise InputError(f"--step {step} is outside the steps 1 to {run.last_step} of {run_path}")
    batch_size = run.get_settings(step).batch.sequences
    shards = range(batch_size, run.get_shard_count(step)) if held_out else range(batch_size)
    if not shards:
        raise InputError(f"--held-out: step {step} of {run_path} has no evaluation")
    with tempfile.TemporaryDirectory() as directory:
        manifest_path = (run_path if run_path.is_dir() else Path(directory)) / "manifest.bin"
        corpus = open_corpus(run, manifest_path)
        reader = corpus if corpus.has_files else PeerTokens(run_path)
        encoded_rows = reader.read_shards(step, shards, run.amendments)
    rows = [decode_row(row, run.get_settings(step).model.context_length) for row in encoded_rows]
    tokens = np.array([row.ids for row in rows])
    with write_atomically(output) as stream:
        if output.suffix.lower() == ".npz":
            loss_mask = np.array([row.loss_mask for row in rows])
            document_ids = np.array([row.document_ids for row in rows])
            np.savez(stream, tokens=tokens, loss_mask=loss_mask, document_ids=document_ids)
        else:
            np.save(stream, tokens)
