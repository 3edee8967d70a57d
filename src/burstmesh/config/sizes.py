"""Byte sizes as users write and read them."""

import re

from burstmesh.errors import InputError

_SIZE_PATTERN = re.compile(r"(\d+(?:\.\d+)?) *(?:([kmgt])(i?))?b?", re.IGNORECASE)


def parse_size(text: str) -> int:
    """Return the bytes in `text`. Units with "i" are powers of 1024, the others of 1000."""
    match = _SIZE_PATTERN.fullmatch(text.strip())
    if not match:
        raise InputError(f"invalid size {text!r}: expected a value such as 2GiB, 768MiB or 2GB")
    number, prefix, binary_marker = match.groups()
    exponent = "kmgt".index(prefix.lower()) + 1 if prefix else 0
    unit_bytes: int = (1024 if binary_marker else 1000) ** exponent
    return round(float(number) * unit_bytes)


def format_size(byte_count: float) -> str:
    """Return `byte_count` in the largest binary unit that it fills, for display."""
    for exponent, unit in ((4, "TiB"), (3, "GiB"), (2, "MiB"), (1, "KiB")):
        if byte_count >= 1024**exponent:
            return f"{byte_count / 1024**exponent:.1f} {unit}"
    return f"{byte_count:.0f} B"
