"""The division of a step, at the 355M model's sizes."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.mesh.messages import (
    Capacity,
    CpuReport,
    Heartbeat,
    LinkReport,
    Overruns,
    PoolReport,
    RateReport,
    SpeedReport,
)
from burstmesh.mesh.planning.peer_estimate import estimate_labs, estimate_workload
from burstmesh.mesh.planning.solver import find_lagging_labs, interleave_chunks, solve_step
from burstmesh.mesh.planning.step_model import Division, StepModel, estimate_step_s
from burstmesh.pool.capacity import Throughput
from tests.mesh.test_allocation import capacities, create_lab
from tests.mesh.test_planner import create_speed

GRADIENT_BYTES = 350_000_000


def create_labs(*megabits_per_s):
    return {
        f"p{i:02}": create_lab(120, 5.6, rate * 1e6 / 8) for i, rate in enumerate(megabits_per_s)
    }


def create_workload(labs, shard_count=None, window=1):
    shard_count = shard_count or 128 * len(labs)
    return estimate_workload(shard_count, GRADIENT_BYTES, len(labs) // 2 + 1, window)


def solve_labs(labs, **options):
    """Return the division and its step time."""
    workload = create_workload(labs, **options)
    division = solve_step(labs, workload, labs)
    return division, estimate_step_s(labs, workload, division)


def add_relays(labs, relay_count):
    names = list(labs)
    for index, name in enumerate(names[relay_count:]):
        others = {n: names[(index + i) % relay_count] for i, n in enumerate(names[relay_count:])}
        labs[name] = labs[name]._replace(relay_names={n: r for n, r in others.items() if n != name})
    return labs


@given(capacities, st.integers(1, 3200), st.integers(0, 10**9), st.integers(1, 2), st.data())
def test_every_shard_and_chunk_is_given_once(labs, shard_count, gradient_bytes, window, data):
    labs = add_relays(labs, data.draw(st.integers(1, len(labs))))
    possible_owners = data.draw(st.lists(st.sampled_from(sorted(labs)), min_size=1, unique=True))
    workload = estimate_workload(shard_count, gradient_bytes, len(labs) // 2 + 1, window)
    division = solve_step(labs, workload, possible_owners)
    assert sum(division.shard_counts.values()) == shard_count and all(
        division.shard_counts.values()
    )
    sizes = data.draw(st.lists(st.integers(64, 1 << 19)))
    owners = interleave_chunks(division.chunk_shares, list(enumerate(sizes)))
    assert sorted(index for chunks in owners.values() for index in chunks) == list(
        range(len(sizes))
    )
    assert owners.keys() <= set(possible_owners)


@pytest.mark.parametrize("window", [1, 2])
@pytest.mark.parametrize("lab_count", [2, 4, 16, 64])
@pytest.mark.parametrize("rate", [20, 200, 1000])
def test_equal_labs_get_equal_work_unless_fewer_sums_shorten_the_step(rate, lab_count, window):
    division, step_s = solve_labs(labs := create_labs(*[rate] * lab_count), window=window)
    if window == 2 and (rate, lab_count) in ((20, 4), (20, 16), (20, 64), (200, 16), (200, 64)):
        equal = Division(dict.fromkeys(labs, 128), dict.fromkeys(labs, 1 / lab_count))
        assert step_s < 0.9 * estimate_step_s(labs, create_workload(labs, window=window), equal)
        assert max(division.shard_counts.values()) - min(division.shard_counts.values()) <= 1
    else:
        assert list(division.shard_counts.values()) == [128] * lab_count
        assert list(division.chunk_shares.values()) == pytest.approx([1 / lab_count] * lab_count)


@pytest.mark.parametrize("window", [1, 2])
def test_a_slow_link_loses_chunks_and_then_shards_and_costs_at_most_its_capacity(window):
    options = {"shard_count": 4096, "window": window}
    _, step_without_s = solve_labs(create_labs(*[500] * 15), **options)
    roles = []
    for rate in (500, 400, 300, 250, 200, 150, 100, 50, 10):
        division, step_s = solve_labs(create_labs(*[500] * 15, rate), **options)
        assert step_s < 1.12 * step_without_s
        roles.append((division.chunk_shares["p15"] > 0, "p15" in division.shard_counts))
    assert roles == sorted(roles, reverse=True)
    assert set(roles) == {(True, True), (False, True), (False, False)}


def test_a_slow_peer_loses_chunks_and_keeps_its_shards():
    labs = {n: c._replace(traffic_s_per_byte=2e-9) for n, c in create_labs(*[1000] * 4).items()}
    labs["p03"] = labs["p03"]._replace(traffic_s_per_byte=6e-9)
    division, _ = solve_labs(labs)
    assert division.chunk_shares["p03"] < 0.13 and division.shard_counts["p03"] == 128


def test_a_second_open_step_hides_latency_and_not_bandwidth():
    compute_s = 5.6 / 2 + 512 * 5.6 / 120
    for rate, limit_s in ((1000, compute_s), (100, 15 / 16 * 2.2 * GRADIENT_BYTES * 8 / 100e6)):
        labs = create_labs(*[rate] * 16)
        assert solve_labs(labs, shard_count=8192, window=2)[1] == pytest.approx(limit_s, rel=0.01)
        assert solve_labs(labs, shard_count=8192, window=1)[1] > 1.1 * limit_s


@pytest.mark.parametrize("window", [1, 2])
def test_a_lagging_lab_gets_shards_with_the_batch_that_is_named_for_it(window):
    labs = create_labs(1000, 1000, 1000, 50)
    division, _ = solve_labs(labs, window=window)
    ((name, (resource, _, batch)),) = find_lagging_labs(
        labs, create_workload(labs, window=window), division
    ).items()
    assert (name, resource) == ("p03", "uplink")
    assert name in solve_labs(labs, shard_count=batch, window=window)[0].shard_counts
    assert name not in solve_labs(labs, shard_count=batch // 2, window=window)[0].shard_counts


def test_relayed_bytes_count_against_the_relay():
    labs = add_relays(create_labs(*[200] * 16), 4)
    model, equal_shares = StepModel(labs, create_workload(labs), labs), dict.fromkeys(labs, 1 / 16)
    relayed_bytes = sum(model.count_relayed_bytes(equal_shares).values())
    assert relayed_bytes == pytest.approx(12 * 11 / 16 * 2.2 * GRADIENT_BYTES)
    division, step_s = solve_labs(labs)
    assert sum(division.chunk_shares[name] for name in list(labs)[:4]) == pytest.approx(1)
    assert len(division.shard_counts) == 16
    equal = Division(division.shard_counts, equal_shares)
    assert step_s < 0.8 * estimate_step_s(labs, create_workload(labs), equal)


def test_relays_with_enough_bandwidth_cost_nothing():
    rates = [1000] * 4 + [200] * 12
    relayed_s = solve_labs(add_relays(create_labs(*rates), 4))[1]
    assert relayed_s < 1.05 * solve_labs(create_labs(*rates))[1]


def solve_speeds(speeds):
    pool = PoolReport(capacity=Capacity(200, 120))
    peers = {f"p{i:02}": Heartbeat(pool=pool, speed=speed) for i, speed in enumerate(speeds)}
    return solve_labs(estimate_labs(peers, 1))[0]


def test_unmeasured_links_do_not_get_the_chunks_of_measured_ones():
    speeds = [create_speed(25e6, is_measured) for is_measured in (True, True, False, False)]
    assert list(solve_speeds(speeds).chunk_shares.values()) == pytest.approx([0.25] * 4)


@pytest.mark.parametrize(("noise", "max_ratio"), [(0.12, 1.001), (0.2, 1.25)])
def test_noise_in_the_rates_of_equal_links_drops_no_lab(noise, max_ratio):
    division = solve_speeds([create_speed(25e6 * (1 + noise * sign)) for sign in (-1, 0, 0, 1) * 4])
    labs = create_labs(*[200] * 16)
    assert len(division.shard_counts) == 16
    assert estimate_step_s(labs, create_workload(labs), division) < max_ratio * solve_labs(labs)[1]


def test_equal_labs_own_equal_shares_if_only_one_has_had_a_full_link():
    rates = [RateReport(None, 150e6)] * 3 + [RateReport(100e6, 140e6)]
    speeds = [SpeedReport(r, r, is_probed=True) for r in rates]
    assert list(solve_speeds(speeds).chunk_shares.values()) == pytest.approx([0.25] * 4)


def test_a_measured_slow_link_among_unmeasured_ones_owns_no_chunks():
    speeds = [create_speed(100e6, is_measured=False)] * 4 + [create_speed(3e6)]
    assert list(solve_speeds(speeds).chunk_shares.values()) == pytest.approx([0.25] * 4 + [0])


@pytest.mark.parametrize("contributor_count", range(1, 17))
def test_no_owner_on_an_unmeasured_link_moves_over_three_gradients(contributor_count):
    labs = {f"p{i:02}": create_lab(8 * (i < contributor_count), 4.0) for i in range(16)}
    division, _ = solve_labs(labs)
    assert len(division.shard_counts) == contributor_count
    for name, share in division.chunk_shares.items():
        own_sum_count = int(name in division.shard_counts)
        assert 1 + own_sum_count + (contributor_count - 1 - own_sum_count) * share <= 3
        assert own_sum_count + (len(labs) - 1 - own_sum_count) * share <= 3


def test_a_lab_keeps_its_share_unless_its_lan_would_lengthen_the_step_by_a_tenth():
    labs = create_labs(*[1000] * 16)
    workload = create_workload(labs, 4096, window=2)
    labs["p00"] = labs["p00"]._replace(lan=25e6)
    assert solve_step(labs, workload, labs).shard_counts["p00"] > 200
    labs["p00"] = labs["p00"]._replace(lan=20e6)
    assert "p00" not in solve_step(labs, workload, labs).shard_counts


def create_cpu_speeds(core_counts):
    return [SpeedReport(lan_bytes_per_s=125e6, cpu=CpuReport(n, 8.0, 8e-9)) for n in core_counts]


@pytest.mark.parametrize("first_core_count", [18, 6])
def test_unmeasured_links_have_the_rate_of_the_lan_so_a_slower_cpu_loses_few_chunks(
    first_core_count,
):
    division = solve_speeds(create_cpu_speeds([first_core_count, 6, 6, 3.6]))
    assert list(division.chunk_shares.values()) == pytest.approx([0.25] * 4, abs=0.05)


def test_a_peer_with_more_cores_gets_no_more_chunks_while_the_links_are_the_limit():
    division = solve_speeds(create_cpu_speeds([18, *[6] * 7]))
    assert list(division.chunk_shares.values()) == pytest.approx([1 / 8] * 8, rel=0.01)


@pytest.mark.parametrize(("slow_overrun", "shard_count"), [(1.5, 512), (1.9, 1024)])
@pytest.mark.parametrize(("window", "keeps_share"), [(1, False), (2, True)])
def test_two_open_steps_hide_a_moderate_overrun(window, keeps_share, slow_overrun, shard_count):
    peers = {}
    for index, overrun in enumerate([1.0, 1.0, 1.0, slow_overrun]):
        overruns = Overruns(tuple((step, overrun) for step in range(1, 5)), None, 8.0)
        capacity = Capacity(200, 120, Throughput(2.0, 20.0), overruns, max_open_steps=2)
        peers[f"p{index:02}"] = Heartbeat(pool=PoolReport(capacity=capacity))
    division, _ = solve_labs(estimate_labs(peers, 5), window=window, shard_count=shard_count)
    assert (division.shard_counts["p03"] == shard_count // 4) == keeps_share


@pytest.mark.parametrize(("measured_rate", "expected_rate"), [(4.7e6, 25e6), (2e6, 2e6)])
def test_a_lab_with_few_direct_links_is_slow_only_far_below_its_share(measured_rate, expected_rate):
    names = [f"p{index:02}" for index in range(16)]
    peers = dict.fromkeys(names, Heartbeat(speed=create_speed(25e6)))
    links = LinkReport(
        live_members=tuple(names[:15]), relay_names=dict.fromkeys(names[4:15], "p00")
    )
    peers["p15"] = Heartbeat(speed=create_speed(measured_rate), links=links)
    assert estimate_labs(peers, 1)["p15"].downlink == expected_rate


def test_an_unmeasured_lab_may_have_relayed_links_to_members_that_are_not_live_yet():
    peers = dict.fromkeys("abc", Heartbeat(speed=create_speed(25e6)))
    peers["d"] = Heartbeat(links=LinkReport(live_members=("a",), relay_names={"b": "a", "c": "a"}))
    assert estimate_labs(peers, 1)["d"].uplink == 25e6


def create_small_labs(megabits_per_s):
    """Each of sixteen pools computes 8 of 128 shards in 6.5 s."""
    lab = create_lab(8, 6.5, megabits_per_s * 1e6 / 8)._replace(max_open_steps=2)
    return {f"p{index:02}": lab for index in range(16)}


def test_spare_pools_rest_only_while_the_exchange_limits_the_step():
    labs = create_small_labs(200)
    division, step_s = solve_labs(labs, shard_count=128, window=2)
    equal = Division(dict.fromkeys(labs, 8), dict.fromkeys(labs, 1 / 16))
    assert step_s < 0.9 * estimate_step_s(labs, create_workload(labs, 128, 2), equal)
    assert max(division.shard_counts.values()) * 6.5 / 8 < 0.75 * step_s
    assert not find_lagging_labs(labs, create_workload(labs, 128, 2), division)
    for rate, shard_count in ((1000, 128), (200, 512)):
        division, _ = solve_labs(create_small_labs(rate), shard_count=shard_count, window=2)
        assert len(division.shard_counts) == 16


def test_noise_does_not_exchange_working_and_resting_pools():
    labs = create_small_labs(200)
    workload = create_workload(labs, 128, 2)
    names = solve_step(labs, workload, labs).shard_counts.keys()
    for name in labs.keys() - names:
        rate = 1.1 * labs[name].throughput.shards_per_s
        labs[name] = labs[name]._replace(
            throughput=labs[name].throughput._replace(shards_per_s=rate)
        )
    assert solve_step(labs, workload, labs, names).shard_counts.keys() == names
    assert solve_step(labs, workload, labs).shard_counts.keys() != names
