import stat

import pytest

from burstmesh.config.members import load_members, parse_address
from burstmesh.config.peer import load_peer_config, load_peer_run_config
from burstmesh.errors import InputError
from burstmesh.net.identity import load_member_credential
from tests.support.runs import run_cli, write_run


def test_labs_keep_their_keys_and_a_lab_joins(tmp_path):
    run_path, mesh = write_run(tmp_path), tmp_path / "mesh"
    run_cli("keygen", "a", "--dir", mesh)
    run_cli("keygen", "b", "--dir", tmp_path / "lab")
    key = (mesh / "a/key.pem").read_text()
    peers = ["--peer", "a=127.0.0.1:7001", "--peer", "b=b.example:7002", "--peer", "c"]
    certificate_path = tmp_path / "lab/b/certificate.pem"
    run_cli("init", run_path, "--dir", mesh, *peers, "--certificate", certificate_path)

    members = load_members(mesh / "b/members.toml")
    assert [member.address for member in members] == ["127.0.0.1:7001", "b.example:7002", None]
    directories = [mesh / "a", tmp_path / "lab/b", mesh / "c"]
    certificates = [load_member_credential(directory).certificate for directory in directories]
    assert [member.certificate for member in members] == certificates
    assert (mesh / "a/key.pem").read_text() == key
    assert not (mesh / "b/key.pem").exists()
    assert stat.S_IMODE((mesh / "c/key.pem").stat().st_mode) == 0o600
    configs = [load_peer_config(mesh / name) for name in "abc"]
    assert [config.listen for config in configs] == ["127.0.0.1:7001", "0.0.0.0:7002", None]
    assert load_peer_run_config(mesh / "c", configs[2]).data.manifest.endswith("c/manifest.bin")

    founders_path = mesh / "a/founders.toml"
    run_cli("init", run_path, "--dir", mesh, "--peer", "d=[::1]:7004", "--founders", founders_path)
    assert load_members(mesh / "d/founders.toml") == members
    assert [member.name for member in load_members(mesh / "d/members.toml")] == list("abcd")

    for arguments in (["keygen", "a"], ["init", run_path, *peers]):
        assert "already exists" in run_cli(*arguments, "--dir", mesh, expected_status=2).stderr
    assert (mesh / "a/key.pem").read_text() == key


@pytest.mark.parametrize(
    ("peers", "message"),
    [
        (["a=host"], "invalid address 'host'"),
        (["../a=host:1"], "invalid member name"),
        (["a=host:1", "a=host:2"], "the same name"),
        (["a=host:1", "b=host:1"], "the same address"),
        (["a", "b"], "cannot reach each other"),
    ],
)
def test_bad_member_is_refused_before_writing(tmp_path, peers, message):
    arguments = [f"--peer={peer}" for peer in peers]
    mesh = tmp_path / "mesh"
    result = run_cli("init", write_run(tmp_path), "--dir", mesh, *arguments, expected_status=2)
    assert message in result.stderr
    assert not mesh.exists()


@pytest.mark.parametrize("address", [":1", "a:65536", "a..b:1", "::1:1", "a:", "x" * 64 + ":1"])
def test_invalid_address_is_refused(address):
    with pytest.raises(InputError, match="invalid address"):
        parse_address(address)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("--peer=a=a.example:1 --peer=b", "The failure of any member stalls the run."),
        ("--peer=a=a.example:1 --peer=b --peer=c", "The failure of a stalls the run."),
        ("--peer=a=a.example:1 --peer=b=b.example:1 --peer=c", "failure of any 1 of its hosts"),
        (
            "--peer=a=a.example:1 --peer=b --peer=c --peer=d --peer=e --relay=r=r.example:1",
            "relays runs: a, r.\nThe run tolerates the failure of any 1 of its hosts.\n"
            "While a relay runs, 2 of the members may fail.",
        ),
    ],
)
def test_tolerated_failures_are_printed(tmp_path, arguments, expected_text):
    result = run_cli("init", write_run(tmp_path), "--dir", tmp_path / "mesh", *arguments.split())
    assert expected_text in result.stdout


@pytest.mark.parametrize(
    ("relays", "message"),
    [
        (["host:1"], "expected NAME=HOST:PORT"),
        (["../r=host:1"], "invalid member name"),
        (["a=host:1"], "the same name"),
        (["r=host:1", "s=host:1"], "the same address"),
        (["r=host:0"], "port 0"),
    ],
)
def test_bad_relay_is_refused_before_writing(tmp_path, relays, message):
    arguments = ["--peer=a", "--peer=b", *(f"--relay={relay}" for relay in relays)]
    mesh = tmp_path / "mesh"
    result = run_cli("init", write_run(tmp_path), "--dir", mesh, *arguments, expected_status=2)
    assert message in result.stderr
    assert not mesh.exists()


def test_mesh_without_any_address_needs_its_relay(tmp_path):
    command = ["init", write_run(tmp_path), "--dir", mesh := tmp_path / "mesh"]
    output = run_cli(*command, "--peer=a", "--peer=b", "--relay=r=r.example:7000").stdout
    assert f"burstmesh relay {mesh / 'r'} --listen 0.0.0.0:7000" in output
    assert {path.name for path in (mesh / "r").iterdir()} == {"founders.toml", "members.toml"}
    result = run_cli(
        *command, "--peer=c", "--founders", mesh / "a/founders.toml", expected_status=2
    )
    assert "--relay" in result.stderr
    result = run_cli("relay", mesh / "a", "--listen=127.0.0.1:0", expected_status=2)
    assert "is a peer's directory" in result.stderr
