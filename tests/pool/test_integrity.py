"""Values that change between processes. `finish_step` compares every sum with the expected one.

`HostFaultInjector` raises ViolationError if a healthy machine is excluded.
"""

import contextlib
import math
import random
import re

import pytest

from burstmesh.testbed.simulator.host_faults import HostFaultInjector
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.transfer.messages import DesiredState, Sum
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

HOSTS = {"workers_per_machine": 4, "has_host_aggregators": True}
OUTBOUND_HOSTS = {"leaf_probability": 1.0, "aggregator_count": 1}


def get_quarantined_hosts(simulated):
    return list(simulated.pool.get_status().quarantined_hosts)


def flip_last_byte(payload):
    return bytes(payload[:-1]) + bytes([payload[-1] ^ 4])


def intercept_messages(handler, transform):
    """Pass each message of `handler` through `transform`, which returns message and payload."""
    handle_message = handler.handle_message
    handler.handle_message = lambda link, *frame: handle_message(link, *transform(link, *frame))


@pytest.mark.parametrize("kind", ["received_boundary", "stored_boundary"])
def test_a_corrupt_boundary_is_never_resumed_from(kind, caplog):
    simulated = create_warm_pool(3, workers=5, profile=OUTBOUND_HOSTS, topology="relayed")
    injector = HostFaultInjector(simulated, kind, max_count=1000)
    simulated.start_step()
    simulated.advance_time(0.75 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry"]
    assert injector.faulty_machine.name in caplog.text and "stage boundary" in caplog.text


@pytest.mark.parametrize("profile", [HOSTS, OUTBOUND_HOSTS], ids=["hosts", "outbound"])
def test_a_faulty_reducer_is_quarantined(profile, caplog):
    simulated = create_warm_pool(12, workers=24, profile=profile)
    injector = HostFaultInjector(simulated, "received_sum", 0.05, max_count=1000)
    for _ in range(3):
        simulated.run_step()
    assert f"quarantining host {injector.faulty_machine.name}:" in caplog.text


def test_one_mismatch_between_two_hosts_quarantines_neither(caplog):
    simulated = create_warm_pool(4, workers=6, profile=OUTBOUND_HOSTS)
    HostFaultInjector(simulated, "received_sum")
    simulated.run_step()
    assert simulated.counters["fault:received_sum"] == 1
    assert not get_quarantined_hosts(simulated)
    assert "contradicts its checksum" in caplog.text


def test_a_peer_that_corrupts_received_sums_finds_itself_faulty():
    simulated = create_warm_pool(4, workers=4, topology="direct")
    HostFaultInjector(simulated, None)

    def corrupt_sum(link, message, payload):
        return message, flip_last_byte(payload) if isinstance(message, Sum) else payload

    intercept_messages(simulated.pool, corrupt_sum)
    accepted_chunks = []
    simulated.pool.step.collector._on_total = lambda _, gradient_index, __: accepted_chunks.append(
        gradient_index
    )
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures)
    assert "after a transfer with another host" in simulated.failures[0]
    assert simulated.counters["checksum_mismatch"] >= 2 and not accepted_chunks
    simulated.advance_time(4 * SHARD_S)
    assert not simulated.sums and not simulated.tasks


def test_a_sender_whose_copy_is_released_before_the_mismatch_is_found():
    """The peer adds a chunk only when the slowest task has sent it."""
    simulated = create_warm_pool(3, workers=3, topology="direct")
    injector = HostFaultInjector(simulated, None)
    victim, slow_worker, _ = simulated.launcher.workers.values()
    injector.faulty_machine, slow_worker.process.slowdown = victim.machine, 1.3
    outbox = victim.session.worker.outbox
    add_sum = outbox.add_sum

    def add_corrupt_sum(role_id, gradient_index, retained):
        retained.packed = (
            flip_last_byte(retained.packed) if gradient_index == 3 else retained.packed
        )
        add_sum(role_id, gradient_index, retained)

    outbox.add_sum = add_corrupt_sum
    simulated.draw_slow_workers = lambda: None
    simulated.run_step()
    assert get_quarantined_hosts(simulated) == [victim.machine.name]


