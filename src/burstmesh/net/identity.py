"""Member keys, self-signed member certificates, and the worker credentials that they sign."""

import contextlib
import random
import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import NameOID

from burstmesh.config.file_reads import retry_read
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.net.credential import Credential, format_token, get_fork_label, hash_certificate

KEY_FILE_NAME = "key.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
WORKER_CREDENTIAL_LIFETIME_S = 24 * 3600.0

# Member certificates are valid at any time, so that a wrong clock cannot split a mesh.
_EARLIEST_TIME = datetime(1960, 1, 1, tzinfo=UTC)
_LATEST_TIME = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)


def create_member_credential(name: str) -> Credential:
    key = ec.generate_private_key(ec.SECP256R1())
    # OpenSSL looks up issuers by subject, so a replaced key must not reuse the old subject.
    unique_part = x509.NameAttribute(NameOID.SERIAL_NUMBER, f"{x509.random_serial_number():x}")
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name), unique_part])
    certificate = _sign_certificate(subject, key.public_key(), subject, key, _LATEST_TIME)
    return _build_member_credential(_format_key(key), certificate)


def create_guest_credential(secret: bytes) -> Credential:
    """Return the credential of an invitation's token. Equal secrets give equal certificates."""
    key = ed25519.Ed25519PrivateKey.from_private_bytes(secret)
    name = f"guest {key.public_key().public_bytes_raw()[:16].hex()}"
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    builder = x509.CertificateBuilder(
        subject, subject, key.public_key(), 1, _EARLIEST_TIME, _LATEST_TIME
    )
    builder = builder.add_extension(x509.BasicConstraints(False, None), critical=True)
    certificate = builder.sign(key, None).public_bytes(serialization.Encoding.PEM).decode()
    return _build_member_credential(_format_key(key), certificate)


def save_member_credential(credential: Credential, directory: Path) -> None:
    """Write the key, readable by its owner only, and the certificate. Never replaces a key."""
    key_path = directory / KEY_FILE_NAME
    if key_path.exists():
        raise InputError(f"{key_path} already exists, and a key is never overwritten")
    replace_file(directory / CERTIFICATE_FILE_NAME, credential.certificate.encode())
    replace_file(key_path, credential.key.encode(), mode=0o600)


def load_member_credential(directory: Path) -> Credential:
    certificate_path, key_path = directory / CERTIFICATE_FILE_NAME, directory / KEY_FILE_NAME
    certificate = load_certificate(certificate_path)
    try:
        key = serialization.load_pem_private_key(retry_read(key_path.read_bytes), None)
    except (OSError, ValueError, TypeError) as error:
        raise InputError(f"{key_path}: cannot load the private key: {error}") from None
    public_key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != public_key:
        raise InputError(f"{key_path} is not the key of {certificate_path}")
    return _build_member_credential(_format_key(key), certificate)


def load_certificate(path: Path) -> str:
    """Return the first certificate in `path` in canonical PEM form."""
    try:
        certificate = x509.load_pem_x509_certificate(retry_read(path.read_bytes))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except ValueError:
        raise InputError(f"{path}: expected a certificate in PEM form") from None
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def get_certificate_name(certificate: str) -> str:
    """Return the common name in `certificate`, or "" if it has none."""
    return _get_subject_attribute(certificate, NameOID.COMMON_NAME)


def get_subject_id(certificate: str) -> str:
    """Return a text that is equal for two certificates if OpenSSL finds their subjects equal."""
    attributes = (NameOID.COMMON_NAME, NameOID.SERIAL_NUMBER)
    return " ".join(_get_subject_attribute(certificate, oid).strip().lower() for oid in attributes)


def get_certificate_digest(certificate: str) -> str:
    """Return a short fingerprint, for operators to compare."""
    parsed = x509.load_pem_x509_certificate(certificate.encode())
    return hash_certificate(parsed.public_bytes(serialization.Encoding.DER))


def get_credential_digest(certificate: str) -> str:
    """Return the entry of `Revocations.digests` that revokes a worker's `certificate`."""
    serial_number = _get_subject_attribute(certificate, NameOID.SERIAL_NUMBER)
    return serial_number or get_certificate_digest(certificate)


def get_revocation_attributes(certificate: str) -> dict[str, str]:
    """Return the `subject` of a worker's `certificate` for `Revocations.includes_certificate`."""
    oids = {
        "generationQualifier": NameOID.GENERATION_QUALIFIER,
        "serialNumber": NameOID.SERIAL_NUMBER,
        "organizationalUnitName": NameOID.ORGANIZATIONAL_UNIT_NAME,
    }
    values = {name: _get_subject_attribute(certificate, oid) for name, oid in oids.items()}
    return {name: value for name, value in values.items() if value}


