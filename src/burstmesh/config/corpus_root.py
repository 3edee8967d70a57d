"""The `corpus` key of peer.toml, which replaces the directory that holds all of a run's files."""

import glob
import re
from itertools import takewhile
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.amendments import map_added_streams, map_held_out_files
from burstmesh.config.locations import is_url, resolve_path
from burstmesh.config.run import RunConfig

MESH_CORPUS = "mesh"
"""The value for a lab without a copy, whose peer gets each step's tokens from members."""
MESH_ROOT = f"{MESH_CORPUS}://"
"""Replaces the root in such a lab's patterns, and matches no file."""


def has_own_corpus(run: RunConfig) -> bool:
    """`run` has a lab's own locations."""
    return not any(pattern.startswith(MESH_ROOT) for pattern in _list_patterns(run))


def resolve_corpus(corpus: str, directory: Path) -> str:
    """Make the value of the key absolute, if it is a path."""
    return corpus if is_url(corpus) or corpus == MESH_CORPUS else resolve_path(corpus, directory)


def _list_patterns(run: RunConfig) -> list[str]:
    patterns = run.data.list_patterns()
    if evaluation := run.evaluation:
        patterns += evaluation.files or ()
        patterns += [pattern for source in evaluation.sources or () for pattern in source.files]
    return patterns


def find_corpus_root(run: RunConfig) -> str:
    """Return the deepest directory above the run's first files, as a pattern that ends with "/".

    URLs count only if the run has no local files, since every lab can read them where they are.
    """
    patterns = _list_patterns(run)
    directories = [
        list(takewhile(lambda name: glob.escape(_unescape(name)) == name, item.split("/")[:-1]))
        for item in [pattern for pattern in patterns if not is_url(pattern)] or patterns
    ]
    levels = takewhile(lambda names: len(set(names)) == 1, zip(*directories, strict=False))
    return "".join(f"{names[0]}/" for names in levels)


class CorpusMove:
    def __init__(self, run: RunConfig, corpus: str, peer_directory: Path) -> None:
        self._run, self._old_root = run, find_corpus_root(run)
        root = corpus if is_url(corpus) else glob.escape(resolve_path(corpus, peer_directory))
        self._new_root = MESH_ROOT if corpus == MESH_CORPUS else root.rstrip("/") + "/"

    def relocate_run(self) -> RunConfig:
        run, move = self._run, self._relocate_patterns
        data, evaluation, old_directory = run.data, run.evaluation, _unescape(self._old_root)
        sources = tuple(replace(s, files=s.files and move(s.files)) for s in data.sources or ())
        data = replace(data, files=data.files and move(data.files), sources=sources or None)
        tokenizer = f"{data.tokenizer}/"
        if data.tokenizer and tokenizer.startswith(old_directory) and not is_url(self._new_root):
            path = Path(_unescape(self._new_root), tokenizer.removeprefix(old_directory))
            data = replace(data, tokenizer=str(path))
        if evaluation:
            evaluation = replace(evaluation, files=evaluation.files and move(evaluation.files))
            evaluation = map_held_out_files(evaluation, lambda source: move(source.files))
        amendments = map_added_streams(
            run.amendments, lambda s: s._replace(files=self.relocate_added_files(s.files))
        )
        return replace(run, data=data, evaluation=evaluation, amendments=amendments)

    def relocate_added_files(self, patterns: tuple[str, ...]) -> tuple[str, ...]:
        """This lab may have written the amendment, with its own locations."""
        is_local = all(pattern.startswith(self._new_root) for pattern in patterns)
        is_nested = self._new_root.startswith(self._old_root)
        return patterns if is_local and is_nested else self._relocate_patterns(patterns)

    def _relocate_patterns(self, patterns: tuple[str, ...]) -> tuple[str, ...]:
        old, new = self._old_root, self._new_root
        return tuple(new + p.removeprefix(old) if p.startswith(old) else p for p in patterns)


def _unescape(pattern: str) -> str:
    return re.sub(r"\[([*?[])\]", r"\1", pattern)
