"""Builds the corpus: 110 MB of English from six Debian packages, under their authors' licenses.

They hold GCIDE (the GNU Project's edition of Webster's 1913 dictionary), Princeton University's
WordNet, Denis Howe's FOLDOC, and the documentation of Linux, Python and Perl.

Usage: python -m benchmarks.learning.corpus OUTPUT_DIRECTORY VOCAB_SIZE
"""

import gzip
import json
import random
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

PACKAGES = ["dict-gcide", "dict-wn", "dict-foldoc", "linux-doc-6.1", "python3.11-doc", "perl-doc"]
PATTERNS = ["*.dict.dz", "*.rst.txt", "*.pod"]
DOCUMENT_CHARACTERS = 8192


def read_documents(root: Path) -> Iterator[str]:
    for path in sorted(path for pattern in PATTERNS for path in root.rglob(pattern)):
        if "translations" in path.parts:
            continue
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".dz" else path.read_bytes()
        text = re.sub(r"[ \t]+", " ", content.decode(errors="ignore"))
        for start in range(0, len(text), DOCUMENT_CHARACTERS):
            yield text[start : start + DOCUMENT_CHARACTERS]


def build_corpus(output_directory: Path, vocab_size: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        subprocess.run(["apt-get", "download", "-qq", *PACKAGES], cwd=directory, check=True)
        for package in directory.glob("*.deb"):
            subprocess.run(["dpkg", "-x", package, directory / "root"], check=True)
        lines = [json.dumps({"text": text}) for text in read_documents(directory / "root")]
        random.Random(0).shuffle(lines)
        (directory / "text.jsonl").write_text("\n".join(lines))
        command = [sys.executable, "-m", "burstmesh", "prepare", directory / "text.jsonl"]
        options = ["--vocab-size", str(vocab_size), "--output", output_directory, "--threads", "4"]
        subprocess.run([*command, *options], check=True)


if __name__ == "__main__":
    build_corpus(Path(sys.argv[1]), int(sys.argv[2]))
