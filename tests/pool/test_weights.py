"""How the weights reach the workers, in simulated time."""

import math
from collections import Counter

import pytest

from burstmesh.transfer.messages import Weights
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

EVICTING_CAP_BYTES = 768 << 20
HOSTS = {"workers_per_machine": 8, "has_host_aggregators": True}


def test_the_traffic_of_the_peer_does_not_grow_with_the_pool():
    _, single_weight_bytes, single_sum_bytes = create_warm_pool(1, workers=1).measure_step()
    simulated = create_warm_pool(50, workers=80)
    _, weight_bytes, sum_bytes = simulated.measure_step()
    assert weight_bytes == single_weight_bytes < simulated.weight_bytes / 3
    assert sum_bytes < 1.8 * single_sum_bytes  # The values of a larger sum are wider.
    assert simulated.pool.get_status().topology == "relayed"


@pytest.mark.parametrize("can_map_memory", [True, False])
def test_a_host_receives_about_one_delta_and_one_gradient(can_map_memory):
    profile = HOSTS | {"can_map_memory": can_map_memory}
    simulated = create_warm_pool(24, 3, workers=32, profile=profile, checkpoint_interval_s=math.inf)
    interfaces = [machine.interface for machine in simulated.launcher.machines]
    before = [interface.received_bytes for interface in interfaces]
    _, weight_bytes, sum_bytes = simulated.measure_step()
    for interface, received_bytes in zip(interfaces, before, strict=True):
        assert interface.received_bytes - received_bytes < 1.1 * (weight_bytes + sum_bytes)


@pytest.mark.parametrize("fault", ["killed", "paused", "slowed"])
@pytest.mark.parametrize("fault_s", [0.01, 0.6 * SHARD_S])
def test_another_worker_of_the_host_replaces_its_aggregator(fault, fault_s):
    simulated = create_warm_pool(18, 3, workers=24, profile=HOSTS, megabits_per_s=10_000)
    simulated.world.job_stall_probability = 0  # One stalled merge on the peer can take half a step.
    fault_free_s = simulated.run_step()
    simulated.start_step()
    simulated.advance_time(fault_s)
    host, record = next(iter(simulated.pool.step.topology.aggregators.items()))
    assert record.registration.is_aggregator
    simulated.apply_fault(simulated.get_worker(record), fault)
    assert simulated.finish_step() < 1.35 * fault_free_s
    assert simulated.pool.step.topology.aggregators[host] is not record
    assert not simulated.counters["retry"]


def list_weight_segments(machine):
    return [entry for name, entry in machine.segments.items() if not name.startswith("sums-")]


def count_weight_copies(machine):
    return sum(any(memory) for memory, is_alive in list_weight_segments(machine) if is_alive())


@pytest.mark.parametrize("max_threads", [1, 8])
@pytest.mark.parametrize("has_host_aggregators", [False, True])
def test_a_healthy_host_keeps_its_aggregator_and_one_copy(has_host_aggregators, max_threads):
    profile = {"workers_per_machine": 5, "core_count": 2}
    profile["has_host_aggregators"] = has_host_aggregators
    simulated = SimulatedPool(6, workers=10, profile=profile, plan={"max_threads": max_threads})
    assert simulated.measure_step()[1] == simulated.weight_bytes
    aggregators = dict(simulated.pool.step.topology.aggregators)
    assert len(aggregators) == 2
    for _ in range(3):
        simulated.run_step()
        assert simulated.pool.step.topology.aggregators == aggregators
    assert [len(list_weight_segments(machine)) for machine in simulated.launcher.machines] == [1, 1]


@pytest.mark.parametrize("has_host_aggregators", [False, True])
def test_a_former_aggregator_frees_its_copy_of_the_weights(has_host_aggregators):
    profile = HOSTS | {"has_host_aggregators": has_host_aggregators}
    simulated = create_warm_pool(6, 2, workers=16, profile=profile)
    topology = simulated.pool.step.topology
    host, record = next(iter(topology.aggregators.items()))
    worker = simulated.get_worker(record)
    worker.process.pause()
    simulated.start_step()
    simulated.wait_until(lambda: topology.aggregators.get(host, record) is not record)
    simulated.wait_until(lambda: count_weight_copies(worker.machine) > 1)
    worker.process.resume()
    simulated.finish_step()
    for _ in range(3):
        simulated.run_step()
    assert count_weight_copies(worker.machine) == 1
    assert not simulated.counters["death"] + simulated.counters["weight_mismatch"]


