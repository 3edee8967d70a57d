"""Real text that needs no download: the source of Python's standard library."""

import os
import sysconfig
from pathlib import Path

from burstmesh.data.files import File
from burstmesh.data.prepare import prepare_corpus
from burstmesh.data.prepare_state import PrepareOptions

_EXCLUDED_DIRECTORIES = {"site-packages", "dist-packages", "test", "tests", "encodings"}


def list_sample_files() -> list[File]:
    paths = []
    for directory, subdirectories, names in os.walk(sysconfig.get_path("stdlib")):
        subdirectories[:] = set(subdirectories) - _EXCLUDED_DIRECTORIES
        paths += [os.path.join(directory, name) for name in names if name.endswith(".py")]
    return [File(path, os.path.getsize(path)) for path in sorted(paths) if os.path.isfile(path)]


def write_sample_corpus(directory: Path, vocab_size: int) -> None:
    """Write train-*.npy, held-out-*.npy and tokenizer.json, unless `directory` has them."""
    options = PrepareOptions(vocab_size=vocab_size, allow_duplicates=True)
    prepare_corpus(list_sample_files(), directory, options)