def get_certificate_expiry(certificate: str) -> datetime:
    return x509.load_pem_x509_certificate(certificate.encode()).not_valid_after_utc


def get_renewal_lifetime(certificate: str) -> timedelta:
    """Return the lifetime that a renewal gives a worker's `certificate`, or 0 if none may."""
    return timedelta(seconds=int(_get_subject_attribute(certificate, NameOID.DN_QUALIFIER) or 0))


def sign_bytes(member: Credential, content: bytes) -> bytes:
    key = serialization.load_pem_private_key(member.key.encode(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key.sign(content, ec.ECDSA(hashes.SHA256()))


def is_signature_valid(certificate: str, signature: bytes, content: bytes) -> bool:
    key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
    if isinstance(key, ec.EllipticCurvePublicKey):
        with contextlib.suppress(InvalidSignature):
            key.verify(signature, content, ec.ECDSA(hashes.SHA256()))
            return True
    return False


def issue_worker_token(
    member: Credential,
    name: str,
    lifetime_s: float | None = None,
    generation: int = 0,
    is_renewable: bool = False,
    fork_id: str = "",
) -> str:
    """Return a new key, certified for the pool of `member` only, as one secret string.

    The default lifetime is random, so that workers launched together do not expire together.
    """
    if lifetime_s is None:
        lifetime_s = random.uniform(1, 1.5) * WORKER_CREDENTIAL_LIFETIME_S
    key = ec.generate_private_key(ec.SECP256R1())
    attributes = {
        NameOID.COMMON_NAME: name,
        NameOID.ORGANIZATIONAL_UNIT_NAME: get_fork_label(fork_id),
        NameOID.GENERATION_QUALIFIER: str(generation),
        NameOID.SERIAL_NUMBER: secrets.token_hex(16),
        NameOID.DN_QUALIFIER: str(int(lifetime_s) if is_renewable else 0),
    }
    subject = x509.Name([x509.NameAttribute(*item) for item in attributes.items()])
    expiry = datetime.now(UTC) + timedelta(seconds=lifetime_s)
    credential = Credential(
        name=name,
        key=_format_key(key),
        certificate=_sign_worker_certificate(member, subject, key.public_key(), expiry),
        peer_name=member.name,
        peer_certificate=member.certificate,
    )
    return format_token(credential)


def renew_worker_certificate(member: Credential, der: bytes, expiry_time: float) -> str:
    """Certify the same key and subject again, so that a revocation covers every renewal."""
    previous, expiry = x509.load_der_x509_certificate(der), datetime.fromtimestamp(expiry_time, UTC)
    return _sign_worker_certificate(member, previous.subject, previous.public_key(), expiry)


def _sign_worker_certificate(
    member: Credential, subject: x509.Name, public_key: CertificatePublicKeyTypes, expiry: datetime
) -> str:
    issuer_key = serialization.load_pem_private_key(member.key.encode(), None)
    assert isinstance(issuer_key, ec.EllipticCurvePrivateKey)
    issuer = x509.load_pem_x509_certificate(member.certificate.encode()).subject
    return _sign_certificate(subject, public_key, issuer, issuer_key, expiry)


def _get_subject_attribute(certificate: str, oid: x509.ObjectIdentifier) -> str:
    subject = x509.load_pem_x509_certificate(certificate.encode()).subject
    return "".join(str(attribute.value) for attribute in subject.get_attributes_for_oid(oid))


def _build_member_credential(key: str, certificate: str) -> Credential:
    name = get_certificate_name(certificate)
    return Credential(
        name=name, key=key, certificate=certificate, peer_name=name, peer_certificate=certificate
    )


def _format_key(key: ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()


def _sign_certificate(
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    expiry: datetime,
) -> str:
    is_member = public_key == issuer_key.public_key()
    constraints = x509.BasicConstraints(ca=is_member, path_length=0 if is_member else None)
    builder = x509.CertificateBuilder(
        issuer, subject, public_key, x509.random_serial_number(), _EARLIEST_TIME, expiry
    )
    certificate = builder.add_extension(constraints, critical=True).sign(
        issuer_key, hashes.SHA256()
    )
    return certificate.public_bytes(serialization.Encoding.PEM).decode()
