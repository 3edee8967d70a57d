"""Machines that cannot reach each other, and machines with slow links, in simulated time."""

from collections import Counter

import pytest

from burstmesh.pool.reachability import Pair, choose_partners, classify_machines
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.transfer.messages import WeightRequest, Weights
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

HOSTS = {"workers_per_machine": 4, "has_host_aggregators": True}
LINK_MEGABITS_PER_S = 4000


def list_workers(simulated, machine):
    return [worker for worker in simulated.launcher.workers.values() if worker.machine is machine]


def slow_down_link(simulated, machine, factor):
    for worker in list_workers(simulated, machine):
        worker.host.bytes_per_s /= factor


def create_quiet_pool(shard_count, **settings):
    """Return a warm pool with links of a realistic speed, and the duration of its steps."""
    simulated = SimulatedPool(shard_count, megabits_per_s=LINK_MEGABITS_PER_S, **settings)
    simulated.world.job_stall_probability = 0
    return simulated, [simulated.run_step() for _ in range(4)][-1]


def run_without_inbound_connections(shard_count, profile, **settings):
    profile = profile | {"leaf_probability": 1.0}
    return create_warm_pool(shard_count, 2, profile=profile, **settings).measure_step()


@pytest.mark.parametrize(
    ("working", "failed", "isolated", "accepting"),
    [
        pytest.param("", "ab bc ca ba", "", "", id="no path works"),
        pytest.param("ab bc ca", "xa xb ax bx", "x", "abc", id="one machine is cut off"),
        pytest.param("ab bc ca xa", "ax bx", "", "abc", id="one machine is behind NAT"),
        pytest.param("ab bc ca ax", "xa xb", "x", "abc", id="one machine cannot dial"),
        pytest.param("ax bx cx", "ab bc ca xa xb", "", "x", id="only an aggregator accepts"),
        pytest.param("ab bc ca xy yx", "ax by xa yb", "xy", "abc", id="two sites"),
        pytest.param("ab bc ca ac", "ba", "", "bc", id="one path is broken"),
    ],
)
def test_each_failed_path_is_attributed_to_one_end(working, failed, isolated, accepting):
    pairs = ([Pair(*names) for names in text.split()] for text in (working, failed))
    assert classify_machines(*pairs) == (set(isolated), set(accepting))


def test_machines_that_join_one_by_one_do_not_all_dial_the_same_partners():
    machines, pairs = [], []
    for index in range(50):
        machines.append(str(index))
        pairs += choose_partners(machines, machines, pairs)
    assert Counter(machine for machine, _ in pairs) == dict.fromkeys(machines, 2)
    assert max(Counter(partner for _, partner in pairs).values()) <= 4


@pytest.mark.parametrize("profile", [HOSTS, {}, {"aggregator_count": 2}], ids=str)
def test_a_firewall_between_workers_costs_no_more_than_one_probe(profile):
    expected_s, *expected_bytes = run_without_inbound_connections(12, profile, workers=16)
    simulated = SimulatedPool(12, workers=16, profile=profile)
    simulated.cut_machines(simulated.launcher.machines, simulated.launcher.machines)
    assert simulated.run_step() < expected_s + SHARD_S / 2
    simulated.run_step()
    for _ in range(6):
        duration_s, *byte_counts = simulated.measure_step()
        assert duration_s < 1.1 * expected_s
        assert byte_counts == pytest.approx(expected_bytes, rel=0.1)
    assert simulated.counters["path_failed"]
    assert not simulated.counters["slow_link"] + simulated.counters["flow_stalled"]


def test_machines_behind_nat_with_equal_addresses_use_the_peer(monkeypatch):
    """Each address leads to a worker of the pool, but not to the one that has registered it."""
    expected_s = run_without_inbound_connections(12, HOSTS, workers=16)[0]
    start_worker = SimulatedWorker.start

    def start_behind_nat(worker):
        connect = worker.host.connect

        def connect_to_own_machine(address, *arguments):
            is_remote_worker = address != "peer" and not address.startswith("@")
            return connect(worker.process.name if is_remote_worker else address, *arguments)

        worker.host.connect = connect_to_own_machine
        start_worker(worker)

    monkeypatch.setattr(SimulatedWorker, "start", start_behind_nat)
    simulated = SimulatedPool(12, workers=16, profile=HOSTS)
    assert simulated.run_step() < expected_s + SHARD_S / 2
    assert max(simulated.run_step() for _ in range(4)) < 1.1 * expected_s
    assert simulated.counters["path_failed"]