def test_an_aggregator_that_is_ready_last_gets_its_roles_in_the_first_step():
    simulated = SimulatedPool(6, workers=8, profile=HOSTS, peer_megabits_per_s=1000)
    topology, workers = simulated.pool.step.topology, simulated.launcher.workers.values()
    next(worker for worker in workers if worker.is_aggregator).stop("killed")
    simulated.start_step()
    simulated.wait_until(lambda: topology.aggregators)
    assert not any(w.registration.is_aggregator for w in topology.aggregators.values())
    simulated.wait_until(simulated.pool.step.groups.list_nodes)
    (node,) = simulated.pool.step.groups.list_nodes()
    assert node.role.worker.registration.is_aggregator
    assert list(topology.aggregators.values()) == [node.role.worker]
    simulated.finish_step()


@pytest.mark.parametrize("fault_s", [0.01, 0.6 * SHARD_S])
def test_a_paused_aggregator_costs_one_timeout(fault_s):
    """An unrelated job stall can add a quarter of a step, which would hide a second timeout."""
    simulated = SimulatedPool(18, workers=24, profile=HOSTS, megabits_per_s=10_000)
    simulated.world.job_stall_probability = 0
    fault_free_s = [simulated.run_step() for _ in range(3)][-1]
    simulated.start_step()
    simulated.advance_time(fault_s)
    host, record = next(iter(simulated.pool.step.topology.aggregators.items()))
    simulated.apply_fault(simulated.get_worker(record), "paused")
    assert simulated.finish_step() < 1.35 * fault_free_s
    assert simulated.pool.step.topology.aggregators[host] is not record


def test_aggregators_serve_workers_that_accept_no_connections():
    traffic = {}
    for aggregator_count in (0, 2):
        profile = {"leaf_probability": 1.0, "aggregator_count": aggregator_count}
        simulated = create_warm_pool(20, workers=24, profile=profile)
        traffic[simulated.pool.get_status().topology] = simulated.measure_step()[1:]
    assert traffic["direct"][0] == 24 * traffic["relayed"][0]
    assert traffic["direct"][1] > 8 * traffic["relayed"][1]


def test_a_delta_on_a_wrong_base_is_detected_and_the_whole_chunk_is_fetched():
    simulated = create_warm_pool(3, workers=3)
    store = next(iter(simulated.launcher.workers.values())).session.worker.store
    store.buffers[5][0] ^= 1
    simulated.run_step()
    assert simulated.counters["weight_mismatch"] == 1


@pytest.mark.parametrize(("workers_per_machine", "fault_s"), [(0, 0.1), (0, 0.5 * SHARD_S), (1, 0)])
def test_a_flipped_bit_in_the_published_weights_is_reported(workers_per_machine, fault_s):
    """Local workers and their audits map that copy. Remote ones would request it for ever."""
    profile = {"workers_per_machine": workers_per_machine}
    simulated = SimulatedPool(2, workers=4, profile=profile, audit_fraction=1)
    store = simulated.pool.step.weights.store
    add_chunk = store.add_chunk

    def flip_bit():
        store.buffers[5][0] ^= 1

    def add_and_flip_chunk(chunk_index, digest, segment):
        add_chunk(chunk_index, digest, segment)
        if chunk_index == 5:
            store.add_chunk = add_chunk
            simulated.world.call_later(fault_s, flip_bit) if fault_s else flip_bit()

    store.add_chunk = add_and_flip_chunk
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures, 3 * SHARD_S)
    simulated.advance_time(SHARD_S)
    assert simulated.failures == ["weight chunk 5 has changed in the pool's copy"]
    assert not simulated.is_step_finished and not simulated.tasks
    healthy = create_warm_pool(2, workers=4, profile=profile, audit_fraction=1)
    expected = {total.gradient_index: total.packed for total in healthy.sums}
    assert all(total.packed == expected[total.gradient_index] for total in simulated.totals)
    simulated.failures.clear()
    simulated.start_step(simulated.step_id.step)
    simulated.finish_step()


