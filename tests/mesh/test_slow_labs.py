"""Whole meshes with slow, failing and equal labs, in simulated time at the 355M model's ratios."""

import math
import statistics

import pytest

from burstmesh.mesh.planning import repair
from tests.support.lab_model import Lab, ModelMesh

SHARD_COUNT = 512


def check_equal_shares(mesh):
    """The shares follow measured rates, so they vary. No shard may be repeated."""
    assert mesh.count_shards() == pytest.approx([128] * 4, rel=0.1)
    assert sum(mesh.count_shards()) == SHARD_COUNT


def create_mesh(last_lab, **options):
    return ModelMesh([Lab(), Lab(), Lab(), last_lab], SHARD_COUNT, **options)


@pytest.fixture(scope="module")
def three_lab_step_s():
    return statistics.mean(ModelMesh([Lab(), Lab(), Lab()], SHARD_COUNT).run_steps(10))


def test_equal_labs_whose_pools_are_filling_get_equal_shares_and_no_repeats():
    labs = [Lab(filling_s=8 + index) for index in range(16)]
    mesh = ModelMesh(labs, 2048, step_factors={1: 3, 2: 1.5})
    assert mesh.run_steps(4)[0] > 50
    assert mesh.count_shards(1) == [128] * 16
    for step in (2, 3, 4):
        assert mesh.count_shards(step) == pytest.approx([128] * 16, rel=0.1)
        assert sum(mesh.count_shards(step)) == 2048
    assert sum(step == 1 for step, _, _ in mesh.started) == 16


def test_a_peer_that_starts_after_the_other_pools_have_filled_takes_part_in_the_first_step():
    labs = [Lab(start_s=index, filling_s=5, cold_s=27) for index in range(7)]
    mesh = ModelMesh([*labs, Lab(start_s=18, filling_s=5, cold_s=27)], 1024)
    mesh.run_steps(3)
    assert mesh.count_shards(1) == [128] * 8
    for step in (2, 3):
        assert mesh.count_shards(step) == pytest.approx([128] * 8, rel=0.1)
    assert [step for step, _, _ in mesh.started if step <= 3] == [1] * 8 + [2] * 8 + [3] * 8


def test_uneven_labs_get_proportional_shares_from_the_first_step():
    sizes = [(16, 1.0), (6, 1.0), (2, 0.5), (1, 0.5)]
    labs = [Lab(13 * hosts, 8 * hosts, link_share=link, filling_s=3) for hosts, link in sizes]
    mesh = ModelMesh(labs, 500)
    first_s, *later_s = mesh.run_steps(6)
    assert first_s < 2 * statistics.median(later_s)
    assert sum(step == 1 for step, _, _ in mesh.started) == 4
    for step in range(1, 7):
        assert mesh.count_shards(step) == pytest.approx([320, 120, 40, 20], rel=0.15)


@pytest.mark.parametrize("reports_remaining", [True, False])
@pytest.mark.parametrize(("seed", "first_counts"), [(0, [192, 128, 192, 128]), (1, [128] * 4)])
def test_noise_and_a_step_that_is_slow_everywhere_cause_no_repeats(
    seed, first_counts, reports_remaining
):
    """Steps 1 and 5 of seed 0 have a straggler, which the next test covers."""
    options = {"noise": 0.2, "step_factors": {8: 3}, "reports_remaining": reports_remaining}
    mesh = create_mesh(Lab(), seed=seed, **options)
    assert mesh.run_steps(16)[7] > 45
    assert mesh.count_shards(1) == first_counts
    factors = {step: sorted(mesh.factors[step].values()) for step in range(2, 17)}
    even_steps = [step for step, values in factors.items() if values[-1] <= 2 * values[-2]]
    assert factors.keys() - even_steps <= {5}
    assert {sum(mesh.count_shards(step)) for step in even_steps} == {SHARD_COUNT}


@pytest.mark.parametrize("reports_remaining", [True, False])
def test_a_repeat_for_a_lab_at_half_the_speed_of_two_others_does_not_delay_the_step(
    monkeypatch, reports_remaining
):
    """The lab finishes first, but until then it cannot be told from one that hangs."""
    mesh = create_mesh(Lab(), noise=0.2, reports_remaining=reports_remaining)
    (duration_s,) = mesh.run_steps(1)
    factors = mesh.factors[1]
    assert factors["p01"] > 2 * max(factors["p00"], factors["p02"])
    assert mesh.count_shards(1) == [192, 128, 192, 128]
    monkeypatch.setattr(repair, "CONFIRMATION_SHARE", math.inf)
    control = create_mesh(Lab(), noise=0.2, reports_remaining=reports_remaining)
    assert duration_s < 1.02 * control.run_steps(1)[0]
    assert sum(control.count_shards(1)) == SHARD_COUNT