@pytest.mark.parametrize("cut_s", [0, 0.6 * SHARD_S])
@pytest.mark.parametrize("isolated_count", [1, 2])
def test_isolated_machines_cost_only_their_own_traffic(isolated_count, cut_s):
    simulated = create_warm_pool(20, 3, workers=24, profile=HOSTS)
    fault_free_s, weight_bytes, sum_bytes = simulated.measure_step()
    machines = simulated.launcher.machines
    simulated.start_step()
    simulated.advance_time(cut_s)
    simulated.cut_machines(machines[:isolated_count], machines[isolated_count:])
    assert simulated.finish_step() < fault_free_s + SHARD_S
    simulated.run_step()
    for _ in range(4):
        duration_s, *byte_counts = simulated.measure_step()
        assert duration_s < 1.1 * fault_free_s
        assert byte_counts[0] < (1.1 + isolated_count) * weight_bytes
        assert byte_counts[1] < (1.1 + isolated_count) * sum_bytes
    assert len(simulated.pool.step.topology.reachability.isolated) == isolated_count


def test_no_role_in_a_healthy_pool_waits_for_a_probe():
    simulated = SimulatedPool(8, workers=12)
    _, weight_bytes, _ = simulated.measure_step()
    assert weight_bytes == simulated.weight_bytes
    assert not simulated.counters["path_failed"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("machine_index", [0, -1])
def test_a_host_with_a_slow_link_is_left_out_until_it_recovers(machine_index, seed):
    simulated, fault_free_s = create_quiet_pool(12, workers=16, profile=HOSTS, seed=seed)
    _, absent_s = create_quiet_pool(12, workers=12, profile=HOSTS, seed=seed)
    machine = simulated.launcher.machines[machine_index]
    slow_down_link(simulated, machine, 100)
    assert simulated.run_step() < absent_s + SHARD_S
    assert max(simulated.run_step() for _ in range(8)) < 1.1 * absent_s
    assert simulated.counters["slow_link"] == 1

    slow_down_link(simulated, machine, 1 / 100)
    while simulated.pool.get_status().workers["slow"]:
        assert simulated.run_step() < 1.1 * absent_s
        assert simulated.step_id.step < 30
    assert [simulated.run_step() for _ in range(3)][-1] < 1.1 * fault_free_s


@pytest.mark.parametrize("seed", range(6))
def test_an_attempt_moves_when_its_link_slows_while_it_waits_for_weights(seed):
    simulated, fault_free_s = create_quiet_pool(12, workers=24, seed=seed)
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    victim = simulated.world.random.choice(simulated.get_computing_workers())
    store = victim.session.worker.store
    assert len(store.buffers) < len(store.sizes) / 2
    victim.host.bytes_per_s /= 100
    assert simulated.finish_step() < 1.6 * fault_free_s
    assert simulated.counters["slow_link"] == 1


@pytest.mark.parametrize(
    "settings",
    [
        {"megabits_per_s": 600, "peer_megabits_per_s": 1000},
        {"megabits_per_s": 100, "peer_megabits_per_s": 1000},
        {"megabits_per_s": 600, "peer_megabits_per_s": 100},
        {"megabits_per_s": 600, "peer_megabits_per_s": 1000, "profile": HOSTS},
    ],
    ids=str,
)
def test_equal_links_raise_no_alarm_under_load_and_stragglers(settings):
    faults = WorkerFaults(slow_fraction=0.1)
    simulated = SimulatedPool(16, workers=24, faults=faults, **settings)
    simulated.world.job_stall_probability = 0  # A stalled job really stops a flow.
    for _ in range(5):
        simulated.run_step()
    assert simulated.counters["fault:slow_worker"]
    alarms = ("slow_link", "path_failed", "flow_stalled")
    assert {name: simulated.counters[name] for name in alarms} == dict.fromkeys(alarms, 0)


def test_flows_behind_other_payloads_on_the_link_of_the_peer_do_not_count_as_stalled():
    """The weights that a dead worker has requested still occupy the link."""
    simulated = SimulatedPool(3, workers=3, topology="direct", peer_megabits_per_s=100)
    workers = list(simulated.launcher.workers.values())
    simulated.start_step()
    simulated.wait_until(lambda: any(worker.session.worker.store.buffers for worker in workers))
    next(worker for worker in workers if worker.session.worker.store.buffers).stop("killed")
    assert simulated.finish_step() > 10 * SHARD_S
    assert not simulated.counters["flow_stalled"]


@pytest.mark.parametrize("ignored_type", [WeightRequest, Weights])
def test_a_worker_that_answers_probes_but_moves_no_weights_is_bypassed(ignored_type):
    simulated, fault_free_s = create_quiet_pool(8, workers=16)
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    record = list(simulated.pool.step.scheduler.running)[-1]
    if ignored_type is WeightRequest:
        record = simulated.pool.step.relays.find_source(record, 0)
    session = simulated.get_worker(record).session
    handle_message = session.handle_message

    def ignore_messages(link, message, payload):
        if not isinstance(message, ignored_type):
            handle_message(link, message, payload)

    session.handle_message = ignore_messages
    assert simulated.finish_step() < fault_free_s + 1.5 * SHARD_S
    assert simulated.counters["flow_stalled"] == 1