def test_weights_of_a_step_that_loses_the_vote_are_replaced():
    simulated = create_warm_pool(8, workers=16, profile=HOSTS)
    for delay_s in (0.001, 0.02, 0.5 * SHARD_S):
        simulated.start_step(2)
        simulated.advance_time(delay_s)
    simulated.start_step(2)
    simulated.finish_step()
    assert simulated.counters["attempt_cancelled"] >= 8
    assert not simulated.counters["death"]


@pytest.mark.parametrize(("shard_count", "worker_count"), [(20, 20), (20, 32), (50, 80)])
def test_weights_that_exceed_the_cap_are_relayed(shard_count, worker_count):
    ample_s = create_warm_pool(1, workers=1, cap_bytes=EVICTING_CAP_BYTES).run_step()
    simulated = create_warm_pool(shard_count, workers=worker_count, cap_bytes=EVICTING_CAP_BYTES)
    assert not simulated.scaled_model.plan.keeps_weights
    duration_s, weight_bytes, _ = simulated.measure_step()
    assert weight_bytes == simulated.weight_bytes
    assert duration_s < 1.1 * ample_s


@pytest.mark.parametrize(("shard_count", "worker_count"), [(24, 48), (40, 40)])
def test_late_attempts_read_evicted_weights_from_relays(shard_count, worker_count):
    simulated = create_warm_pool(shard_count, workers=worker_count, cap_bytes=EVICTING_CAP_BYTES)

    def kill_workers():
        for _ in range(6):
            simulated.advance_time(0.15 * SHARD_S)
            simulated.get_computing_workers()[0].stop("killed")

    _, weight_bytes, _ = simulated.measure_step(kill_workers)
    assert simulated.counters["retry"] >= 6
    assert weight_bytes < 3 * simulated.weight_bytes


@pytest.mark.parametrize("fault", ["killed", "paused", "cut"])
def test_a_late_attempt_finishes_when_its_relays_fail(fault):
    simulated = create_warm_pool(8, workers=40, cap_bytes=EVICTING_CAP_BYTES)
    fault_free_s = simulated.run_step()
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.wait_until(lambda: simulated.counters["retry"])
    *_, late = simulated.pool.step.scheduler.running
    relays = {simulated.pool.step.relays.find_source(late, index): None for index in range(3)}
    for relay in filter(None, relays):
        simulated.apply_fault(simulated.get_worker(relay), fault)
    assert len(relays) == 3
    assert simulated.finish_step() < 2.5 * fault_free_s


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_failed_root_relays_lose_all_roles_in_the_same_step(fault):
    simulated = create_warm_pool(6, 2, workers=10, topology="relayed")
    pool = simulated.pool
    roots = [w for w in pool.manager.ready if None in pool.step.relays.build_spec(w).sources]
    assert 0 < len(roots) < 10
    simulated.start_step()
    for root in roots:
        simulated.apply_fault(simulated.get_worker(root), fault)
    simulated.finish_step()
    assert pool.step.topology.servers.keys().isdisjoint(roots)


def test_no_relay_serves_many_more_workers_than_there_are_stripes():
    simulated = SimulatedPool(8, workers=0, profile={"launch_s": 0.01})
    simulated.start_step()
    for index in range(60):
        simulated.launcher.launch(f"pilot-{index}")
        simulated.advance_time(0.1)
    simulated.finish_step()
    pool = simulated.pool
    loads = Counter(
        pool.step.relays.find_source(w, i) for w in pool.manager.ready for i in range(4)
    )
    assert loads.total() == 4 * 60
    assert max(loads.values()) == 4


@pytest.mark.parametrize(
    ("worker_count", "workers_per_machine", "group_count"), [(6, 0, 0), (17, 0, 1), (6, 1, 1)]
)
def test_only_a_few_workers_on_the_host_of_the_peer_send_directly(
    worker_count, workers_per_machine, group_count
):
    profile = {"workers_per_machine": workers_per_machine}
    simulated = create_warm_pool(worker_count, workers=worker_count, profile=profile)
    assert simulated.counters["group"] == group_count
    assert bool(simulated.measure_step()[1]) == bool(workers_per_machine)


