"""A lab that is left out for its link is measured again. In simulated time."""

from burstmesh.testbed.simulator.network import SimulatedLink
from tests.support.lab_model import Lab, ModelMesh


def test_a_slower_pool_computes_again_after_its_uplink_has_recovered(monkeypatch):
    labs = [Lab(4, core_count=4, shard_s=shard_s, transfer_s=0.0) for shard_s in (2, 2, 2, 5)]
    mesh = ModelMesh(labs, 32)
    mesh.bytes_per_s *= 2
    mesh.run_steps(4)
    assert mesh.count_shards()[-1] > 0
    host, send = mesh.peers[-1].host, SimulatedLink.send

    def send_slowly(link, *arguments):
        bytes_per_s = link.host.bytes_per_s
        link.host.bytes_per_s /= 10 if link.host is host else 1
        send(link, *arguments)
        link.host.bytes_per_s = bytes_per_s

    with monkeypatch.context() as patch:
        patch.setattr(SimulatedLink, "send", send_slowly)
        mesh.run_steps(8)
    assert mesh.count_shards()[-1] == 0
    mesh.run_steps(24)
    assert mesh.count_shards()[-1] > 0
