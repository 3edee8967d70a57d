"""A peer writes its decisions by path, so it stops if its directory is moved."""

import pytest

from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers


@pytest.mark.parametrize("is_replaced", [False, True])
def test_peer_stops_if_its_directory_is_moved(tmp_path, is_replaced):
    (peer,) = create_mesh(tmp_path, [1]).peers
    with run_peers([peer], until_step=1):
        old_path = peer.directory
        peer.directory = old_path.rename(old_path.with_name("moved"))
        if is_replaced:
            old_path.mkdir(exist_ok=True)
        assert peer.process.wait(60) == 2
    assert f"{old_path} has been moved" in peer.read_output()
    with run_peers([peer], until_step=2):
        pass
