"""Renews `launcher.credential_file` while the peer runs, for jobs that start from a copy of it."""

import logging
import os
import ssl
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.environment import filter_environment
from burstmesh.launch.pilot_credential import PilotCredential
from burstmesh.launch.supervisor import OUTPUT_TAIL_BYTES
from burstmesh.net.credential import Credential, Revocations, format_token
from burstmesh.net.identity import (
    get_renewal_lifetime,
    get_revocation_attributes,
    renew_worker_certificate,
)
from burstmesh.net.transport import RENEWAL_THRESHOLD
from burstmesh.runtime import Runtime

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 2.0
MAX_BACKOFF_S = 300.0
PUBLISH_TIMEOUT_S = 120.0


class CredentialRenewer:
    """Saves a renewal as a pilot does, then passes the renewed token to `publish_command`."""

    def __init__(self, config: LauncherConfig, member: Credential) -> None:
        assert config.credential_file
        self._path = Path(config.credential_file)
        self._publish_command = config.publish_command
        self._member = member
        self._published_digest: str | None = None
        self._published_at = 0.0
        self._delay_s = POLL_INTERVAL_S

    def start(self, runtime: Runtime, get_revocations: Callable[[], Revocations]) -> None:
        def submit_renewal() -> None:
            job = partial(self.renew_if_due, time.time(), get_revocations())
            runtime.submit("credential", job, lambda _: schedule_renewal(), handle_error)

        def schedule_renewal(delay_s: float = POLL_INTERVAL_S) -> None:
            self._delay_s = delay_s
            runtime.call_later(delay_s, submit_renewal)

        def handle_error(error: Exception) -> None:
            logger.error("new jobs get no renewal of launcher.credential_file: %s", error)
            schedule_renewal(min(2 * self._delay_s, MAX_BACKOFF_S))

        submit_renewal()

    def renew_if_due(self, now: float, revocations: Revocations) -> None:
        """A renewal is due at start, for a replaced file, and after a tenth of the lifetime."""
        credential = PilotCredential(self._path, None)
        certificate, digest = credential.current.certificate, credential.digest
        lifetime_s = get_renewal_lifetime(certificate).total_seconds()
        is_recent = 0 <= now - self._published_at < (1 - RENEWAL_THRESHOLD) * lifetime_s
        if digest == self._published_digest and is_recent:
            return
        self._check_issuer(certificate)
        if not lifetime_s:
            raise InputError(f"{self._path} was issued with --no-renew")
        der = ssl.PEM_cert_to_DER_cert(certificate)
        if revocations.includes_certificate(der, get_revocation_attributes(certificate)):
            raise InputError(f"{self._path} is revoked")
        credential.add_renewal(renew_worker_certificate(self._member, der, now + lifetime_s))
        credential.synchronize_files()
        if self._publish_command:
            _publish_token(self._publish_command, format_token(credential.current))
        self._published_digest, self._published_at = digest, now
        logger.info("renewed %s for %g hours", self._path, lifetime_s / 3600)

    def _check_issuer(self, certificate: str) -> None:
        """Otherwise write access to the file would get any key certified."""
        issuer = x509.load_pem_x509_certificate(self._member.certificate.encode())
        try:
            x509.load_pem_x509_certificate(certificate.encode()).verify_directly_issued_by(issuer)
        except (ValueError, TypeError, InvalidSignature):
            raise InputError(
                f"{self._path} is not a credential for the pool of {self._member.name}"
            ) from None


def _publish_token(command: tuple[str, ...], token: str) -> None:
    try:
        result = subprocess.run(
            command,
            input=f"{token}\n",
            env=filter_environment(os.environ, is_command=True),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            errors="replace",
            timeout=PUBLISH_TIMEOUT_S,
        )
    except OSError as error:
        raise InputError(f"cannot run publish_command: {error}") from None
    except subprocess.TimeoutExpired:
        raise InputError(f"publish_command timed out after {PUBLISH_TIMEOUT_S:g} s") from None
    if result.returncode:
        errors = result.stderr.replace(token, "CREDENTIAL").strip()[-OUTPUT_TAIL_BYTES:]
        raise InputError(f"publish_command exited with status {result.returncode}: {errors}")