def test_a_sender_that_corrupts_sums_while_sending_is_quarantined():
    simulated = create_warm_pool(6, workers=6, profile=OUTBOUND_HOSTS)
    injector = HostFaultInjector(simulated, None)
    victim = simulated.get_worker(simulated.pool.manager.list_computing()[0])
    injector.faulty_machine = victim.machine

    def corrupt_sum(link, message, payload):
        is_victim = isinstance(message, Sum) and link.remote == victim.host.identity
        return message, flip_last_byte(payload) if is_victim else payload

    for handler in (simulated.pool, *(w.session for w in simulated.launcher.workers.values())):
        intercept_messages(handler, corrupt_sum)
    simulated.run_step()
    assert victim.machine.name in get_quarantined_hosts(simulated)


@pytest.mark.parametrize("role", ["sender", "receiver"])
def test_a_host_that_corrupts_only_transfers_is_excluded(role):
    topology = "direct" if role == "sender" else "relayed"
    simulated = PilotPool(8, [4] * 3, topology=topology, plan={"max_shards": 1})
    kind = "received_sum" if role == "receiver" else None
    injector = HostFaultInjector(simulated, kind, 0.2, max_count=1000)
    injector.faulty_machine = simulated.machines[0]
    identities = {w.host.identity for w in simulated.list_workers(injector.faulty_machine)}

    def corrupt_sum(link, message, payload):
        is_faulty = role == "sender" and isinstance(message, Sum) and link.remote in identities
        return message, flip_last_byte(payload) if is_faulty else payload

    intercept_messages(simulated.pool, corrupt_sum)
    while not simulated.get_excluded_hosts():
        assert simulated.step_id.step < 40 and not simulated.run_unchecked_step()
    assert simulated.get_excluded_hosts() == [injector.faulty_machine.name]


@pytest.mark.parametrize("faulty_index", [0, None], ids=["host", "peer"])
@pytest.mark.parametrize("seed", range(5))
def test_corrupt_transfers_exclude_no_healthy_end(seed, faulty_index):
    simulated, generator = PilotPool(1, [1] * 3), random.Random(seed)
    ends = [*simulated.pool.manager.ready, None]
    faulty = ends.pop(-1 if faulty_index is None else faulty_index)
    simulated.pool.hosts.add_corrupt_transfer("sum", [faulty, ends[0]])
    for _ in range(30):
        other = ends[1] if generator.random() < 0.8 else generator.choice(ends)
        simulated.pool.hosts.add_corrupt_transfer("sum", [faulty, other])
        simulated.pool.hosts.handle_delivered_assignment()
    assert set(simulated.get_excluded_hosts()) <= {faulty and faulty.host.name}


@pytest.mark.parametrize("fault_s", [0.1, 0.5 * SHARD_S])
@pytest.mark.parametrize("workers_per_machine", [1, 4, 12])
def test_no_sum_from_changed_weights_leaves_its_host(workers_per_machine, fault_s, caplog):
    profile = {"workers_per_machine": workers_per_machine}
    profile["has_host_aggregators"] = workers_per_machine > 1
    simulated = create_warm_pool(8, workers=12, profile=profile)
    injector = HostFaultInjector(simulated, None)
    simulated.start_step()
    simulated.advance_time(fault_s)
    injector.faulty_machine = machine = simulated.get_computing_workers()[0].machine
    stores = [
        w.session.worker.store for w in simulated.launcher.workers.values() if w.machine is machine
    ]
    next(store for store in stores if store.is_own_chunk(5)).buffers[5][0] ^= 1
    simulated.finish_step()
    assert re.search(rf"weight chunk 5 contradicts .* on host {machine.name}, and", caplog.text)


def test_an_activation_from_changed_weights_is_not_handed_off():
    simulated = create_warm_pool(1, workers=3)
    simulated.start_step()
    simulated.advance_time(0.1)
    (victim,) = simulated.get_computing_workers()
    store, layout = victim.session.worker.store, simulated.scaled_model.layout
    store.buffers[layout.stage_chunks[3][0].index][0] ^= 1
    simulated.advance_time(0.2 * SHARD_S)
    victim.terminate()
    simulated.finish_step()
    assert simulated.counters["checksum_mismatch"] == 1


