"""The text on which `prepare --vocab-size` trains: a deterministic sample of all inputs."""

import random
from collections.abc import Iterator, Sequence
from itertools import islice

from burstmesh.data import prepare_batches
from burstmesh.data.files import File
from burstmesh.data.passages import Passage
from burstmesh.data.prepare_batches import Batch, PassageReader, group_passages
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.progress import show_progress
from burstmesh.data.text import get_file_format, is_splittable

SAMPLE_CHARACTERS = 2**28
SECTION_BYTES = 2**23
_SECTION_COUNT = 512


def sample_batches(
    files: Sequence[File],
    options: PrepareOptions,
    skips_malformed: bool,
    is_version_4: bool = False,
) -> list[Batch]:
    """Return at most SAMPLE_CHARACTERS, in order. Every passage has the same probability."""
    sections = list(_select_sections(files, options))
    generator, threshold, character_count = random.Random(0), 1.0, 0
    sample: list[tuple[float, Passage]] = []
    byte_count = sum(len(byte_range or range(file.size)) for file, byte_range, _ in sections)
    with show_progress("Sampling for the tokenizer", byte_count) as add_progress:
        reader = PassageReader(options, skips_malformed, add_progress)
        reader.set_version_4_checks(is_version_4)
        for file, byte_range, probability in sections:
            for passage in reader.read_file(file, byte_range, is_counted=False):
                if (key := generator.random() * probability) < threshold:
                    sample.append((key, passage._replace(window=None)))
                    character_count += len(passage.text)
                while character_count > SAMPLE_CHARACTERS:
                    threshold *= 0.9
                    sample = [item for item in sample if item[0] < threshold]
                    character_count = sum(len(item.text) for _, item in sample)
    return list(group_passages((item for _, item in sample), prepare_batches.BATCH_CHARACTERS))


def read_first_batches(
    files: Sequence[File], options: PrepareOptions, skips_malformed: bool
) -> list[Batch]:
    """Return the text on which earlier releases trained."""
    batches = PassageReader(options, skips_malformed).read_batches(files, is_counted=False)
    return list(islice(batches, SAMPLE_CHARACTERS // prepare_batches.BATCH_CHARACTERS))


def _select_sections(
    files: Sequence[File], options: PrepareOptions
) -> Iterator[tuple[File, range | None, float]]:
    """Yield the byte ranges to read, each with the probability of its selection.

    Every job of an array trains the tokenizer. So of large inputs, only the sections at evenly
    spaced bytes are read. A file is one section, unless it is uncompressed JSON Lines.
    """
    stride = sum(file.size for file in files) // _SECTION_COUNT
    if stride <= SECTION_BYTES:
        yield from ((file, None, 1.0) for file in files)
        return
    offset = stride // 2
    for file in filter(lambda file: file.size, files):
        is_json_lines = get_file_format(file, options.format) == "jsonl"
        has_ranges = is_json_lines and is_splittable(file, options.format)
        length = SECTION_BYTES if has_ranges else file.size
        for start in range(0, file.size, length):
            section = range(start, min(start + length, file.size))
            if offset % stride + len(section) >= stride:
                yield file, section if has_ranges else None, min(len(section) / stride, 1.0)
            offset += len(section)
