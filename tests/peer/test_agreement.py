"""Labs agree on amendments, members and upgrades through their peers alone."""

import re
import shutil
import sys

import numpy as np
import pytest

from burstmesh.config.amendments import AddedStream
from burstmesh.config.loader import load_run_config
from burstmesh.data import added_manifests
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.data.added_streams import AddedStreams
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError, UnavailableError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from burstmesh.version import get_version
from tests.support.meshes import run_peers, wait_until, write_reference
from tests.support.runs import append_text, create_run, list_checksums, run_cli, write_run
from tests.support.sources import write_sources

PEER_WITHOUT_SCANS = """
import os
from burstmesh.data.added_streams import AddedStreams
AddedStreams.scan_stream = lambda *_: os._exit(99)
from burstmesh.cli.main import main
main()
"""

NEW_INSTALLATION = f"""#!{sys.executable}
import burstmesh.version
burstmesh.version.get_version = lambda: "99.0"
import burstmesh.peer.mesh_protocol
burstmesh.peer.mesh_protocol.MESH_PROTOCOL_VERSION += 1
from burstmesh.cli.main import main
main()
"""


def list_pending(peer):
    return run_cli("amend", peer.directory, "--pending").stdout


def test_labs_approve_by_digest_and_only_one_hashes_the_new_source(tmp_path):
    write_sources(tmp_path)
    model = {"layers": 1, "width": 8, "vocab_size": 15_000}
    run_path = write_run(tmp_path, steps=6, model=model, data={"files": "a.npy", "dtype": None})
    settings = MeshSettings(worker_counts=[0, 1, 0])
    peers = LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings).peers
    first, second, third = peers
    for peer in peers:
        peer.command = [sys.executable, "-c", PEER_WITHOUT_SCANS, "peer"]
    source = f'{{name = "b", files = "{tmp_path}/b.npy", weight = 1}}'
    amendment = f"[[amendments]]\nfrom_step = 3\ndata.sources = [{source}]\n"
    for path in (run_path, first.directory / "run.toml"):
        append_text(path, amendment)
    (list_digest,) = re.findall(r"digest (\w+)", run_cli("amend", first.directory).stdout)
    output = run_cli("members", "remove", third.directory, first.name).stdout
    (members_digest,) = re.findall(r"digest (\w+)", output)
    with run_peers(peers, until_step=1):
        wait_until(lambda: list(second.directory.glob("manifest-*.bin")))
        wait_until(lambda: members_digest in list_pending(second))

    pending = list_pending(second)
    assert f"{list_digest}  approved by 1 of 3, needs 2: {first.name}\nAdds:" in pending
    assert f"{members_digest}  approved by 1 of 3, needs 2: {third.name}\n" in pending
    assert f"Members: remove {first.name}" in pending
    error = run_cli("amend", second.directory, "--approve", "0123", expected_status=2).stderr
    assert ", ".join(sorted([list_digest, members_digest])) in error
    run_cli("amend", second.directory, "--approve", list_digest)
    assert f"2 of 3, needs 2: {first.name}, {second.name}" in list_pending(second)
    # An approval counts only while its lab is reachable, so step 2 must need both.
    with run_peers([first, second], until_step=2):
        pass
    with run_peers(peers, until_step=4):
        wait_until(lambda: list(third.directory.glob("manifest-*.bin")))

    # The only lab with workers now has as little as a new member, and the proposer leaves.
    run_cli("amend", second.directory, "--approve", members_digest)
    shutil.rmtree(second.directory / "data")
    next(second.directory.glob("manifest-*.bin")).unlink()
    with run_peers(peers, until_step=4):
        wait_until(lambda: list(second.directory.glob("manifest-*.bin")))
    with run_peers([second, third], until_step=6):
        assert read_membership(third.directory)[0] == 5
    assert second.read_output().count("fetched manifest") == 2
    assert list_checksums(second.directory) == list_checksums(write_reference(run_path))
    assert list_pending(second) == "Pending as of step 6: 0\n"


def test_fetched_manifest_is_verified_and_yields_to_another_encoding(tmp_path, monkeypatch):
    monkeypatch.setattr(added_manifests, "PIECE_BYTES", 32)
    write_sources(tmp_path)
    run = create_run(tmp_path, model={"vocab_size": 15_000})
    server, client = (AddedStreams(run, tmp_path / name) for name in ("server", "client"))
    stream = server.scan_stream(AddedStream("b", (str(tmp_path / "b.npy"),), None, False))
    other = server.scan_stream(AddedStream("c", (str(tmp_path / "c.npy"),), None, False))
    (tmp_path / "client").mkdir()

    def download_manifest(source_digest):
        pieces = (server.manifests.read_piece(source_digest, index) for index in range(100))
        manifests = AddedManifests(tmp_path / "client")
        assert any(manifests.write_piece(stream.digest, *pair) for pair in enumerate(pieces))

    client.list_servers = lambda digest: ["server"]
    with pytest.raises(InputError, match="is not the manifest"):
        download_manifest(other.digest)
    with pytest.raises(UnavailableError, match="fetching the manifest"):
        client.open_stream(stream)
    download_manifest(stream.digest)
    tokens = np.load(tmp_path / "b.npy")
    tokens.tofile(tmp_path / "b.bin")
    client.get_locations = lambda: {"b": (str(tmp_path / "b.bin"),)}
    np.testing.assert_array_equal(client.open_stream(stream).read_tokens(0, 9), tokens[:9])


def test_labs_upgrade_together_once_a_majority_has_agreed(tmp_path):
    program = tmp_path / "new burstmesh"
    program.write_text(NEW_INSTALLATION)
    program.chmod(0o755)
    run_path = write_run(tmp_path, steps=100_000, model={"layers": 1})
    settings = MeshSettings(worker_counts=[1, 1, 0])
    peers = LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings).peers
    first = peers[0]

    def approve_upgrade(peer, path=program, **options):
        return run_cli("upgrade", peer.directory, "--step", 3, "--program", path, **options)

    def list_versions():
        status = first.get_status()
        return [member.version for member in status.members] if status else []

    assert "cannot run" in approve_upgrade(first, tmp_path / "absent", expected_status=2).stderr
    approve_upgrade(first)
    with run_peers(peers, until_step=4):
        announcement = "Upgrades to version 99.0 after step 3"
        wait_until(lambda: all(announcement in list_pending(peer) for peer in peers))
        wait_until(lambda: list_versions() == [get_version()] * 3)
    for peer in peers[1:]:
        approve_upgrade(peer)
    with run_peers([], until_step=100_000, other_peers=peers):
        wait_until(lambda: list_versions() == ["99.0"] * 3)
        step = fetch_status(first.directory).step + 2
        wait_until(lambda: first.has_step(step))
        assert fetch_status(first.directory).pid == first.process.pid
    checksums = list_checksums(first.directory)
    assert checksums == list_checksums(write_reference(run_path, "--until-step", len(checksums)))

    # The old command now names the new installation, until the lab withdraws its upgrade.
    assert f"use {program}" in run_cli("peer", first.directory, expected_status=2).stderr
    assert "already upgraded" in run_cli("upgrade", first.directory, "--withdraw").stdout
    with run_peers([], until_step=100_000, other_peers=[first]):
        wait_until(lambda: list_versions()[:1] == [get_version()])
