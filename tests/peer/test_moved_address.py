"""The address that launched workers dial follows a committed change."""

import os
import shlex
import signal

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import load_members
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.meshes import wait_until
from tests.support.runs import CLI_COMMAND, create_run, run_cli


def test_workers_are_launched_with_the_committed_address(tmp_path):
    launches_path = tmp_path / "launches"
    worker = shlex.join(map(str, [*CLI_COMMAND, "worker", "--worker-id={worker_id}"]))
    script = f"echo $$ {{peer}} >> {launches_path}; exec {worker} --peer {{peer}}"
    launcher = LauncherConfig(kind="command", command=("sh", "-c", script))
    run = create_run(tmp_path, steps=1_000_000, model={"layers": 1})
    with LocalMesh(
        run, tmp_path / "mesh", MeshSettings(worker_counts=[1], launcher=launcher)
    ) as mesh:
        mesh.wait_for_step(1)
        members_path = mesh.peers[0].directory / "members.toml"
        (member,) = load_members(members_path)
        address = member.address.replace("127.0.0.1", "localhost")
        run_cli("members", "replace", members_path.parent, member.name, "--address", address)
        wait_until(lambda: address in members_path.read_text())

        launches = launches_path.read_text().splitlines()
        os.kill(int(launches[-1].split()[0]), signal.SIGTERM)
        wait_until(lambda: len(launches_path.read_text().splitlines()) > len(launches))
        assert launches_path.read_text().split()[-1] == address
