"""Amendments of reference runs and of meshes of real processes."""

import signal
import time

import numpy as np
import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.data.corpus import open_corpus
from burstmesh.data.sampler import derive_source_seed, get_sequence_index
from burstmesh.directory.amendments import list_unapproved_steps, read_committed_amendments
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.reference.trainer import run_reference
from burstmesh.storage import store
from burstmesh.storage.log_entries import is_abbreviated
from burstmesh.storage.reader import StoredRun, read_steps
from burstmesh.testbed.local_workers import inject_worker_faults, read_worker_events
from burstmesh.testbed.worker_events import count_faults
from burstmesh.testbed.worker_faults import STANDARD_FAULTS
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import append_text, create_run, list_checksums, run_cli, write_run
from tests.support.sources import SEQUENCE_COUNT, identify_rows, write_sources

AMENDMENTS_OF_EVERY_KIND = """
[[amendments]]
from_step = 4
steps = 1_000_000
batch.sequences = 5
optimizer = {learning_rate = 2e-3, schedule = "constant"}

[[amendments]]
from_step = 5
data.sources = [{name = "default", weight = 2}, {name = "b", files = "ROOT/b.npy", weight = 1}]

[[amendments]]
from_step = 7
evaluation = {files = "ROOT/c.npy", interval_steps = 2, sequences = 3}

[[amendments]]
from_step = 8
skip_batches = 3
batch.sequences = 9
"""


def kill_peer(peer):
    peer.send_signal(signal.SIGKILL)
    assert peer.wait_for_exit() == -signal.SIGKILL


def wait_for_leader(peers):
    leaders = []

    def find_leader():
        leaders.extend(p for p in peers if (status := p.get_status()) and status.role == "leader")
        return leaders

    wait_until(find_leader)
    return leaders[0]


def test_five_peers_commit_every_kind_of_amendment_under_faults(tmp_path):
    write_sources(tmp_path)
    model = {"layers": 1, "width": 8, "vocab_size": 15_000}
    run_path = write_run(tmp_path, steps=3, model=model, data={"files": "a.npy", "dtype": None})
    run, text = load_run_config(run_path), AMENDMENTS_OF_EVERY_KIND.replace("ROOT", str(tmp_path))
    append_text(run_path, text)
    configure_launcher = inject_worker_faults(STANDARD_FAULTS, 1)
    settings = MeshSettings(worker_counts=[2] * 5, configure_launcher=configure_launcher)

    def approve_amendments(*peers, expected_output="3 of the 5 members"):
        for peer in peers:
            (peer.directory / "run.toml").write_text(base_text + text)
            assert expected_output in run_cli("amend", peer.directory).stdout

    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        peers, base_text = mesh.peers, (mesh.peers[0].directory / "run.toml").read_text()
        mesh.wait_for_step(3)
        kill_peer(peers[4])
        approve_amendments(*peers[:2])
        time.sleep(1)
        assert {peer.get_status().last_step for peer in peers[:4]} == {3}
        approve_amendments(peers[2], expected_output="so it is committed")
        mesh.wait_for_step(4)
        leader = wait_for_leader(peers)
        kill_peer(leader)
        mesh.wait_for_step(max(map(len, mesh.read_steps())) + 8)

        # Without a majority the run stands still, so a from_step close to it cannot lapse.
        stopped, *running = [peer for peer in peers if peer.process]
        kill_peer(stopped)
        from_step = max(map(len, mesh.read_steps())) + 4
        cooldown = (
            f"[[amendments]]\nfrom_step = {from_step}\nsteps = {from_step + 3}\n"
            'optimizer = {schedule = "wsd", decay_steps = 3, min_learning_rate = 1e-4}\n'
        )
        text += cooldown
        append_text(run_path, cooldown)
        approve_amendments(stopped, *running)
        time.sleep(2)
        stopped.start()
        mesh.wait_for_step(from_step + 3)
        for peer in (leader, peers[4]):
            peer.start()
        mesh.wait_for_step(from_step + 3)
        events = [event for peer in peers for event in read_worker_events(peer)]

    faults = count_faults(events)
    assert faults.kills + faults.slowdowns > 0
    reference = write_reference(run_path)
    assert len(list_checksums(reference)) == from_step + 3
    for peer in peers:
        assert list_checksums(peer.directory) == list_checksums(reference)
    steps = read_steps(peers[4].directory)
    assert [step.shard_count for step in steps[:9]] == [7, 7, 7, 5, 5, 5, 5, 9, 9]
    assert [step.step for step in steps[:11] if step.held_out_loss] == [8, 10]
    assert steps[-1].learning_rate == pytest.approx(1e-4 + (2e-3 - 1e-4) / 3)

    # The peer that was down approved nothing, and has the amendments from its log alone.
    assert "amendments" not in (peers[4].directory / "run.toml").read_text()
    assert "skip_batches = 3" in run_cli("amend", peers[4].directory, "--list").stdout
    run_cli("verify", peers[4].directory, "--recompute", 8)
    run_cli("batch", peers[4].directory, "--step", 9, "--output", tmp_path / "batch.npy")
    run = load_run_config(run_path)
    corpus = open_corpus(run, reference / "manifest.bin")
    batches = [corpus.read_shards(step.step, range(step.shard_count)) for step in steps]
    np.testing.assert_array_equal(np.load(tmp_path / "batch.npy"), batches[8])
    rows = identify_rows(np.concatenate(batches))
    for name, first_skipped, skipped_count in (("a", 36, 18), ("b", 5, 9)):
        indices = [index for source, index in rows if source == name]
        positions = [p + skipped_count * (p >= first_skipped) for p in range(len(indices))]
        seed = derive_source_seed(run, "default" if name == "a" else name)
        assert indices == [get_sequence_index(seed, p, SEQUENCE_COUNT) for p in positions]


