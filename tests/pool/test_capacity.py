from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.pool.capacity import Throughput, divide_shards

THROUGHPUTS = st.builds(Throughput, st.floats(0, 100), st.floats(0.01, 100), st.floats(0, 100))


@settings(deadline=None)
@given(st.lists(THROUGHPUTS, min_size=1, max_size=6), st.integers(1, 300))
def test_no_division_ends_sooner(throughputs, shard_count):
    counts = divide_shards(dict(enumerate(throughputs)), shard_count)
    end_times = sorted(t.estimate_end_s(n + 1) for t in throughputs for n in range(shard_count))
    assert counts.total() == shard_count
    end_s = max(throughputs[index].estimate_end_s(count) for index, count in counts.items())
    assert end_s <= end_times[shard_count - 1] * (1 + 1e-9)


def test_shares_are_proportional_to_the_rates():
    throughputs = {"a": Throughput(1, 20), "b": Throughput(1, 5), "late": Throughput(9, 50)}
    assert divide_shards(throughputs, 100) == Counter(a=80, b=20)
    assert not divide_shards(throughputs, 0)
    assert not divide_shards({}, 3)
