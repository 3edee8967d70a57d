"""What a process proves its identity with. Workers import this, so it avoids `x509`."""

import base64
import hashlib
import os
import ssl
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Literal, TypeAlias

import msgspec

from burstmesh.errors import InputError

MAX_REVOKED_COUNT = 10_000
"""The digests of this many revoked credentials fit in one frame."""
_ECDSA_WITH_SHA256 = bytes.fromhex("300a06082a8648ce3d040302")
_P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


class Credential(msgspec.Struct, frozen=True, kw_only=True):
    """A private key and certificate in PEM form, and the member whose pool they belong to."""

    version: Literal[1] = 1
    name: str
    key: str
    certificate: str
    peer_name: str
    peer_certificate: str

    @property
    def is_member(self) -> bool:
        return self.certificate == self.peer_certificate

    def __repr__(self) -> str:
        return f"Credential(name={self.name!r}, peer_name={self.peer_name!r})"


class Revocations(msgspec.Struct, frozen=True, tag=True):
    """The worker credentials that a peer has revoked."""

    generation: int = 0
    """That of new credentials. Unless it is 0, all those of any other generation are revoked."""
    digests: frozenset[str] = frozenset()
    """A credential is revoked if this has one of its `list_credential_digests`."""
    fork_ids: tuple[str, ...] | None = None
    """Those of the peer's run and its ancestors, once known. Other forks have the same key."""

    def includes_certificate(self, der: bytes, subject: Mapping[str, str]) -> bool:
        """`subject` has the attributes of a worker's certificate, by OpenSSL's long names."""
        generation = int(subject.get("generationQualifier", 0))
        digests = list_credential_digests(der, subject.get("serialNumber"))
        return (
            self.generation not in (0, generation)
            or not self.digests.isdisjoint(digests)
            or self.is_of_other_fork(subject)
        )

    def is_of_other_fork(self, subject: Mapping[str, str]) -> bool:
        """The certificate of an earlier release names no fork."""
        label, fork_ids = subject.get("organizationalUnitName"), self.fork_ids
        return fork_ids is not None and label not in (None, *map(get_fork_label, fork_ids))


class Renewal(msgspec.Struct, frozen=True, tag=True):
    """A certificate for the receiver's key and subject, with a later expiry."""

    certificate: str


CredentialUpdate: TypeAlias = Revocations | Renewal


def get_fork_label(fork_id: str) -> str:
    """Return the subject attribute of a worker's certificate, which cannot be empty."""
    return f"fork {fork_id}" if fork_id else "original"


def hash_certificate(der: bytes) -> str:
    """Return the first 128 bits of the SHA-256 fingerprint."""
    return hashlib.sha256(der).digest()[:16].hex()


def list_credential_digests(der: bytes, subject_serial_number: str | None) -> list[str]:
    """Return the digests that identify a worker's credential, whatever its holder does to it.

    A certificate without a serial number in its subject is identified by its fingerprint. It has
    two, because an ECDSA signature (r, s) is also valid as (r, n - s), which needs no key.
    """
    if subject_serial_number:
        return [subject_serial_number]
    signed_part, algorithm, bit_string = der[4:].rpartition(_ECDSA_WITH_SHA256)
    integers = bit_string[5:]
    r_size = 2 + integers[1]
    s = -int.from_bytes(integers[r_size + 2 :]) % _P256_ORDER
    s_size = s.bit_length() // 8 + 1
    integers = integers[:r_size] + bytes([0x02, s_size]) + s.to_bytes(s_size)
    bit_string = bytes([0x03, len(integers) + 3, 0, 0x30, len(integers)]) + integers
    content = signed_part + algorithm + bit_string
    return [hash_certificate(der), hash_certificate(der[:2] + len(content).to_bytes(2) + content)]


def format_token(credential: Credential) -> str:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(credential)).decode()


def parse_token(token: str) -> Credential:
    try:
        return msgspec.msgpack.decode(base64.urlsafe_b64decode(token), type=Credential)
    except (ValueError, msgspec.DecodeError) as error:
        raise InputError(f"the worker credential is not a valid token: {error}") from None


def create_tls_context(
    credential: Credential, trusted_certificates: Iterable[str], *, server_side: bool
) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a chain ending in one of `trusted_certificates`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # Identity is the certificate, not the address.
    context.verify_mode = ssl.CERT_REQUIRED
    if server_side:
        context.num_tickets = 0  # A resumed session would skip certificate verification.
    context.load_verify_locations(cadata="\n".join(trusted_certificates))
    load_credential(context, credential)
    return context


def load_credential(context: ssl.SSLContext, credential: Credential) -> None:
    with _open_pipe(credential.certificate) as certificate, _open_pipe(credential.key) as key:
        context.load_cert_chain(certificate, key)


@contextmanager
def _open_pipe(text: str) -> Iterator[str]:
    """Yield a path from which `text` can be read once. The ssl module loads keys only from paths.

    A pipe keeps the key off the disk, and unlike a memory file is not subject to RLIMIT_FSIZE.
    """
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    try:
        with open(writer, "w") as stream:
            stream.write(text)
        yield f"/proc/self/fd/{reader}"
    finally:
        os.close(reader)
