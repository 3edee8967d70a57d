"""The `manifest` command."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import RunSource
from burstmesh.config.amendments import get_first_context_length, list_added_streams
from burstmesh.config.corpus_root import has_own_corpus
from burstmesh.config.locations import check_local_path
from burstmesh.data.added_manifests import MANIFEST_PATTERN
from burstmesh.data.corpus import find_dropped_splits, open_corpus
from burstmesh.data.mixture import get_data_position
from burstmesh.data.stream import TokenStream
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("manifest")
def write_manifest(
    source: RunSource,
    output: Annotated[
        Path | None, typer.Option(help="The manifest file. Default: data.manifest.")
    ] = None,
) -> None:
    """Check and hash the whole corpus. If its manifest exists, compare every block with that."""
    from burstmesh.directory.amendments import load_amended_run, read_committed_amendments

    run = load_amended_run(source)
    if not has_own_corpus(run):
        raise InputError(f'{source} has corpus = "mesh", so it has no files to compare')
    if not (location := output or run.data.manifest):
        raise InputError(f"give --output, or set data.manifest in {source}")
    check_local_path(location, "--output")
    path = Path(location)
    was_present = path.exists()
    run = replace(run, data=replace(run.data, manifest=None))
    step, committed = read_committed_amendments(source) if source.is_dir() else (0, ())
    is_new_run = not was_present and not source.is_dir()
    corpus = open_corpus(run, path, is_new_run, lambda: (step, committed))
    for split in set(corpus.unopened_splits) - find_dropped_splits(run, step):
        TokenStream(run, corpus.manifest, split)  # It raises the reason.
    earlier_paths = set(path.parent.glob(MANIFEST_PATTERN)) | ({path} if was_present else set())
    run = replace(run, amendments=corpus.pin_amendments(run.amendments, committed, step))
    added = corpus.open_added_streams(run, step)
    streams = [*corpus.streams, *added.values()]
    paths = dict.fromkeys(corpus.streams, path)
    lengths = dict.fromkeys(corpus.streams, run.model.context_length)
    for added_stream, stream in added.items():
        lengths[stream] = get_first_context_length(run, added_stream)
        paths[stream] = corpus.added_streams.manifests.get_path(added_stream.digest or "")
    has_names = bool(run.data.sources or any(not stream.is_held_out for stream in added))
    for stream in streams:
        if paths[stream] in earlier_paths:
            stream.verify_files()
        name = f"source {stream.split.name}" if has_names else "training"
        if stream.split.is_held_out:
            name = f"held-out {stream.split.name}".strip()
        sequence_count = stream.count_sequences(lengths[stream])
        print(f"{name}: {stream.token_count:,} tokens, {sequence_count:,} sequences")
    for split in corpus.unopened_splits:
        print(f"{split.key}: dropped, and gone or changed")
    for added_stream in list_added_streams(run.amendments):
        if added_stream not in added:
            kind = "held-out" if added_stream.is_held_out else "source"
            print(f"{kind} {added_stream.name}: dropped, and its files are gone or have changed")
    position = get_data_position(run, run.last_step + 1)
    last_length = run.get_settings(run.last_step).model.context_length
    drawn_counts = [*position.earlier_counts, (last_length, position.count_sequences())]
    for stream in streams:
        if not stream.split.is_held_out:
            subject = f"epochs of {stream.split.name}" if has_names else "epochs"
            epoch_count = sum(
                counts[stream.split.name] / stream.count_sequences(length)
                for length, counts in drawn_counts
                if counts[stream.split.name]
            )
            print(f"{subject} in {run.last_step:,} steps: {epoch_count:.3g}")
    print(f"digest: {corpus.digest.hex()}")
    written_paths = sorted(set(paths.values()) - earlier_paths)
    if was_present:
        print(f"{path}: {'its' if written_paths else 'all'} files match")
    for written_path in written_paths:
        print(f"{written_path}: written")
