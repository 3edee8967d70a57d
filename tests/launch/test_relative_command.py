"""The program of `launcher.command` is a path like any other in peer.toml."""

import shlex

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.runs import CLI_COMMAND, create_run


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        ("ssh", "ssh"),
        ("/bin/sh", "/bin/sh"),
        ("~/run", "/home/ada/run"),
        ("a/{cpus}", "{peer}/a/1"),
    ],
)
def test_only_a_path_is_resolved(tmp_path, monkeypatch, program, expected):
    monkeypatch.setenv("HOME", "/home/ada")
    config = LauncherConfig(kind="command", command=(program, "./argument"))
    resolved, argument = config.resolve_paths(tmp_path / "{peer}").format_command("id", "host:1")
    assert (resolved.removeprefix(f"{tmp_path}/"), argument) == (expected, "./argument")


def test_peer_finds_its_launch_script_from_any_working_directory(tmp_path):
    script_path = tmp_path / "launch.sh"
    script_path.write_text(f"#!/bin/sh\nexec {shlex.join(map(str, CLI_COMMAND))} worker\n")
    script_path.chmod(0o755)
    launcher = LauncherConfig(kind="command", command=("../../launch.sh",))
    settings = MeshSettings(worker_counts=[1], launcher=launcher)
    with LocalMesh(create_run(tmp_path, steps=1), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
    assert len(mesh.read_steps()[0]) == 1
