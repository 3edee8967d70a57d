from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.planning.link_balance import (
    allocate_owners,
    assign_step,
    balance_links,
    get_link_rates,
)
from tests.mesh.test_allocation import capacities, create_lab

WORKER_COUNTS = (32, 4, 24, 4, 20, 8, 16, 8, 16, 8, 12, 8, 12, 12, 12, 4)
WAN_POOLS = {f"p{index:02}": create_lab(n, 4.0, 50e6) for index, n in enumerate(WORKER_COUNTS)}
CHUNK_SIZES = [(index, 100) for index in range(40)]


def select_names(pools, shard_count, gradient_bytes):
    majority = len(pools) // 2 + 1
    return {a.name for a in assign_step(pools, shard_count, gradient_bytes, majority)}


def get_shares(pools, contributors):
    return balance_links(get_link_rates(pools), contributors, len(pools))


def count_gradients(pools, contributors):
    """Return the traffic in the busier direction of the busiest link."""
    counts = []
    for name, share in get_shares(pools, contributors).items():
        own_sums = int(name in contributors)
        counts.append(1 + own_sums + (len(contributors) - 1 - own_sums) * share)
        counts.append(own_sums + (len(pools) - 1 - own_sums) * share)
    return max(counts)


@given(capacities, st.integers(1, 3200), st.integers(0, 10**9))
def test_assignments_partition_the_shards(pools, shard_count, gradient_bytes):
    ranges = [a.shards for a in assign_step(pools, shard_count, gradient_bytes, 1)]
    assert find_exact_cover(ranges, shard_count) == ranges


@given(capacities, st.sets(st.sampled_from("abcdefgh")), st.lists(st.integers(64, 1 << 19)))
def test_every_chunk_has_one_owner(pools, contributors, sizes):
    peer_count = len(pools.keys() | contributors)
    owners = allocate_owners(pools, contributors, list(enumerate(sizes)), peer_count)
    owned = sorted(index for chunks in owners.values() for index in chunks)
    assert owned == list(range(len(sizes)))


@pytest.mark.parametrize("fast_rate", [100e6, None])
def test_slow_link_owns_nothing_and_is_left_out(fast_rate):
    pools = {name: create_lab(8, 1.0, fast_rate) for name in "abcd"}
    pools["slow"] = create_lab(8, 1.0, 10e6)
    assert "slow" not in allocate_owners(pools, "abcd", CHUNK_SIZES, len(pools))
    assert select_names(pools, 40, 200_000_000) <= set("abcd")
    assert select_names(pools, 40, 1_000_000) == set(pools)


def test_the_traffic_of_its_pool_counts_against_a_slow_link():
    pools = {name: create_lab(12, 5.0, 50e6) for name in "abcdefg"}
    pools["slow"] = create_lab(12, 5.0, 30e6)
    assert select_names(pools, 84, 110_000_000) == set("abcdefg")


def test_the_largest_pools_compute_and_the_other_peers_own_the_chunks():
    contributors = select_names(WAN_POOLS, 128, 110_000_000)
    assert contributors == {name for name, pool in WAN_POOLS.items() if pool.core_count >= 12}
    shares = get_shares(WAN_POOLS, contributors)
    assert sum(shares[name] for name in contributors) < 0.1
    assert count_gradients(WAN_POOLS, contributors) == pytest.approx(2.05, abs=0.02)
    assert count_gradients(WAN_POOLS, WAN_POOLS) == pytest.approx(2.875, abs=0.01)


@pytest.mark.parametrize(("shard_count", "gradient_bytes"), [(200, 70_000_000), (128, 1_000_000)])
def test_all_pools_compute_without_spare_workers_or_full_links(shard_count, gradient_bytes):
    assert select_names(WAN_POOLS, shard_count, gradient_bytes) == set(WAN_POOLS)


def create_noisy_pools(rate_factors):
    return {
        name: create_lab(pool.core_count, 4.7, 50e6 * rate_factors[index % 4])
        for index, (name, pool) in enumerate(WAN_POOLS.items())
    }


@pytest.mark.parametrize("rate_factors", sorted(set(permutations((0.88, 1.0, 1.0, 1.14)))))
def test_noise_in_rates_changes_neither_contributors_nor_owners(rate_factors):
    noisy = create_noisy_pools(rate_factors)
    contributors = select_names(noisy, 128, 110_000_000)
    assert contributors == select_names(WAN_POOLS, 128, 110_000_000)
    assert get_shares(noisy, contributors) == get_shares(WAN_POOLS, contributors)


@pytest.mark.parametrize("rate_factors", sorted(set(permutations((0.82, 1.0, 1.0, 1.18)))))
def test_larger_noise_loads_no_link_more_than_a_plan_that_ignores_the_rates(rate_factors):
    noisy = create_noisy_pools(rate_factors)
    contributors = select_names(noisy, 128, 110_000_000)
    assert sum(noisy[name].core_count for name in contributors) >= 128
    assert count_gradients(noisy, contributors) <= 2 + 14 / 16  # That is, if all 16 contribute.


def test_owners_get_chunks_by_their_link_rates():
    rates = (50e6, 50e6, 50e6, 40e6, 40e6, 32e6, 32e6)
    peers = {f"p{index}": create_lab(8, 1.0, rate) for index, rate in enumerate(rates)}
    shares = get_shares(peers, ["p0", "p1"])
    assert shares["p2"] > shares["p3"] > shares["p5"]


def test_a_measured_link_among_unmeasured_ones_owns_nothing_even_if_it_contributes():
    peers = {name: create_lab(8, 1.0) for name in "abcd"} | {"slow": create_lab(8, 1.0, 3e6)}
    assert allocate_owners(peers, peers, CHUNK_SIZES, len(peers)).keys() == set("abcd")


@pytest.mark.parametrize("contributor_count", range(1, 17))
def test_no_owner_on_an_unmeasured_link_moves_over_three_gradients(contributor_count):
    pools = {f"p{index:02}": create_lab(8, 4.0) for index in range(16)}
    assert count_gradients(pools, list(pools)[:contributor_count]) <= 3