@pytest.mark.parametrize("fault", ["killed", "slowed"])
def test_a_new_aggregator_continues_with_deltas_and_its_host_verifies_once(fault, monkeypatch):
    settings = {"workers": 32, "profile": HOSTS, "peer_megabits_per_s": 1000}
    simulated = create_warm_pool(24, 3, megabits_per_s=10_000, **settings)
    host, record = next(iter(simulated.pool.step.topology.aggregators.items()))
    aggregator, whole_chunks = simulated.get_worker(record), []
    stores = [
        worker.session.worker.store
        for worker in simulated.launcher.workers.values()
        if worker.machine is aggregator.machine and worker is not aggregator
    ]

    def handle_message(worker, link, message):
        if isinstance(message, Weights) and not message.is_delta and not worker.is_aggregator:
            whole_chunks.append(message.chunk_index)

    simulated.launcher.on_message = handle_message
    simulated.start_step()
    generation = simulated.pool.context.generation
    simulated.wait_until(lambda: all(s.generation == generation and s.buffers for s in stores))
    with monkeypatch.context() as patch:
        if fault == "slowed":  # A job that is both stalled and slowed would outlast the next step.
            patch.setattr(simulated.world, "job_stall_probability", 0)
        simulated.apply_fault(aggregator, fault)
        simulated.wait_until(
            lambda: simulated.pool.step.topology.aggregators[host] is not record, 0.6
        )
        simulated.finish_step()
    assert all(len(set(store.mapped_segments.values())) == 2 for store in stores)
    assert any(store.get_kept_location() for store in stores)
    [location] = {store.get_shared_location() for store in stores}
    assert location
    aggregator.process.slowdown = 1.0
    simulated.run_step()
    assert simulated.pool.step.topology.aggregators[host].registration.is_aggregator
    assert not whole_chunks
    assert not simulated.counters["weight_mismatch"]


@pytest.mark.parametrize("delay_s", [0.1, 0.8])
def test_hosts_get_deltas_when_an_aggregator_and_its_successor_are_killed(delay_s):
    """The aggregator's new process is ready before the second kill, but has no weights."""
    settings = {"workers": 32, "profile": HOSTS | {"launch_s": 0.01}, "cap_bytes": 2 * 10**9}
    simulated = create_warm_pool(24, 3, megabits_per_s=10_000, peer_megabits_per_s=1000, **settings)
    topology, machines = simulated.pool.step.topology, simulated.launcher.machines
    _, weight_bytes, _ = simulated.measure_step()
    received_bytes = Counter()

    def handle_message(worker, link, message):
        if isinstance(message, Weights) and not link.get_statistics().is_same_host:
            size = worker.session.worker.store.sizes[message.chunk_index]
            share = weight_bytes / simulated.weight_bytes if message.is_delta else 1
            received_bytes[worker.machine] += size * share

    simulated.launcher.on_message = handle_message
    find_source = simulated.pool.step.relays.find_source
    [host] = [host for host, worker in topology.aggregators.items() if not find_source(worker, 0)]
    simulated.start_step()
    for advance_s in (delay_s, 0.4):
        simulated.advance_time(advance_s)
        simulated.get_worker(topology.aggregators[host]).stop("killed")
    simulated.finish_step()
    assert simulated.counters["death"] == 2
    assert max(received_bytes[machine] for machine in machines) < 1.6 * weight_bytes


def test_one_process_of_each_host_verifies_its_weights():
    simulated = create_warm_pool(18, 2, workers=24, profile=HOSTS, checkpoint_interval_s=math.inf)
    generation = simulated.pool.context.generation
    verifying_counts = Counter(
        worker.machine
        for worker in simulated.launcher.workers.values()
        if worker.session.worker._verifier._generation == generation
    )
    assert list(verifying_counts.values()) == [1, 1, 1]


def test_a_started_pool_follows_the_weights_until_its_first_assignment(monkeypatch):
    simulated = SimulatedPool(1, workers=1)
    with monkeypatch.context() as patches:
        patches.setattr(simulated, "assign_shards", lambda: None)
        for _ in range(4):
            simulated.start_step()
            simulated.advance_time(SHARD_S)
    _, sent_bytes, _ = simulated.measure_step()
    assert 0 < sent_bytes < 0.8 * simulated.weight_bytes