@pytest.mark.parametrize("reports_remaining", [True, False])
@pytest.mark.parametrize(
    "slowness",
    [{"transfer_s": 700.0}, {"transfer_s_per_shard": 5.6}, {"shard_s": 117.0}],
    ids=["slow link to its workers", "workers that accept no connections", "slow workers"],
)
def test_a_slow_lab_loses_its_shards_until_it_recovers(
    slowness, reports_remaining, three_lab_step_s
):
    lab = Lab(**slowness)
    mesh = create_mesh(lab, reports_remaining=reports_remaining)
    assert max(mesh.run_steps(3)) < 3.5 * three_lab_step_s
    assert mesh.count_shards(1)[-1] == 128
    assert statistics.mean(mesh.run_steps(10)) < 1.1 * three_lab_step_s
    assert {mesh.count_shards(step)[-1] for step in range(4, 14)} == {0}
    vars(lab).update(vars(Lab()))
    mesh.run_steps(10)
    check_equal_shares(mesh)


@pytest.mark.parametrize("seed", [1, 2])
def test_the_transfers_that_a_throughput_omits_cause_no_repeats(seed):
    mesh = create_mesh(Lab(transfer_s=4.5), seed=seed, noise=0.2, step_factors={8: 3})
    mesh.run_steps(12)
    assert {sum(mesh.count_shards(step)) for step in range(1, 13)} == {SHARD_COUNT}


def test_a_lab_that_recovers_just_after_it_is_left_out_misses_one_step():
    lab = Lab()
    mesh = create_mesh(lab, noise=0.03)
    mesh.run_steps(2)
    lab.transfer_s = 700.0
    mesh.run_steps(2)
    lab.transfer_s = Lab().transfer_s
    mesh.run_steps(2)
    assert sum(mesh.count_shards(4)) > SHARD_COUNT and mesh.count_shards(5)[-1] == 0
    check_equal_shares(mesh)


def test_a_pool_that_loses_most_workers_is_relieved_within_the_step():
    lab = Lab()
    mesh = create_mesh(lab)
    median_s = statistics.median(mesh.run_steps(3))
    mesh.world.run_until(lambda: False, 5.0)
    lab.worker_count, lost_count = 10, mesh.peers[0].node.steps.get_plans()[4].count_shards("p03")
    assert mesh.run_steps(1)[0] < 2.3 * median_s
    assert sum(mesh.count_shards()) == SHARD_COUNT + lost_count


@pytest.mark.parametrize(("delay_s", "is_streaming"), [(2.0, False), (12.0, False), (12.0, True)])
def test_a_killed_peer_delays_its_step_by_under_half(delay_s, is_streaming):
    mesh = ModelMesh([Lab(is_streaming=is_streaming) for _ in range(8)], 1024, noise=0.03)
    normal_s = mesh.run_steps(2)[-1]
    mesh.world.run_until(lambda: False, delay_s)
    next(peer for peer in mesh.peers if not peer.node.consensus.is_leader).stop()
    (step_s,) = mesh.run_steps(1)
    assert mesh.count_shards().count(0) == 1 and sum(mesh.count_shards()) == 1024
    assert step_s < 1.5 * normal_s


def test_no_step_waits_for_the_new_pool_of_a_restarted_peer():
    mesh = ModelMesh([Lab(filling_s=5, cold_s=27) for _ in range(6)], 768, noise=0.03)
    mesh.run_steps(2)
    peer = next(peer for peer in mesh.peers if not peer.node.consensus.is_leader)
    peer.stop()
    degraded_s = mesh.run_steps(2)[-1]
    peer.start()
    assert max(mesh.run_steps(4)) < 1.15 * degraded_s
    counts = [mesh.plans[step].count_shards(peer.name) for step in range(5, 9)]
    assert counts[:2] == [0, 0] and counts[-1] > 64
    assert {sum(mesh.count_shards(step)) for step in range(5, 9)} == {768}


