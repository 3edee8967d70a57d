"""Slow links for which the usual evidence is missing, in simulated time."""

import dataclasses

import pytest

from burstmesh.pool.links import LinkMonitor
from burstmesh.transfer.messages import DesiredState
from tests.pool.test_links import create_quiet_pool, list_workers, slow_down_link
from tests.support.pool_simulation import SHARD_S


def start_step_with_slow_worker(simulated):
    """Slow down the link of a worker that has an attempt and lacks most weights."""
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    victim = simulated.get_computing_workers()[-1]
    store = victim.session.worker.store
    assert len(store.buffers) < len(store.sizes) / 2
    victim.host.bytes_per_s /= 100
    return victim


def test_the_only_remote_host_is_left_out_for_its_slow_link():
    simulated = create_pool_with_local_workers(6, remote_count=1)
    (machine,) = simulated.launcher.machines
    fault_free_s = [simulated.run_step() for _ in range(4)][-1]
    pool = simulated.pool
    assert sum(map(pool.topology.is_beside_peer, pool.manager.ready)) == 4
    assert len(list_workers(simulated, machine)) == 4
    assert not simulated.counters["slow_link"]

    slow_down_link(simulated, machine, 100)
    assert max(simulated.run_step() for _ in range(4)) < fault_free_s + 2.5 * SHARD_S
    assert simulated.counters["slow_link"] == 1


def create_pool_with_local_workers(shard_count, remote_count):
    """Return a pool of four workers beside the peer, and four on each remote machine."""
    profile = {"workers_per_machine": 4, "core_count": 4}
    simulated, _ = create_quiet_pool(shard_count, workers=4 + 4 * remote_count, profile=profile)
    launcher = simulated.launcher
    launcher.profile = dataclasses.replace(launcher.profile, workers_per_machine=0)
    launcher.remove_machine(launcher.machines[0])
    return simulated


def test_the_only_remote_host_returns_if_it_is_distant():
    simulated = create_pool_with_local_workers(6, remote_count=1)
    (machine,) = simulated.launcher.machines
    for worker in list_workers(simulated, machine):
        worker.host.latency_s = 0.2
        for link in (link for link in worker.host.links if not link.is_local):
            link._latency_s = link.other_end._latency_s = 0.2
    for _ in range(4):
        simulated.run_step()
    slow_down_link(simulated, machine, 100)
    for _ in range(4):
        simulated.run_step()
    if not simulated.counters["slow_link"]:
        pytest.fail("the link was never found slow")
    slow_down_link(simulated, machine, 0.01)
    for _ in range(12):
        simulated.run_step()
    assert not simulated.pool.get_status().workers["slow"]


def test_three_slow_hosts_beside_local_workers_are_found():
    simulated = create_pool_with_local_workers(14, remote_count=3)
    for _ in range(4):
        simulated.run_step()
    for machine in simulated.launcher.machines:
        slow_down_link(simulated, machine, 100)
    for _ in range(4):
        simulated.run_step()
    assert simulated.counters["slow_link"] == 3


def test_a_link_is_slow_if_the_request_for_its_probe_waits_behind_weights():
    simulated, _ = create_quiet_pool(12, workers=24)
    session = start_step_with_slow_worker(simulated).session
    handle_message, held_states = session.handle_message, []

    def hold_probes(link, message, payload):
        if isinstance(message, DesiredState) and (message.probes or held_states):
            held_states.append(message)
        else:
            handle_message(link, message, payload)

    session.handle_message = hold_probes
    simulated.finish_step()
    assert held_states
    assert simulated.counters["slow_link"] == 1


def test_an_attempt_that_waits_for_weights_moves_without_a_verdict(monkeypatch):
    simulated, fault_free_s = create_quiet_pool(12, workers=24, topology="direct")
    monkeypatch.setattr(LinkMonitor, "_is_round_due", lambda _: False)
    start_step_with_slow_worker(simulated)
    assert simulated.finish_step() < fault_free_s + 3 * SHARD_S
    assert simulated.counters["move"] == 1
    assert not simulated.counters["slow_link"] + simulated.counters["flow_stalled"]
