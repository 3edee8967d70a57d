"""A pilot's credential: that of its file or variable, with the latest renewal.

A renewal is a certificate, which is no secret. It is saved beside the credential's file for later
jobs. That file is never written, so a pilot cannot undo its replacement by an operator.
"""

from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from msgspec.structs import replace

from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.net.credential import Credential, parse_token
from burstmesh.net.identity import get_certificate_expiry, get_credential_digest, load_certificate


class PilotCredential:
    def __init__(self, path: Path | None, token: str | None) -> None:
        self._path = path
        self._token = token
        self._source_name = path or "BURSTMESH_CREDENTIAL"
        self.current = self._read_credential()
        self.check_expiry()

    @property
    def digest(self) -> str:
        """Changes if the file is replaced, and not with a renewal."""
        return get_credential_digest(self.current.certificate)

    def check_expiry(self) -> None:
        self._check_expiry(self.current)

    def add_renewal(self, certificate: str) -> None:
        self.current = _apply_renewal(self.current, certificate)

    def synchronize_files(self) -> None:
        """Adopt a replaced credential or another pilot's renewal, or else save this one's."""
        stored = self._read_credential()
        latest = _apply_renewal(stored, self.current.certificate)
        self._check_expiry(latest)
        self.current = latest
        if self._path and latest != stored:
            try:
                replace_file(_get_renewal_path(self._path), latest.certificate.encode())
            except InputError as error:
                raise InputError(f"cannot save the renewal for later jobs: {error}") from None

    def _check_expiry(self, credential: Credential) -> None:
        if (expiry := get_certificate_expiry(credential.certificate)) < datetime.now(UTC):
            raise InputError(
                f"{self._source_name}: the credential expired at {expiry:%Y-%m-%d %H:%M:%S} UTC"
            )

    def _read_credential(self) -> Credential:
        if not (self._path or self._token):
            raise InputError("no credential: give --credential-file or set BURSTMESH_CREDENTIAL")
        try:
            token = self._path.read_text("utf-8-sig") if self._path else self._token or ""
            credential = parse_token(token.strip())
            get_certificate_expiry(credential.certificate)
        except (OSError, ValueError, InputError) as error:
            cause = error.strerror if isinstance(error, OSError) else error
            raise InputError(f"{self._source_name}: {cause}") from None
        if self._path:
            with suppress(InputError):  # An absent or damaged renewal is saved again.
                return _apply_renewal(credential, load_certificate(_get_renewal_path(self._path)))
        return credential


def _get_renewal_path(credential_path: Path) -> Path:
    return credential_path.with_name(f"{credential_path.name}.renewal")


def _apply_renewal(credential: Credential, certificate: str) -> Credential:
    """Return `credential` unchanged unless `certificate` extends it."""
    own = credential.certificate
    is_same = get_credential_digest(certificate) == get_credential_digest(own)
    if is_same and get_certificate_expiry(certificate) > get_certificate_expiry(own):
        return replace(credential, certificate=certificate)
    return credential
