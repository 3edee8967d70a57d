"""The TLS 1.3 record protocol (RFC 8446, sections 5 and 7) after the handshake, free of I/O.

The `ssl` module makes up to two system calls for each record and uses the system's AES-GCM, which
together cost more than the kernel's TCP does. journal/transport.md has the measurements.
"""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from burstmesh.errors import ProtocolError

MAX_CONTENT_BYTES = 1 << 14
HEADER_BYTES = 5
TAG_BYTES = 16
OVERHEAD_BYTES = HEADER_BYTES + 1 + TAG_BYTES
"""A record holds a header, the content, one byte of content type, and the authentication tag."""
KEY_UPDATE_RECORDS = 1 << 23
"""RFC 8446, section 5.5, allows 2**24.5 records under one AES-GCM key."""

_ALERT, _HANDSHAKE, _APPLICATION_DATA = 21, 22, 23
_HEADER_PREFIX = bytes([_APPLICATION_DATA, 3, 3])
_KEY_UPDATE = bytes([24, 0, 0, 1, 0])
"""The handshake message KeyUpdate with the value update_not_requested."""
_CIPHER_SUITES: dict[str, tuple[type[AESGCM | ChaCha20Poly1305], int, hashes.HashAlgorithm]] = {
    "TLS_AES_128_GCM_SHA256": (AESGCM, 16, hashes.SHA256()),
    "TLS_AES_256_GCM_SHA384": (AESGCM, 32, hashes.SHA384()),
    "TLS_CHACHA20_POLY1305_SHA256": (ChaCha20Poly1305, 32, hashes.SHA256()),
}


class AlertError(ConnectionError):
    """The remote ended the connection with a TLS alert."""


def get_record_bytes(data: memoryview) -> int:
    """Return the size of the record at the start of `data`, or 0 if it is incomplete."""
    if len(data) < HEADER_BYTES:
        return 0
    record_bytes = HEADER_BYTES + (data[3] << 8 | data[4])
    if not OVERHEAD_BYTES <= record_bytes <= OVERHEAD_BYTES + MAX_CONTENT_BYTES:
        raise ProtocolError(f"a TLS record has an invalid size of {record_bytes} bytes")
    return record_bytes if record_bytes <= len(data) else 0


class RecordCipher:
    """Protects one direction of a connection, starting from its application traffic secret."""

    __slots__ = ("_aead", "_iv", "_secret", "_sequence", "_suite")

    def __init__(self, suite_name: str, secret: bytes) -> None:
        if suite_name not in _CIPHER_SUITES:
            raise ProtocolError(f"the cipher suite {suite_name} is not supported")
        self._suite = _CIPHER_SUITES[suite_name]
        self._set_secret(secret)

    def encrypt(self, content: memoryview, output: memoryview, scratch: memoryview) -> int:
        """Write `content` to `output` as records, and return their size.

        `scratch` has at least MAX_CONTENT_BYTES + 1 bytes.
        """
        offset = 0
        if self._sequence >= KEY_UPDATE_RECORDS:
            offset = self._encrypt_record(memoryview(_KEY_UPDATE + bytes([_HANDSHAKE])), output, 0)
            self._update_key()
        for start in range(0, len(content), MAX_CONTENT_BYTES):
            part = content[start : start + MAX_CONTENT_BYTES]
            size = len(part)
            scratch[:size], scratch[size] = part, _APPLICATION_DATA
            offset = self._encrypt_record(scratch[: size + 1], output, offset)
        return offset

    def decrypt(self, record: memoryview, output: memoryview) -> int:
        """Write the application data in `record` to `output`, and return its size.

        `output` has at least len(record) - OVERHEAD_BYTES + 1 bytes, which are all overwritten.
        """
        size = len(record) - OVERHEAD_BYTES
        nonce = (self._iv ^ self._sequence).to_bytes(12)
        header, ciphertext = record[:HEADER_BYTES], record[HEADER_BYTES:]
        try:
            self._aead.decrypt_into(nonce, ciphertext, header, output[: size + 1])
        except InvalidTag:
            raise ProtocolError("a TLS record fails authentication") from None
        self._sequence += 1
        while size and not output[size]:  # Padding follows the content type.
            size -= 1
        if (content_type := output[size]) == _APPLICATION_DATA:
            return size
        if content_type == _ALERT and size == 2:
            raise AlertError(f"TLS alert {output[1]}")
        if content_type != _HANDSHAKE or output[:size] != _KEY_UPDATE:
            raise ProtocolError(f"a TLS record has unexpected content of type {content_type}")
        self._update_key()
        return 0

    def _encrypt_record(self, plaintext: memoryview, output: memoryview, offset: int) -> int:
        size, start = len(plaintext) + TAG_BYTES, offset + HEADER_BYTES
        output[offset:start] = header = _HEADER_PREFIX + size.to_bytes(2)
        nonce = (self._iv ^ self._sequence).to_bytes(12)
        self._sequence += 1
        self._aead.encrypt_into(nonce, plaintext, header, output[start : start + size])
        return start + size

    def _update_key(self) -> None:
        self._set_secret(self._expand_label(b"traffic upd", len(self._secret)))

    def _set_secret(self, secret: bytes) -> None:
        aead_type, key_bytes, _ = self._suite
        self._secret, self._sequence = secret, 0
        self._aead = aead_type(self._expand_label(b"key", key_bytes))
        self._iv = int.from_bytes(self._expand_label(b"iv", 12))

    def _expand_label(self, label: bytes, byte_count: int) -> bytes:
        label = b"tls13 " + label
        info = byte_count.to_bytes(2) + bytes([len(label)]) + label + b"\0"
        return HKDFExpand(self._suite[2], byte_count, info).derive(self._secret)
