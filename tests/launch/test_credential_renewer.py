"""`launcher.credential_file` and `publish_command`."""

import os
import shutil
import ssl
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.launch import credential_renewer
from burstmesh.launch.credential_renewer import CredentialRenewer
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.net.credential import Revocations, format_token, parse_token
from burstmesh.net.identity import (
    create_member_credential,
    get_certificate_expiry,
    get_credential_digest,
    issue_worker_token,
    load_member_credential,
    renew_worker_certificate,
)
from tests.support.meshes import wait_until
from tests.support.pilots import ExternalPool
from tests.support.runs import run_cli, write_run

MEMBER = create_member_credential("lab")
HOUR_S = 3600
LIFETIME_S = 96 * HOUR_S


def create_renewer(directory, command=None, token=None):
    token = token or issue_worker_token(MEMBER, "pilot", LIFETIME_S, is_renewable=True)
    (directory / "credential").write_text(token)
    command = command or ("tee", str(directory / "published"))
    config = LauncherConfig(credential_file="credential", publish_command=command)
    return CredentialRenewer(config.resolve_paths(directory), MEMBER)


def read_certificate(path):
    return parse_token(path.read_text()).certificate


def read_expiry(path):
    return get_certificate_expiry(read_certificate(path)).timestamp()


def write_script(path, source):
    path.write_text(f"#!/bin/sh\n{source}\n")
    path.chmod(0o755)


def test_published_credential_stays_valid_and_bounded_for_a_month(tmp_path):
    renewer, start_time, expiries = create_renewer(tmp_path), int(time.time()), set()
    for now in range(start_time, start_time + 720 * HOUR_S, 5 * HOUR_S):
        renewer.renew_if_due(now, Revocations())
        expiries.add(expiry := read_expiry(tmp_path / "published"))
        assert 86 * HOUR_S < expiry - now <= LIFETIME_S
    assert len(expiries) == 72


@pytest.mark.parametrize(
    ("issuer", "lifetime_s", "is_renewable", "expected"),
    [
        (create_member_credential("lab"), LIFETIME_S, True, "not a credential for the pool"),
        (MEMBER, LIFETIME_S, False, "--no-renew"),
        (MEMBER, -10, True, "expired"),
    ],
)
def test_ineligible_credential_is_not_renewed(tmp_path, issuer, lifetime_s, is_renewable, expected):
    token = issue_worker_token(issuer, "pilot", lifetime_s, is_renewable=is_renewable)
    with pytest.raises(InputError, match=expected):
        create_renewer(tmp_path, token=token).renew_if_due(time.time() + HOUR_S, Revocations())
    assert os.listdir(tmp_path) == ["credential"]


def test_revoked_credential_is_not_renewed(tmp_path):
    renewer = create_renewer(tmp_path)
    digest = get_credential_digest(read_certificate(tmp_path / "credential"))
    with pytest.raises(InputError, match="is revoked"):
        renewer.renew_if_due(time.time() + HOUR_S, Revocations(digests=frozenset([digest])))
    assert os.listdir(tmp_path) == ["credential"]


@pytest.mark.parametrize("revocations", [Revocations(generation=7), Revocations(fork_ids=("a",))])
def test_credential_of_another_generation_or_fork_is_not_renewed(tmp_path, revocations):
    with pytest.raises(InputError, match="is revoked"):
        create_renewer(tmp_path).renew_if_due(time.time() + HOUR_S, revocations)
    assert os.listdir(tmp_path) == ["credential"]
    token = issue_worker_token(MEMBER, "pilot", LIFETIME_S, 7, is_renewable=True, fork_id="a")
    create_renewer(tmp_path, token=token).renew_if_due(time.time() + HOUR_S, revocations)
    assert (tmp_path / "published").exists()


@pytest.mark.parametrize(
    ("command", "expected"),
    [(("sh", "-c", "cat >&2; exit 3"), "status 3: CREDENTIAL$"), (("./absent",), "cannot run")],
)
def test_failed_command_is_reported_without_the_token(tmp_path, command, expected):
    with pytest.raises(InputError, match=expected):
        create_renewer(tmp_path, command).renew_if_due(time.time(), Revocations())


def test_hung_command_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(credential_renewer, "PUBLISH_TIMEOUT_S", 0.1)
    with pytest.raises(InputError, match="timed out"):
        create_renewer(tmp_path, ("sleep", "1000")).renew_if_due(time.time(), Revocations())


def test_publish_command_requires_a_credential_file():
    with pytest.raises(ValueError, match="requires `credential_file`"):
        LauncherConfig(publish_command=("true",))


def test_new_job_starts_from_the_secret_that_the_peer_publishes(tmp_path, monkeypatch):
    secret_path = tmp_path / "secret"
    write_script(
        tmp_path / "kubectl",
        f"""cd {tmp_path}
        [ "$1" = create ] && exec cat
        [ -e available ] || {{ echo "the API server is unavailable" >&2; exit 1; }}
        cat >secret.new && mv secret.new secret""",
    )
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    launcher = LauncherConfig(
        kind="external",
        worker_memory="256MiB",
        credential_file="credential",
        publish_command=("./publish-credential",),
    )
    run = load_run_config(write_run(tmp_path, steps=100_000))
    mesh = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[0], launcher=launcher))
    peer = mesh.peers[0]
    shutil.copy(
        Path(__file__).parents[2] / "examples/kubernetes/publish-credential", peer.directory
    )
    pool = ExternalPool(peer, "auto")
    path, pool.credential_path = pool.credential_path, secret_path
    der = ssl.PEM_cert_to_DER_cert(read_certificate(path))
    member = load_member_credential(peer.directory)
    certificate = renew_worker_certificate(member, der, time.time() + HOUR_S)
    path.write_text(format_token(replace(parse_token(path.read_text()), certificate=certificate)))
    with mesh:
        mesh.wait_for_step(0)
        wait_until(lambda: "the API server is unavailable" in peer.read_output())
        (tmp_path / "available").touch()
        wait_until(secret_path.exists)
        assert read_expiry(secret_path) > read_expiry(path) + 90 * HOUR_S
        pilot = pool.start_pilot("worker")
        try:
            pool.wait_for_steps(3)
            revoked_token = secret_path.read_text()
            run_cli("credential", peer.directory, "--revoke", path)
            wait_until(lambda: pilot.read_events("exit"))
            run_cli("credential", peer.directory, "--output", path)
            wait_until(lambda: secret_path.read_text() != revoked_token)
            pool.wait_for_steps(3)
        finally:
            pilot.stop()
