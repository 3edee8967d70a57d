"""TensorBoard's event file format: `Event` protocol buffers in TFRecord framing.

Encoding the few fields for scalars here avoids a dependency on protobuf, gRPC and TensorBoard.
"""

import struct
from collections.abc import Mapping


def encode_file_header(unix_time: float) -> bytes:
    return _encode_event(unix_time, _encode_field(3, b"brain.Event:2"))


def encode_scalars(unix_time: float, step: int, scalars: Mapping[str, float]) -> bytes:
    # Summary.value is field 1; it has the tag in field 1 and a 32-bit float in field 2.
    summary = b"".join(
        _encode_field(1, _encode_field(1, tag.encode()) + struct.pack("<Bf", 2 << 3 | 5, value))
        for tag, value in scalars.items()
        if abs(value) < 3e38
    )
    step_field = bytes([2 << 3]) + _encode_varint(step)
    return _encode_event(unix_time, step_field + _encode_field(5, summary))


def _encode_event(unix_time: float, fields: bytes) -> bytes:
    event = struct.pack("<Bd", 1 << 3 | 1, unix_time) + fields
    length = struct.pack("<Q", len(event))
    return length + _compute_masked_crc(length) + event + _compute_masked_crc(event)


def _encode_field(field_number: int, content: bytes) -> bytes:
    return bytes([field_number << 3 | 2]) + _encode_varint(len(content)) + content


def _encode_varint(value: int) -> bytes:
    if value < 128:
        return bytes([value])
    return bytes([value & 127 | 128]) + _encode_varint(value >> 7)


def _compute_crc_table_entry(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)  # CRC-32C, reflected
    return crc


_CRC_TABLE = [_compute_crc_table_entry(byte) for byte in range(256)]


def _compute_masked_crc(content: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in content:
        crc = crc >> 8 ^ _CRC_TABLE[(crc ^ byte) & 255]
    crc ^= 0xFFFFFFFF
    return struct.pack("<I", ((crc >> 15 | crc << 17) + 0xA282EAD8) & 0xFFFFFFFF)
