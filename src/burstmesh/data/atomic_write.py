"""Replacement of a local file, such that no reader sees it partly written."""

import os
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from burstmesh.data.files import report_errors


@contextmanager
def write_atomically(path: Path) -> Iterator[IO[bytes]]:
    """Yield a stream whose content replaces `path` once it is complete and on disk."""
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
    with report_errors(str(path)):
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            with temporary_path.open("wb") as stream:
                yield stream
                stream.flush()
                os.fsync(stream.fileno())
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)


def replace_file(path: Path, content: bytes) -> None:
    with write_atomically(path) as stream:
        stream.write(content)
