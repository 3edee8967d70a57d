"""The `credential` command."""

import sys
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_id
from burstmesh.errors import InputError

if TYPE_CHECKING:
    from burstmesh.net.credential import Credential

app = typer.Typer()


@app.command("credential")
def manage_credentials(
    peer_directory: PeerDirectory,
    output: Annotated[
        Path | None, typer.Option(help="Issue one: the file to write or replace. Keep it secret.")
    ] = None,
    lifetime_hours: Annotated[
        float, typer.Option(min=0, max=24 * 366, help="Until it expires, unless it is renewed.")
    ] = 4 * 24,
    renew: Annotated[
        bool, typer.Option(help="Let the peer restart that lifetime while a pilot is connected.")
    ] = True,
    revoke: Annotated[Path | None, typer.Option(help="Revoke the credential in this file.")] = None,
    revoke_all: Annotated[
        bool, typer.Option("--revoke-all", help="Revoke every worker credential issued so far.")
    ] = False,
) -> None:
    """Issue or revoke credentials with which `burstmesh worker` can join this peer's pool only."""
    from burstmesh.cli.decisions import log_decision
    from burstmesh.config.peer import LISTEN_ADVICE, is_peer_directory, load_peer_config
    from burstmesh.durable_files import replace_file
    from burstmesh.mesh.decisions.commands import RevokeAll
    from burstmesh.net.identity import issue_worker_token, load_member_credential

    if not (output or revoke or revoke_all):
        raise InputError("give --output, --revoke or --revoke-all")
    member = load_member_credential(peer_directory)
    if output and output.exists():
        _read_credential("--output", output)  # No other kind of file is replaced.
    if revoke:
        credential = _read_credential("--revoke", revoke)
        if not credential or credential.peer_certificate != member.certificate:
            raise InputError(f"--revoke {revoke} is not a credential for the pool of {member.name}")
        _revoke_credential(peer_directory, credential)
        print(f"{revoke}: revoked in the pool of {member.name}")
        with suppress(InputError):  # The revocation is recorded either way.
            _warn_of_other_issuer(peer_directory, revoke, credential)
    if revoke_all:
        log_decision(peer_directory, RevokeAll.draw_generation())
        print(f"all worker credentials that {member.name} has issued so far are revoked")
    if output:
        generation = _load_generation(peer_directory)
        fork_id = load_fork_id(peer_directory / FOUNDERS_FILE_NAME)
        lifetime_s = lifetime_hours * 3600
        token = issue_worker_token(member, "pilot", lifetime_s, generation, renew, fork_id)
        replace_file(output, f"{token}\n".encode(), mode=0o600)
        suffix = ", and renewed while it is in use" if renew else ""
        print(f"{output}: valid in the pool of {member.name} for {lifetime_hours:g} hours{suffix}")
        if is_peer_directory(peer_directory) and not load_peer_config(peer_directory).listen:
            print(f"warning: {LISTEN_ADVICE}", file=sys.stderr)


def _revoke_credential(peer_directory: Path, credential: "Credential") -> None:
    from burstmesh.cli.decisions import log_decision
    from burstmesh.mesh.decisions.commands import Revocation, Revoke
    from burstmesh.net import identity

    certificate = credential.certificate
    expiry = identity.get_certificate_expiry(certificate)
    if lifetime := identity.get_renewal_lifetime(certificate):
        # The peer renews the credential until it has this request.
        expiry = datetime.now(UTC) + lifetime + timedelta(days=1)
    generation = int(identity.get_revocation_attributes(certificate).get("generationQualifier", 0))
    digest = identity.get_credential_digest(certificate)
    revocations = {digest: Revocation(generation, expiry.timestamp())}
    log_decision(peer_directory, Revoke(revocations=revocations))


def _load_generation(peer_directory: Path) -> int:
    from burstmesh.directory.decisions import read_decisions

    return read_decisions(peer_directory).lab.generation


def _warn_of_other_issuer(peer_directory: Path, path: Path, credential: "Credential") -> None:
    from burstmesh.net.credential import get_fork_label
    from burstmesh.net.identity import get_revocation_attributes

    subject = get_revocation_attributes(credential.certificate)
    label = get_fork_label(load_fork_id(peer_directory / FOUNDERS_FILE_NAME))
    is_current = int(subject.get("generationQualifier", 0)) == _load_generation(peer_directory)
    if not is_current or subject.get("organizationalUnitName", label) != label:
        print(
            f"warning: {path} is not a current credential of {peer_directory}. If a fork or "
            "another directory with the same key issued it, revoke it there too",
            file=sys.stderr,
        )


def _read_credential(option: str, path: Path) -> "Credential | None":
    """Return None for an empty file."""
    from burstmesh.net.credential import parse_token

    try:
        token = path.read_text("utf-8-sig", errors="replace").strip()
        return parse_token(token) if token else None
    except OSError as error:
        raise InputError(f"{option} {path}: {error.strerror}") from None
    except InputError:
        raise InputError(f"{option} {path} exists and is not a credential") from None