@pytest.mark.parametrize("topology", ["direct", "relayed"])
@pytest.mark.parametrize("fault_s", [0.1 * SHARD_S, 0.3 * SHARD_S])
def test_a_gradient_boundary_from_changed_weights_is_not_resumed_from(fault_s, topology):
    """The worker dies before any sum is requested, and spares may divide its chunks."""
    simulated = create_warm_pool(8, workers=20, topology=topology)
    simulated.start_step()
    simulated.advance_time(0.1)
    victim = simulated.get_computing_workers()[0]
    worker, layout = victim.session.worker, simulated.scaled_model.layout
    worker.outbox.handle_credit = lambda *_: None
    simulated.advance_time(fault_s)
    chunk_index = layout.stage_chunks[layout.stage_count * 3 // 4][0].index
    simulated.wait_until(lambda: chunk_index in worker.store.buffers)
    worker.store.buffers[chunk_index][0] ^= 1
    simulated.advance_time(0.8 * SHARD_S - fault_s)
    victim.stop("killed")
    simulated.finish_step()
    assert simulated.counters["checksum_mismatch"] == 1


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_holder_verifies_the_shared_weights_before_it_passes_a_boundary_on(is_changed):
    """The worker dies before any sum of its host is verified, and spares divide its chunks."""
    profile = {"workers_per_machine": 2, "core_count": 1, "has_host_aggregators": True}
    simulated = create_warm_pool(1, workers=10, profile=profile, plan={"max_threads": 2})
    simulated.start_step()
    simulated.advance_time(0.1 * SHARD_S)
    (victim,), (task,) = simulated.get_computing_workers(), simulated.tasks
    (holder,) = map(simulated.get_worker, task.checkpoint_holders)
    assert holder.machine is victim.machine
    layout = simulated.scaled_model.layout
    chunk_index = layout.stage_chunks[layout.stage_count * 3 // 4][0].index
    holder.session.worker.store.buffers[chunk_index][0] ^= is_changed
    victim.session.worker.outbox.handle_credit = lambda *_: None
    simulated.advance_time(0.75 * SHARD_S)
    assert task.checkpoint_stage
    for worker in list(simulated.launcher.workers.values()):
        if worker.machine is victim.machine and worker is not holder:
            worker.stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry_part"]
    assert bool(simulated.counters["resumed_from_gradient"]) != is_changed
    assert simulated.counters["checksum_mismatch"] == is_changed


def test_changed_tokens_fail_the_attempt():
    simulated = create_warm_pool(1, workers=3)
    changed_jobs = []

    def change_tokens(worker, link, message):
        attempts = worker.session.worker.step.attempts.values()
        if isinstance(message, DesiredState) and attempts and not changed_jobs:
            changed_jobs.append(job := next(iter(attempts)).job)
            job.tokens = flip_last_byte(job.tokens)

    simulated.launcher.on_message = change_tokens
    simulated.run_step()
    assert len(changed_jobs) == simulated.counters["error"] == 1
    assert not get_quarantined_hosts(simulated)


def test_tokens_that_change_before_a_repetition_are_a_fault_of_the_peer():
    simulated = PilotPool(2, [1, 1], audit_fraction=1)
    simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    simulated.pool.step.scheduler.assignments[0].tokens[:, 0] ^= 1
    simulated.world.run_until(lambda: simulated.failures, 20 * SHARD_S)
    assert len(simulated.failures) == 1 and "the tokens of step 1" in simulated.failures.pop()
    simulated.run_step()
    status = simulated.pool.get_status()
    assert not (status.excluded_hosts or status.suspect_hosts)


@pytest.mark.parametrize("slowdown", [5.0, 20.0])
def test_sampled_audits_keep_their_bound_if_all_spares_are_slow(slowdown):
    fraction, shard_count, host_count = 0.5, 3, 5
    simulated = SimulatedPool(shard_count, workers=0, audit_fraction=fraction)
    for index in range(host_count):  # The pool would replace slow workers that it has launched.
        simulated.launcher.launch(f"pilot-{index}")
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == host_count)
    victim, *others = simulated.launcher.workers.values()
    simulated.draw_slow_workers = lambda: None
    for worker in others[2:]:
        worker.process.slowdown = slowdown
    for _ in range(3):
        simulated.run_step()
    victim.compute.corrupt_values = lambda values: values.__setitem__(0, values[0] ^ 1)
    for _ in range(math.ceil(host_count / (fraction * shard_count)) + 1):
        with contextlib.suppress(ViolationError):
            simulated.run_step()
    status = simulated.pool.get_status()
    assert victim.machine.name in status.quarantined_hosts | status.excluded_hosts
    simulated.run_step()
