"""Commands and guests' requests in the test's own process, which saves a start for each."""

import contextlib
import importlib
import io
import shutil
import ssl

import typer

from burstmesh.config.members import Member
from burstmesh.net.identity import create_guest_credential, create_member_credential
from burstmesh.net.invitation import parse_invitation_token
from burstmesh.peer.joining.admission import admit_guest
from burstmesh.peer.joining.messages import JoinRequest


def call_command(*arguments):
    """Return the standard output, or raise the command's InputError."""
    app = typer.Typer(callback=lambda: None)
    app.add_typer(importlib.import_module(f"burstmesh.cli.commands.{arguments[0]}").app)
    with contextlib.redirect_stdout(io.StringIO()) as output:
        typer.main.get_command(app).main(list(map(str, arguments)), standalone_mode=False)
    return output.getvalue()


def create_guest(name):
    return Member(name=name, certificate=create_member_credential(name).certificate)


def create_version_2_member(name):
    """OpenSSL loads its certificate, and `cryptography` raises an error that is no ValueError."""
    der = ssl.PEM_cert_to_DER_cert(create_member_credential(name).certificate)
    der = der.replace(bytes.fromhex("a003020102"), bytes.fromhex("a003020101"), 1)
    return Member(name=name, certificate=ssl.DER_cert_to_PEM_cert(der))


def create_request(guest, needs_run=True):
    return JoinRequest(guest, guest.certificate.encode(), needs_run)


def redeem_token(directory, token, guest, needs_run=True):
    """Return the inviter's Offer, or raise its InputError."""
    certificate = create_guest_credential(parse_invitation_token(token).secret).certificate
    return admit_guest(directory, certificate, create_request(guest, needs_run))[0]


def copy_directory(source, target):
    """Make or restore a backup."""
    shutil.rmtree(target, ignore_errors=True)
    return shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.sock"))
