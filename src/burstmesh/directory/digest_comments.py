"""Comments that tell `init --founders` which amendments and tokens the other founders approve.

They enter no fingerprint, and earlier releases still load the files.
"""

import re
from pathlib import Path

from burstmesh.config.amendments import hash_amendments, remove_digests
from burstmesh.config.run import Amendments
from burstmesh.directory.unconfirmed_mark import read_regular_file


def format_initial_comment(amendments: Amendments) -> str:
    """Return the line of founders.toml with the hash of the list, without and with its tokens."""
    settings_digest = hash_amendments(remove_digests(amendments)).hex()
    digest = hash_amendments(amendments).hex()
    return f"# initial-amendments: {settings_digest} {digest}\n" if amendments else ""


def read_initial_comment(founders_path: Path) -> str:
    match = re.search(rb"# initial-amendments: \w+ \w+", read_regular_file(founders_path))
    return f"{match[0].decode()}\n" if match else ""
