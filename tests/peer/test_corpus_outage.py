from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from tests.support.http_server import serve_directory
from tests.support.meshes import wait_until
from tests.support.runs import create_run, write_run


def test_peer_outlasts_an_outage_of_a_remote_corpus(tmp_path):
    write_run(tmp_path)
    with serve_directory(tmp_path / "corpus") as server:
        run = create_run(tmp_path, steps=1_000_000, data={"files": [f"{server.url}/train-0.bin"]})
        with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
            directory = mesh.peers[0].directory
            mesh.wait_for_step(2)
            server.failure_count = 1_000_000
            wait_until(lambda: "train-0.bin" in fetch_status(directory).waiting_for)
            stalled_step = fetch_status(directory).step
            server.failure_count = 0
            mesh.wait_for_step(stalled_step + 5)
            assert "taking no shards until the corpus can be read" in mesh.peers[0].read_output()


def test_status_names_a_corpus_read_without_a_reply(tmp_path):
    write_run(tmp_path)
    with serve_directory(tmp_path / "corpus") as server:
        run = create_run(tmp_path, steps=1_000_000, data={"files": [f"{server.url}/train-0.bin"]})
        with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
            mesh.wait_for_step(2)
            server.delay_s = 2.0
            directory = mesh.peers[0].directory
            wait_until(lambda: "the corpus: a read" in fetch_status(directory).waiting_for)


def test_peer_outlasts_the_absence_of_a_local_corpus(tmp_path):
    run = create_run(tmp_path, steps=1_000_000)
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        directory = mesh.peers[0].directory
        mesh.wait_for_step(2)
        (tmp_path / "corpus").rename(tmp_path / "unmounted")
        wait_until(lambda: "No such file" in fetch_status(directory).waiting_for)
        status = fetch_status(directory)
        (tmp_path / "unmounted").rename(tmp_path / "corpus")
        mesh.wait_for_step(status.step + 5)
        assert fetch_status(directory).pid == status.pid
