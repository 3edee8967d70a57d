"""Recognition of files that are neither plain text nor bare arrays of tokens."""

import re
import struct

SAMPLE_BYTES = 8192

# Each pattern fixes enough bytes that a bare array of tokens does not match it by chance.
_SIGNATURES = {
    "gzip data": rb"\x1f\x8b\x08[\x00-\x1f].{4}[\x00\x02\x04][\x00-\x13\xff]",
    "bzip2 data": rb"BZh[1-9]1AY&SY",
    "xz data": rb"\xfd7zXZ\x00",
    "Zstandard data": rb"\x28\xb5\x2f\xfd",
    "LZ4 data": rb"\x04\x22\x4d\x18[\x40-\x7f]",
    "a zip archive, such as .npz, .pt or .docx": rb"PK\x03\x04.\x00",
    "a 7z archive": rb"7z\xbc\xaf\x27\x1c",
    "a tar archive": rb".{257}ustar(?:\x00|  \x00)",
    "Parquet": rb"PAR1\x15",
    "Arrow": rb"ARROW1|\xff{4}.{2}\x00\x00\x10\x00\x00\x00",
    "HDF5": rb"\x89HDF\r\n",
    "SQLite": rb"SQLite format 3\x00",
    "safetensors": rb'.{3}\x00{5}\{"',
    "a pickle": rb"\x80[\x04\x05]\x95.{4}\x00{4}|\x80\x02(?:cnumpy|\x8a\x0al\xfc)",
    "a NumPy array": rb"\x93NUMPY",
    "a Megatron index": rb"MMIDIDX\x00",
    "a corpus manifest": rb"burstmesh manifest \d",
    "a PDF": rb"%PDF-\d",
    "PostScript": rb"%!PS-Adobe",
    "RTF": rb"\{\\rtf\d",
    "a web archive": rb"WARC/\d\.\d",
    "an image": rb"\x89PNG\r\n|GIF8[79]a|\xff\xd8\xff[\xe0\xe1]..(?:JFIF|Exif)",
    "a Git LFS pointer": rb"version https://git-lfs\.github\.com/spec/",
    "a git-annex pointer": rb"/annex/objects/",
    "HTML": rb"\s*(?i:<!doctype html|<html[\s>])",
    "an object store's error page": rb"<\?xml[^>]*>\s*<Error>",
    "JSON": rb'\s*(?:\[\s*)?\{\s*"[^"\x00-\x1f]+"\s*:',
}
_ANY_SIGNATURE = re.compile(b"|".join(b"(%s)" % item for item in _SIGNATURES.values()), re.DOTALL)
_SUFFIXES = {
    "a table": (".csv", ".tsv"),
    "a MosaicML shard": (".mds",),
    "TFRecord data": (".tfrecord", ".tfrecords"),
    "a pickle": (".pkl", ".pickle"),
}
# Capital letters, or any name before a small 32-bit version number.
_MAGIC_STRING = re.compile(rb"([A-Z][A-Z0-9_]{5,15})|([A-Za-z][\w.-]{3,15})\0{0,8}[\1-\x10]\0{3}")
_MAX_FIELD_OFFSET = 33
_HEADER_SIZES = (16, 24, 32, 64, 128, 256, 512, 1024, 4096)
_MIN_LENGTH = 256


def identify_foreign_format(name: str, sample: bytes) -> str | None:
    """Describe the file `name`, which starts with `sample`, if it has a well-known format."""
    sample = sample.removeprefix("\ufeff".encode())
    if match := _ANY_SIGNATURE.match(sample):
        return list(_SIGNATURES)[(match.lastindex or 0) - 1]
    return next((key for key, ends in _SUFFIXES.items() if name.lower().endswith(ends)), None)


def identify_header(sample: bytes, file_size: int, token_bytes: int) -> str | None:
    """Describe the header of a supposed array of tokens, whichever tool wrote it.

    A header has a magic string, or a field that agrees with `file_size`.
    """
    if match := _MAGIC_STRING.match(sample):
        return f"the magic string {match[match.lastindex or 0].decode()!r}"
    sample = sample.ljust(_MAX_FIELD_OFFSET + 8, b"\0")
    item_count, first_offset = struct.unpack_from("<2I", sample)
    # 32-bit tokens have such values by chance, but not a last offset that is the file's size.
    is_table_end = sample[first_offset - 4 : first_offset] == struct.pack("<I", file_size % 2**32)
    is_table_long = first_offset > SAMPLE_BYTES and token_bytes == 2
    if first_offset == 4 * (item_count + 2) and (is_table_end or is_table_long):
        return "a table of offsets, as in a LitData chunk"
    # The upper half of a 64-bit field is rare among tokens, so it may be anywhere in a header.
    fields: list[tuple[int, int, tuple[int, ...]]]
    fields = [(offset, 8, (offset + 8, *_HEADER_SIZES)) for offset in range(_MAX_FIELD_OFFSET)]
    if token_bytes == 2:
        fields += [(offset, 4, (offset + 4, 8, 12, 16)) for offset in (0, 4, 8, 12)]
    for offset, width, header_sizes in fields:
        value = int.from_bytes(sample[offset : offset + width], "little")
        for size in header_sizes:
            is_length = file_size - size in (value, value * token_bytes)
            if is_length and value >= _MIN_LENGTH and size >= offset + width:
                return f"a header of {size} bytes that states the length {value}"
    return None
