"""Comments that tell `init --founders` and `amend` which amendments and tokens a run begins with.

They enter no fingerprint, and earlier releases still load the files.
"""

import re
from collections.abc import Collection
from pathlib import Path

from blake3 import blake3

from burstmesh.config.amendments import (
    AddedStream,
    hash_amendments,
    list_added_streams,
    remove_digests,
)
from burstmesh.config.run import Amendments
from burstmesh.directory.unconfirmed_mark import read_regular_file, remove_comments
from burstmesh.errors import InputError


def format_initial_comment(amendments: Amendments) -> str:
    """Return the line of founders.toml with the hash of the list, without and with its tokens."""
    settings_digest = hash_amendments(remove_digests(amendments)).hex()
    digest = hash_amendments(amendments).hex()
    return f"# initial-amendments: {settings_digest} {digest}\n" if amendments else ""


def read_initial_comment(founders_path: Path) -> str:
    match = re.search(rb"# initial-amendments: \w+ \w+", read_regular_file(founders_path))
    return f"{match[0].decode()}\n" if match else ""


def format_source_comments(amendments: Amendments, inherited_names: Collection[str]) -> str:
    """Return lines for a fork's run.toml. A `digest` key would override edited `files`.

    The lines of `inherited_names` end with a hash of `files`, for `check_inherited_tokens`.
    """
    return "".join(
        f"# source-digest: {stream.name} {stream.digest}"
        + (f" {_hash_patterns(stream)}\n" if stream.name in inherited_names else "\n")
        for stream in list_added_streams(amendments)
        if stream.digest
    )


def _hash_patterns(stream: AddedStream) -> str:
    return blake3("\0".join(stream.files).encode(errors="backslashreplace")).hexdigest(8)


def read_source_digests(run_path: Path) -> list[tuple[str, str]]:
    """Return pairs of name and digest. An earlier release could give two streams one name."""
    text = read_regular_file(run_path).decode(errors="replace")
    return re.findall(r"# source-digest: (\S+) (\w+)", text)


def check_source_digests(amendments: Amendments, expected: Collection[tuple[str, str]]) -> None:
    names = {name for name, _ in expected}
    for stream in list_added_streams(amendments):
        if stream.name in names and (stream.name, stream.digest) not in expected:
            raise InputError(
                f"the files of {stream.name!r} ({', '.join(stream.files)}) hold other tokens than "
                "the fork's; complete this lab's copy, or if the labs have agreed on other files, "
                f"delete the line `# source-digest: {stream.name}` from the run config"
            )


def check_inherited_tokens(run_path: Path, approved: Amendments, known: Amendments) -> None:
    """Refuse other tokens for a commented stream with unedited `files`, unless `known` has them.

    A fork's log lacks the streams that its parent committed after the fork's step.
    """
    text = read_regular_file(run_path).decode(errors="replace")
    comments = re.findall(r"# source-digest: (\S+) (\w+) (\w+)", text)
    unedited = {(s.name, _hash_patterns(s)) for s in list_added_streams(approved)}
    expected = [(name, digest) for name, digest, key in comments if (name, key) in unedited]
    names = {name for name, _ in expected}
    expected += [(s.name, s.digest or "") for s in list_added_streams(known) if s.name in names]
    check_source_digests(approved, expected)


def remove_replaced_digests(run_path: Path, approved: Amendments) -> None:
    """Remove the comments of the streams to which `approved` gives other tokens, or none."""
    kept = map(re.escape, format_source_comments(approved, ()).encode().splitlines())
    exclusions = b"".join(b"(?!%b)" % line for line in kept)
    remove_comments(run_path, exclusions + rb"# source-digest:.*\n?", "# source-digest")