def test_local_resumes_with_an_amendment_of_the_next_step(tmp_path):
    run_path, mesh = write_run(tmp_path, model={"layers": 1}), tmp_path / "mesh"
    append_text(run_path, "[[amendments]]\nfrom_step = 2\nbatch.sequences = 3\n")
    run_cli("local", run_path, "--dir", mesh, "--peers", 2, "--workers", 1, "--until-step", 3)
    append_text(run_path, "[[amendments]]\nfrom_step = 3\nsteps = 7\nbatch.sequences = 17\n")
    message = run_cli("local", run_path, "--dir", mesh, expected_status=2).stderr
    assert "from_step must be at least 4" in message
    run_path.write_text(run_path.read_text().replace("from_step = 3", "from_step = 4"))
    run_cli("local", run_path, "--dir", mesh, "--workers", 1)
    assert [step.shard_count for step in read_steps(mesh / "peer-1")] == [7, 3, 3, 17, 17, 17, 17]
    run_cli("verify", mesh / "peer-0", mesh / "peer-1", write_reference(run_path))


def test_workers_follow_amended_held_out_sources_and_counts(tmp_path):
    np.save(tmp_path / "b.npy", np.arange(3000, dtype=np.uint16) % 97)
    sources = [{"name": "a", "files": "corpus/held-out.bin"}, {"name": "b", "files": "b.npy"}]
    amendments = [
        {"from_step": 2, "evaluation": {"sequences": 4}},
        {"from_step": 3, "evaluation": {"sources": sources, "sequences": 1}},
    ]
    evaluation = {"interval_steps": 1, "sequences": 2}
    run_path = write_run(tmp_path, steps=3, evaluation=evaluation, amendments=amendments)
    run_cli("local", run_path, "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 1)
    actual, expected = (
        [(step.held_out_loss, step.held_out_losses) for step in read_steps(directory)]
        for directory in (tmp_path / "mesh/peer-0", write_reference(run_path))
    )
    assert actual == expected


def test_lab_without_an_added_source_waits_until_peer_toml_names_a_copy(tmp_path):
    source = {"name": "b", "files": "corpus/held-out.bin", "weight": 1}
    amendments = [{"from_step": 3, "data": {"sources": [source]}}]
    run_path = write_run(tmp_path, model={"layers": 1}, amendments=amendments)
    expected = list_checksums(write_reference(run_path))
    mesh = LocalMesh(load_run_config(run_path), tmp_path / "mesh", MeshSettings(worker_counts=[1]))
    peer = mesh.peers[0]
    (tmp_path / "corpus/held-out.bin").rename(tmp_path / "copy.bin")
    next(peer.directory.glob("manifest-*.bin")).unlink()
    with mesh:
        wait_until((peer.directory / "peer.log").exists)
        wait_until(lambda: "set data.sources.b in peer.toml" in peer.read_output())
        append_text(peer.directory / "peer.toml", '[data]\nsources.b = ["../../copy.bin"]\n')
        mesh.wait_for_step(timeout_s=120)
    assert list_checksums(peer.directory) == expected


@pytest.mark.parametrize("engine", ["native", "torch"])
def test_amended_batch_size_scales_the_gradient_as_an_initial_one(tmp_path, engine):
    amendments = [{"from_step": 1, "batch": {"sequences": 20}}]
    steps = []
    for name, change in (("a", {"amendments": amendments}), ("b", {"batch": {"sequences": 20}})):
        run_path = write_run(tmp_path / name, steps=2, model={"engine": engine}, **change)
        steps.append(read_steps(write_reference(run_path)))
    for amended, plain in zip(*steps, strict=True):
        assert amended.loss == pytest.approx(plain.loss, rel=1e-4)
        assert amended.gradient_norm == pytest.approx(plain.gradient_norm, rel=1e-2)


def test_reference_keeps_its_past_and_lets_its_future_change(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "MAX_RECENT_LOG_BYTES", 0)
    first = {"from_step": 3, "batch": {"sequences": 2}}
    second = {"from_step": 20, "batch": {"sequences": 5}, "steps": 50}

    def train(name, amendments, until_step=None):
        run = create_run(tmp_path, steps=30, model={"layers": 1}, amendments=amendments)
        run_reference(run, tmp_path / name, 1, until_step)
        return list_checksums(tmp_path / name)

    plain = train("plain", [], 3)
    checksums = train("resumed", [first, second | {"skip_batches": 9}], 17)
    assert checksums[:2] == plain[:2]
    assert checksums[2] != plain[2]
    for amendments in ([], [first | {"skip_batches": 1}]):
        with pytest.raises(InputError, match=r"(?s)is in effect.*batch\.sequences = 2"):
            train("resumed", amendments)
    assert train("resumed", [first, second]) == train("whole", [first, second])

    path = tmp_path / "resumed"
    assert is_abbreviated(StoredRun(path).store.log.read_record(21))
    assert [step.tokens // 16 for step in read_steps(path)] == [7] * 2 + [2] * 17 + [5] * 31
    assert len(read_committed_amendments(path).amendments) == 2
    run_cli("verify", path, "--recompute", 21)


def test_amend_refuses_what_is_no_amendment(tmp_path):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path, "--peer", "a=127.0.0.1:1")
    directory = tmp_path / "a"
    assert "has no [[amendments]]" in run_cli("amend", directory, expected_status=2).stderr
    source = 'data.sources = [{name = "b", files = "absent.npy", weight = 1}]'
    append_text(directory / "run.toml", f"[[amendments]]\nfrom_step = 2\n{source}\n")
    assert "absent.npy" in run_cli("amend", directory, expected_status=2).stderr
    assert list_unapproved_steps(directory, load_run_config(directory / "run.toml")) == [2]
    assert "no approval" in run_cli("amend", directory, "--withdraw", expected_status=2).stderr
