"""Which failures of a manifest's download rule out its server."""

from types import SimpleNamespace

from burstmesh.data.added_manifests import AddedManifests
from burstmesh.mesh.messages import FetchReply, FetchReport, Heartbeat
from burstmesh.mesh.replication.manifest_download import ManifestDownloader
from burstmesh.testbed.simulator.runtime import Process, World

DIGEST = "ab" * 32


def test_only_an_invalid_manifest_rules_out_its_server(tmp_path):
    world, directory = World(0), tmp_path / "peer"
    heartbeat = Heartbeat(fetch=FetchReport(manifest_digests=(DIGEST,)))
    neighbors = SimpleNamespace(reachable={"a": heartbeat})
    downloader = ManifestDownloader(
        Process(world, "peer", 0.001), neighbors, AddedManifests(directory), list
    )

    def receive_piece():
        downloader._start_download([DIGEST], ())
        downloader.handle_reply("a", FetchReply(downloader._download.key, True), b"no manifest")
        assert world.run_until(lambda: downloader._download is None, 10)

    receive_piece()  # The write fails, since the directory is missing.
    assert downloader.list_servers(DIGEST) == ["a"]
    directory.mkdir()
    receive_piece()
    assert downloader.list_servers(DIGEST) == []
