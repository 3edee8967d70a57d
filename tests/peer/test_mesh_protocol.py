"""The handshake between members holds any run config."""

from burstmesh.model.engines import create_engine
from burstmesh.peer.mesh_protocol import build_mesh_protocol
from burstmesh.storage.identity import RunIdentity
from tests.net.nodes import CREDENTIALS, MEMBERS, Node, run_on_loop
from tests.support.runs import create_run


@run_on_loop
async def test_long_settings_are_compared_by_their_digests(tmp_path):
    def create_node(name, last_character):
        identity = RunIdentity({"data.sources": "x" * 100_000 + last_character}, run, "")
        protocol = build_mesh_protocol(identity, MEMBERS, create_engine(run).layout)
        return Node(CREDENTIALS[name], protocol)

    run = create_run(tmp_path)
    assert (await create_node("a", "1").connect(create_node("b", "1"))).is_open
    link = await create_node("a", "1").connect(create_node("b", "2"))
    assert "data.sources differs" in link.close_reason
