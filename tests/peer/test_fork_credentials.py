"""A fork adds no workers to its parent, and leaves no copy of their shared key behind."""

import os
import signal
import subprocess
import sys

import pytest
import uvloop

from burstmesh import api
from burstmesh.config.peer import load_peer_config
from burstmesh.launch.pilot_link import PILOT_PROTOCOL
from burstmesh.local.mesh import LocalPeer
from burstmesh.net.credential import parse_token
from burstmesh.net.transport import Transport
from burstmesh.runtime import Identity
from tests.support.links import RecordingHandler, wait_until
from tests.support.meshes import run_peers
from tests.support.runs import create_run, run_cli

KILLED_FORK = """
import os, signal
signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The tests may run under nohup.
from burstmesh.directory import fork
fork.write_fork_data = lambda *_: os.kill(os.getpid(), int(os.environ["SIGNAL_NUMBER"]))
from burstmesh.cli.main import main
main()
"""


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    root = tmp_path_factory.mktemp("parent")
    api.run_local_mesh(create_run(root, steps=1), root / "mesh", peer_count=1, worker_count=1)
    return root / "mesh/peer-0"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_killed_fork_leaves_no_copy_of_the_key(parent, tmp_path, number):
    arguments = ["fork", parent, "--step", "1", "--dir", tmp_path / "fork"]
    environment = os.environ | {"SIGNAL_NUMBER": str(int(number))}
    result = subprocess.run([sys.executable, "-c", KILLED_FORK, *arguments], env=environment)
    assert result.returncode and not (tmp_path / "fork").exists()
    assert not list(tmp_path.rglob("key.pem"))
    run_cli(*arguments)
    assert [path.name for path in tmp_path.iterdir()] == ["fork"]


@pytest.mark.parametrize("issuer_index", [0, 1])
def test_credential_admits_to_the_pool_of_its_issuer_only(parent, tmp_path, issuer_index):
    api.fork_directory(parent, tmp_path / "fork", step=1)
    directories = [parent, tmp_path / "fork"]
    run_cli("credential", directories[issuer_index], "--output", tmp_path / "credential")
    credential = parse_token((tmp_path / "credential").read_text().strip())

    async def dial_peer(directory):
        handler, remote = RecordingHandler(), Identity("member", credential.peer_name)
        address = load_peer_config(directory).listen
        link = Transport(credential).connect(address, remote, PILOT_PROTOCOL, handler)
        await wait_until(lambda: handler.opened or handler.closed)
        return "accepted" if handler.opened else link.close_reason

    for index, directory in enumerate(directories):
        with run_peers([LocalPeer(directory, [], [])], until_step=1):
            refusal = "revoked" if index > issuer_index else "another fork"
            expected = "accepted" if index == issuer_index else refusal
            assert expected in uvloop.run(dial_peer(directory))
