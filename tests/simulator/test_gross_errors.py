"""Real pools with a host whose results are far too large. The checker sees every committed term."""

from collections import Counter

import pytest

from burstmesh.mesh import outliers
from burstmesh.mesh.gross_errors import OTHER_LAB_TIMEOUT_S
from burstmesh.mesh.outliers import OutlierDetector
from burstmesh.pool.status import PoolCapacity
from burstmesh.testbed.simulator.runtime import ViolationError
from tests.support.faulty_hosts import flip_low_bit
from tests.support.faulty_lab import FaultyLab

MESHES = pytest.mark.parametrize(("member_count", "is_leader"), [(1, True), (3, True), (3, False)])
DELAYS = pytest.mark.parametrize("gradient_delay", [0, 1])


def start_fault(
    member_count, is_leader, gradient_delay=0, get_is_wrong=lambda count: True, **options
):
    """`get_is_wrong` receives the number of the sums that the worker has emitted since."""
    lab = FaultyLab(
        member_count, is_leader, is_healthy=True, gradient_delay=gradient_delay, **options
    )
    lab.wrong_count = lab.sum_count = 0

    def enlarge_values(values):
        if values.any() and get_is_wrong(lab.sum_count):
            values <<= 10
            lab.wrong_count += 1
        lab.sum_count += 1

    lab.compute.corrupt_values = enlarge_values
    return lab


def add_pool_counters(lab):
    return sum((peer.pool.context.counters for peer in (lab.peer, *lab.others)), Counter())


def wait_for_wrong_chunk(lab):
    """Wait until a finished chunk has a wrong term, and the faulty lab's stream is still open."""
    peer = (lab.others or [lab.peer])[0]

    def has_outlier(summary):
        return any(term.norm > 16 * summary.geometric_mean for term in summary.largest_terms[:1])

    all_reduce = peer.node.steps.get_all_reduce(peer.node.replica.next_step_id)
    lab.wait_until(lambda: any(map(has_outlier, all_reduce.summaries.values())))
    assert not all_reduce.is_complete


@DELAYS
@MESHES
@pytest.mark.parametrize("wrong_index", [None, 0, 2], ids=["all", "loss", "one_chunk"])
def test_no_gross_error_commits(member_count, is_leader, gradient_delay, wrong_index):
    lab = start_fault(member_count, is_leader, gradient_delay, lambda n: wrong_index in (None, n))
    assert lab.finish_run() == [lab.worker.host.name]
    assert lab.wrong_count and lab.world.counters["repetition_mismatch"]
    assert not any(peer.pool.get_status().quarantined_hosts for peer in lab.others)


@DELAYS
@MESHES
@pytest.mark.parametrize("fault", ["kill_worker", "pause_worker", "restart_peer", "kill_peer"])
def test_the_first_chunks_of_an_interrupted_gross_error_do_not_commit(
    member_count, is_leader, gradient_delay, fault
):
    lab = start_fault(member_count, is_leader, gradient_delay, lambda count: count > 0)
    wait_for_wrong_chunk(lab)
    worker = lab.peer.launcher.workers[lab.worker.name]
    if fault == "kill_worker":
        worker.stop("killed")
    elif fault == "pause_worker":
        worker.process.pause()
    else:
        lab.peer.stop()
    if fault == "kill_peer" and lab.others:
        lab.simulation.require_step("without the lab", lab.step + 2, lambda: lab.others)
    if not lab.peer.node:
        lab.peer.start()
    lab.finish_run()
    has_lost_chunks = member_count == 1 and fault.endswith("peer")
    assert lab.world.counters["repetition_mismatch"] or has_lost_chunks


@pytest.mark.parametrize("member_count", [1, 3])
def test_a_gross_error_of_every_host_of_a_lab_does_not_commit(member_count):
    """With one member, only the earlier steps' norms show it."""
    lab = start_fault(member_count, is_leader=True)
    workers = list(lab.peer.launcher.workers.values())
    for worker in workers:
        worker.compute.corrupt_values = lab.compute.corrupt_values
    lab.wait_until(lambda: lab.world.counters["repetition"] > 2)
    for worker in workers:
        worker.compute.corrupt_values = None
    lab.wait_until(lambda: lab.world.counters["repetition_mismatch"])
    for host_name in lab.peer.pool.get_status().quarantined_hosts:
        lab.peer.pool.set_fault_records(
            lab.peer.pool.manager.ledger.records.readmit_host(host_name)
        )
    lab.simulation.require_step("after the fault", lab.step + 1, lambda: [lab.peer])


@pytest.mark.parametrize("faulty_index", [0, 1])
def test_a_faulty_host_does_not_confirm_the_chunks_of_its_interrupted_task(faulty_index):
    """The lab is alone, and its other host resumes the task, so both have computed a part of it."""
    lab = start_fault(1, True, get_is_wrong=lambda count: count > 0, host_count=2)
    enlarge_values, lab.compute.corrupt_values = lab.compute.corrupt_values, None
    faulty = list(lab.peer.launcher.workers.values())[faulty_index]
    faulty.compute.corrupt_values = enlarge_values
    wait_for_wrong_chunk(lab)
    faulty.process.pause()
    lab.peer.on_event = lambda name: name == "gradient_complete" and faulty.process.resume()
    lab.wait_until(lambda: lab.world.counters["repetition_mismatch"])
    assert len(lab.simulation.checker.records) == lab.step - 1