def test_no_step_waits_for_the_first_workers_of_a_lab():
    labs = [Lab(filling_s=5, cold_s=27) for _ in range(5)] + [Lab(worker_count=0, cold_s=27)]
    mesh = ModelMesh(labs, 768, noise=0.03)
    degraded_s = mesh.run_steps(4)[-1]
    labs[-1].worker_count = 200
    assert max(mesh.run_steps(4)) < 1.15 * degraded_s
    counts = [mesh.count_shards(step)[-1] for step in range(5, 9)]
    assert counts[:2] == [0, 0] and counts[-1] > 64
    assert {sum(mesh.count_shards(step)) for step in range(5, 9)} == {768}


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_restarted_peer_whose_workers_kept_their_weights_gets_a_full_share_at_once(is_leader):
    mesh = create_mesh(Lab(), noise=0.03)
    mesh.run_steps(2)
    peer = next(peer for peer in mesh.peers if peer.node.consensus.is_leader == is_leader)
    peer.stop()
    degraded_s = mesh.run_steps(2)[-1]
    peer.lab.filling_s = 2
    peer.start()
    assert max(mesh.run_steps(2)) < 1.15 * degraded_s
    check_equal_shares(mesh)
    assert peer.name in mesh.plans[mesh.step].owners


def test_a_pool_that_no_probe_is_long_enough_to_start_gets_an_awaited_share():
    lab = Lab(worker_count=0, cold_s=150)
    mesh = create_mesh(lab, noise=0.03)
    mesh.run_steps(1)
    lab.worker_count = 200
    mesh.run_steps(4)
    assert mesh.plans[3].list_shard_ranges("p03") and mesh.count_shards(3)[-1] == 0
    assert mesh.count_shards(5)[-1] > 100


def test_a_slow_link_among_eight_fast_ones_gets_no_work():
    mesh = ModelMesh([Lab(link_share=0.5) for _ in range(8)] + [Lab(link_share=0.025)], 1024)
    first_s, *later_s = mesh.run_steps(4)
    eight_lab_s = max(ModelMesh([Lab(link_share=0.5) for _ in range(8)], 1024).run_steps(4)[1:])
    assert "p08" not in {name for _, name, _ in mesh.started}
    assert max(later_s) < 1.25 * eight_lab_s and first_s < 2 * eight_lab_s
    assert mesh.count_shards()[-1] == 0 and "p08" not in mesh.plans[4].owners


def test_a_lab_whose_link_has_recovered_gets_work_again():
    lab = Lab(link_share=0.15)
    mesh = create_mesh(lab)
    mesh.run_steps(20)
    assert {mesh.count_shards(step)[-1] for step in range(2, 21)} == {0}
    lab.link_share = 1.0
    mesh.run_steps(18)
    check_equal_shares(mesh)
    assert "p03" in mesh.plans[mesh.step].owners


@pytest.mark.parametrize("lab_count", [2, 4])
def test_one_miscomputing_lab_is_named_and_the_run_goes_on(lab_count, caplog):
    labs = [Lab(is_miscomputing=True)] + [Lab() for _ in range(lab_count - 1)]
    mesh = ModelMesh(labs, 64 * lab_count)
    mesh.run_steps(12)
    assert not mesh.halts
    suspects = {record.args[0] for record in caplog.records if "are suspect" in record.msg}
    assert suspects == {"p00"}


@pytest.mark.parametrize("lab_count", [1, 2, 5])
@pytest.mark.parametrize("healthy_step_count", [0, 2])
def test_every_peer_halts_once_two_labs_or_the_only_one_fail(lab_count, healthy_step_count):
    labs = [Lab() for _ in range(lab_count)]
    mesh = ModelMesh(labs, 128 * lab_count)
    mesh.run_steps(healthy_step_count)
    for lab in labs:
        lab.is_miscomputing = True
    assert mesh.world.run_until(lambda: len(mesh.halts) == lab_count, 60)
    assert mesh.step == healthy_step_count
    assert {message.count("not finite") for message in mesh.halts.values()} == {min(2, lab_count)}


def test_a_failure_waits_for_a_member_that_is_down():
    labs = [Lab(), Lab(worker_count=0), Lab()]
    mesh = ModelMesh(labs, 64)
    mesh.run_steps(2)
    labs[0].is_miscomputing = True
    mesh.peers[2].stop()
    assert not mesh.world.run_until(lambda: mesh.step > 2 or mesh.halts, 100)
    assert "another lab to repeat the shards of p00" in mesh.peers[1].describe_state()
    mesh.peers[2].start()
    mesh.run_steps(1)
    assert not mesh.halts
