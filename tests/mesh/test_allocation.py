import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.planning.allocation import allocate_shards, reallocate_shards
from burstmesh.mesh.planning.step_model import LabEstimate
from burstmesh.pool.capacity import Throughput


def create_lab(core_count, shard_s, link_bytes_per_s=None):
    """Each worker is alone on one core."""
    throughput = Throughput(shard_s / 2, max(1, core_count) / shard_s)
    return LabEstimate(core_count, throughput, *[link_bytes_per_s or math.inf] * 2)


capacities = st.dictionaries(
    st.sampled_from("abcdefgh"),
    st.builds(
        create_lab,
        st.integers(0, 200),
        st.floats(0.001, 100),
        st.none() | st.floats(1e3, 1e10),
    ),
    min_size=1,
)


def count_shards(assignments):
    return {a.name: a.shards[1] - a.shards[0] for a in assignments}


@given(capacities, st.integers(1, 3200))
def test_assignments_partition_the_shards(pools, shard_count):
    ranges = [a.shards for a in allocate_shards(pools, (0, shard_count))]
    assert find_exact_cover(ranges, shard_count) == ranges


@pytest.mark.parametrize(("shard_count", "expected_slow_count"), [(32, None), (168, 4)])
def test_slow_pool_is_used_only_where_it_shortens_the_step(shard_count, expected_slow_count):
    pools = {"a": create_lab(8, 1.0), "b": create_lab(8, 1.0), "slow": create_lab(8, 10.0)}
    counts = count_shards(allocate_shards(pools, (0, shard_count)))
    assert counts.get("slow", None) == pytest.approx(expected_slow_count, abs=1)


def test_exact_cover_never_mixes_overlapping_ranges():
    assert find_exact_cover([(0, 4), (2, 6), (5, 8)], 8) is None
    assert find_exact_cover([(0, 4), (4, 6), (4, 8), (0, 2)], 8) == [(0, 4), (4, 8)]


@given(capacities, st.integers(1, 3200))
def test_reallocated_assignments_partition_the_shards(pools, shard_count):
    busy = dict.fromkeys(list(pools)[::2], 10.0)
    ranges = [a.shards for a in reallocate_shards(pools, (0, shard_count), busy)]
    assert find_exact_cover(ranges, shard_count) == ranges


def test_lost_shards_go_to_the_fewest_pools_that_end_about_as_soon_as_all():
    pools = {name: create_lab(100, 10.0) for name in "abcdefgh"}
    busy = dict.fromkeys("abcdefg", 20.0)
    assert count_shards(reallocate_shards(pools, (0, 80), busy)) == {"h": 80}
    assert count_shards(reallocate_shards(pools, (0, 80), busy | {"h": 20.0})).keys() == set("ab")