def test_simulator_finds_a_leader_without_the_gate(monkeypatch):
    lab = start_fault(3, is_leader=False)
    monkeypatch.setattr(OutlierDetector, "find_outliers", lambda *_: {})
    with pytest.raises(ViolationError, match="is wrong for shards"):
        lab.finish_run()


@DELAYS
@pytest.mark.parametrize("audit_fraction", [0.3, 1])
def test_other_labs_compute_the_samples_of_a_lab_with_one_host(audit_fraction, gradient_delay):
    options = {"host_count": 1, "audit_fraction": audit_fraction, "gradient_delay": gradient_delay}
    lab = FaultyLab(3, is_leader=False, is_healthy=True, workers_per_host=2, **options)
    previous = add_pool_counters(lab)
    assert not lab.finish_run()
    counters = add_pool_counters(lab)
    assert counters["audit_match"] > previous["audit_match"]
    assert counters["audit_on_same_host"] == previous["audit_on_same_host"]


@pytest.mark.parametrize(("gradient_delay", "version_count"), [(0, 0), (1, 0), (1, 1), (1, 2)])
def test_labs_with_one_worker_audit_each_other_at_audit_fraction_1(gradient_delay, version_count):
    options = {"host_count": 1, "audit_fraction": 1, "gradient_delay": gradient_delay}
    lab = FaultyLab(2, is_leader=False, is_healthy=True, version_count=version_count, **options)
    previous = add_pool_counters(lab)
    assert not lab.finish_run()
    counters = add_pool_counters(lab)
    assert counters["audit_match"] >= previous["audit_match"] + 8
    assert counters["audit_on_same_host"] == previous["audit_on_same_host"]


@pytest.mark.parametrize("member_count", [2, 3])
def test_a_wrong_duplicate_is_refuted_by_a_third_lab_or_quarantines_both_hosts(member_count):
    """Otherwise the faulty host would be the only one left, and would confirm itself."""
    lab = FaultyLab(member_count, is_leader=False, is_healthy=True, host_count=1, audit_fraction=1)

    def corrupt_duplicate(values):
        step = lab.peer.pool.step
        if step.requests.pending and any(a.task.is_audit for a in step.scheduler.running.values()):
            flip_low_bit(values)

    lab.compute.corrupt_values = corrupt_duplicate
    lab.wait_until(lambda: lab.world.counters["audit_mismatch"])
    if member_count == 3:
        lab.finish_run()
        assert not lab.world.counters["quarantine"]
    else:
        lab.wait_until(lambda: lab.world.counters["quarantine"] == 2)
        assert all(peer.pool.get_status().quarantined_hosts for peer in (lab.peer, *lab.others))


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize(("host_count", "pause_s"), [(1, 10), (2, 2 * OTHER_LAB_TIMEOUT_S)])
def test_a_labs_only_host_does_not_confirm_its_gross_error_while_another_lab_pauses(
    is_leader, host_count, pause_s
):
    """A lab with a second host waits for no other. A replacement pauses until the same time."""
    lab = start_fault(2, is_leader, host_count=host_count)
    launcher, resumes_at = lab.others[0].launcher, lab.world.time + pause_s

    def pause_worker(worker):
        worker.process.pause()
        lab.world.call_later(max(0.0, resumes_at - lab.world.time), worker.process.resume)

    launcher.on_start = pause_worker
    for worker in launcher.workers.values():
        pause_worker(worker)
    assert lab.world.run_until(lambda: lab.world.counters["repetition_mismatch"], 20)
    assert len(lab.simulation.checker.records) == lab.step - 1


def test_a_labs_only_host_confirms_a_real_outlier_if_the_other_lab_never_replies(monkeypatch):
    lab = FaultyLab(2, is_leader=True, is_healthy=True, host_count=1)
    monkeypatch.setattr(outliers, "OUTLIER_FACTOR", 0.0)
    monkeypatch.setattr(lab.others[0].pool, "repeat_shards", lambda *_: None)
    lab.wait_until(lambda: lab.peer.committed_step >= lab.step)
    assert lab.world.counters["repetition"] > 2 and not lab.world.counters["retraction"]


def test_a_real_outlier_does_not_wait_for_a_lab_that_has_stopped(monkeypatch):
    lab = FaultyLab(3, is_leader=True, is_healthy=True, host_count=1)
    monkeypatch.setattr(outliers, "OUTLIER_FACTOR", 0.0)
    stopped, voter = lab.others
    monkeypatch.setattr(voter.pool, "get_capacity", lambda: PoolCapacity(0))
    lab.wait_until(lambda: lab.peer.committed_step > lab.step)
    stopped.stop()
    expected_step = lab.peer.committed_step + 2
    assert lab.world.run_until(
        lambda: lab.peer.committed_step >= expected_step, OTHER_LAB_TIMEOUT_S / 2
    )
