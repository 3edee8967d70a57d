"""The result of one check."""

from typing import Literal, NamedTuple


class Finding(NamedTuple):
    level: Literal["ok", "warning", "error"]
    """With an error, the peer would not start or could not do its part."""
    subject: str
    text: str
