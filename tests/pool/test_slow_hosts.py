"""Slow links for which the usual evidence is missing, in simulated time."""

import dataclasses

import pytest

from burstmesh.pool import links
from burstmesh.pool.flows import Backlog, FlowMonitor, Transfer
from burstmesh.pool.links import LinkMonitor
from burstmesh.pool.probes import Probes
from burstmesh.transfer.messages import DesiredState, EchoReply
from tests.pool.test_links import create_quiet_pool, list_workers, slow_down_link
from tests.support.pool_simulation import SHARD_S, create_warm_pool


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
    assert sum(map(pool.step.topology.is_beside_peer, pool.manager.ready)) == 4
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


def test_a_link_is_slow_if_its_queue_delays_all_messages_of_its_prober():
    simulated, _ = create_quiet_pool(12, workers=24, topology="direct")
    victim = start_step_with_slow_worker(simulated)
    for link in victim.host.links:
        link._latency_s = link.other_end._latency_s = 0.4
    simulated.finish_step()
    assert simulated.counters["slow_link"] == 1


def test_an_attempt_that_waits_for_weights_moves_without_a_verdict(monkeypatch):
    simulated, fault_free_s = create_quiet_pool(12, workers=24, topology="direct")
    monkeypatch.setattr(LinkMonitor, "_is_round_due", lambda _: False)
    start_step_with_slow_worker(simulated)
    assert simulated.finish_step() < fault_free_s + 3 * SHARD_S
    assert simulated.counters["move"] == 1
    assert not simulated.counters["slow_link"] + simulated.counters["flow_stalled"]


def limit_rate_after_burst(simulated, worker, factor):
    """Model a token bucket: the link has its usual rate except while the worker lacks weights."""
    fast_rate = worker.host.bytes_per_s

    def update_rate():
        is_fetching = worker.session.worker._fetcher.get_missing()
        worker.host.bytes_per_s = fast_rate / (factor if is_fetching else 1)
        simulated.world.call_later(0.001 * SHARD_S, update_rate)

    update_rate()


def test_a_verdict_outlasts_echoes_that_pass_only_through_an_idle_link():
    simulated, fault_free_s = create_quiet_pool(3, workers=4, topology="direct")
    limit_rate_after_burst(simulated, next(iter(simulated.launcher.workers.values())), 30)
    simulated.run_step()
    assert max(simulated.run_step() for _ in range(8)) < 1.1 * fault_free_s
    assert simulated.counters["slow_link"] == 1


def test_a_verdict_outlasts_idle_echoes_if_steps_are_shorter_than_a_probe_timeout(monkeypatch):
    simulated, fault_free_s = create_quiet_pool(3, workers=4, topology="direct")
    limit_rate_after_burst(simulated, next(iter(simulated.launcher.workers.values())), 30)
    simulated.run_step()
    assert simulated.counters["slow_link"] == 1
    monkeypatch.setattr(Probes, "timeout_s", 1.5 * fault_free_s)
    assert max(simulated.run_step() for _ in range(12)) < 1.1 * fault_free_s
    assert simulated.pool.get_status().workers["slow"]


def delay_echoes(simulated, session, round_trip_s, round_trip_count):
    """An echo with a payload takes `round_trip_count` round trips, and any other one."""
    handle_message = session.handle_message

    def delay_replies(link, message, payload):
        if isinstance(message, EchoReply):
            delay_s = round_trip_s * (round_trip_count if payload else 1)
            simulated.world.call_later(delay_s, lambda: handle_message(link, message, payload))
        else:
            handle_message(link, message, payload)

    session.handle_message = delay_replies


def test_a_link_is_slow_if_its_ping_and_its_echo_leave_one_queue_together():
    """Small payloads pass a traffic shaper in one burst, after the wait behind the weights."""
    simulated, _ = create_quiet_pool(12, workers=24)
    worker = start_step_with_slow_worker(simulated).session.worker

    def reply_after_queueing(probe):
        delay_s, reply = 0.8 * probe.spec.timeout_s, EchoReply(probe.spec.probe_id)
        simulated.world.call_later(delay_s, lambda: worker._prober.handle_reply(reply))

    worker._prober._send_request = reply_after_queueing
    simulated.finish_step()
    assert simulated.counters["slow_link"] == 1


def test_the_verdict_of_a_distant_host_ends_although_slow_start_delays_each_echo(monkeypatch):
    simulated = create_pool_with_local_workers(6, remote_count=1)
    window_bytes = links._INITIAL_WINDOW_BYTES / simulated.scaled_model.scale
    monkeypatch.setattr(links, "_INITIAL_WINDOW_BYTES", window_bytes)
    (machine,) = simulated.launcher.machines
    for worker in list_workers(simulated, machine):
        delay_echoes(simulated, worker.session, round_trip_s=0.1, round_trip_count=17)
    for _ in range(4):
        simulated.run_step()
    slow_down_link(simulated, machine, 100)
    simulated.run_step()
    assert simulated.counters["slow_link"] == 1
    slow_down_link(simulated, machine, 0.01)
    for _ in range(12):
        simulated.run_step()
    assert not simulated.pool.get_status().workers["slow"]


def test_an_attempt_with_a_window_of_weights_moves_without_a_verdict(monkeypatch):
    simulated, fault_free_s = create_quiet_pool(
        4, workers=6, topology="direct", cap_bytes=600 << 20
    )
    assert not simulated.scaled_model.plan.keeps_weights
    monkeypatch.setattr(LinkMonitor, "_is_round_due", lambda _: False)
    start_step_with_slow_worker(simulated)
    assert simulated.finish_step() < 2 * fault_free_s + 2 * SHARD_S
    assert simulated.counters["move"] == 1
    assert not simulated.counters["slow_link"] + simulated.counters["flow_stalled"]


def test_a_flow_that_stands_still_is_no_stall_while_whole_backlogs_of_another_arrive():
    simulated, _ = create_quiet_pool(2, workers=2)
    pool = simulated.pool
    monitor = FlowMonitor(pool.context, pool.estimator)
    waiting, advancing = (Transfer("weights", 0, worker, None) for worker in pool.manager.ready)
    for index in range(20):
        monitor.update_transfers(
            {waiting: Backlog(1, 28, 28), advancing: Backlog(1 << index, 28, 1)}
        )
        simulated.advance_time(pool.estimator.timeout_s / 2)
    assert monitor.late == [waiting]
    assert not monitor.stalls_s


def test_four_slow_hosts_beside_one_fast_remote_host_are_found():
    profile = {"workers_per_machine": 4, "core_count": 4}
    simulated, _ = create_quiet_pool(18, workers=20, profile=profile, topology="direct")
    for machine in simulated.launcher.machines[:4]:
        slow_down_link(simulated, machine, 100)
    for _ in range(3):
        simulated.run_step()
    assert simulated.counters["slow_link"] == 4


def test_an_echo_that_times_out_does_not_end_a_verdict_beside_a_loaded_reference():
    """The weights that load the slow link in its trial also delay the other host's echo."""
    simulated = create_warm_pool(
        2, workers=6, profile={"workers_per_machine": 3}, megabits_per_s=4000
    )
    slow_down_link(simulated, simulated.launcher.machines[0], 67)
    for _ in range(8):
        simulated.run_step()
    assert simulated.counters["slow_link"] == 1
    assert simulated.pool.get_status().workers["slow"] == 3
