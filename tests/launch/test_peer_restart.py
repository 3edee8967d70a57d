"""A pilot outlasts its peer. `run_external_pool` compares every step with the reference."""

import signal
import time

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.model.engines import get_layout
from burstmesh.transfer.messages import WeightDigests
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.transfer.weight_store import WeightStore
from tests.support.meshes import wait_until
from tests.support.pilots import run_external_pool
from tests.support.runs import write_run


def stop_peer(pool, signal_number):
    pool.peer.send_signal(signal_number)
    pool.peer.wait_for_exit()


@pytest.mark.parametrize("enforcement", ["auto", "rlimit"])
def test_a_pilot_waits_for_its_peer_and_keeps_its_workers_through_restarts(
    tmp_path, enforcement, capfd
):
    with run_external_pool(write_run(tmp_path, steps=100_000), enforcement) as pool:
        stop_peer(pool, signal.SIGTERM)
        pilot = pool.start_pilot("worker", "--workers", 2)
        wait_until(lambda: "cannot connect to peer" in capfd.readouterr().err)
        assert not pilot.read_events("launch")
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            pool.peer.start()
            wait_until(lambda: sum(pool.get_status().workers.values()) == 2)
            pool.wait_for_steps(3)
            exit_count = len(pilot.read_events("exit"))
            stop_peer(pool, signal_number)
            wait_until(lambda: "cannot connect to peer" in capfd.readouterr().err)
            assert len(pilot.read_events("exit")) < exit_count + 2


def test_a_restarted_peer_does_not_send_the_weights_that_a_host_has_kept(tmp_path):
    def get_sent_bytes():
        wait_until(lambda: pool.get_status().workers["aggregator"])
        time.sleep(1)
        return pool.get_status().counters["weight_bytes_sent"]

    with run_external_pool(write_run(tmp_path, steps=100_000)) as pool:
        pool.start_pilot("aggregator")
        wait_until(get_sent_bytes)
        initial_bytes = get_sent_bytes()
        stop_peer(pool, signal.SIGKILL)
        pool.peer.start()
        assert get_sent_bytes() < initial_bytes
        pool.start_pilot("worker")
        pool.wait_for_steps(3)


def test_only_the_kept_chunks_with_the_peers_digests_count(tmp_path):
    run, memory = load_run_config(write_run(tmp_path)), LinuxSharedMemory()
    old, new, resized = (WeightStore(get_layout(run), run.precision, memory, 0) for _ in range(3))
    segment, indices = old.claim_own_segment(), range(len(old.sizes))
    expected = WeightDigests(
        3, tuple(compute_digest(old.segments.view_chunk(segment, i)) for i in indices)
    )
    old.segments.view_chunk(segment, 0)[0] ^= 1
    new.adopt_segment(segment, expected)
    new.start_generation(3)
    assert list(new.buffers) == list(indices[1:])
    new.start_generation(4)
    assert list(filter(new.find_base, indices)) == list(indices[1:]) and not new.buffers
    resized.adopt_segment(memory.create_segment(len(segment.memory) + 64), expected)
    assert not resized.buffers
