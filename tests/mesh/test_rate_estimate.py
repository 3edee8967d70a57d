"""The estimates of a link, from traces of its ticks."""

import pytest

from burstmesh.mesh.planning.rate_estimate import LanRate, LinkRate

TICK_S = 0.2
RATE = 25e6


def add_ticks(link_rate, tick_count, bytes_per_s, is_saturated):
    for _ in range(tick_count):
        link_rate.add_tick(TICK_S, round(bytes_per_s * TICK_S), is_saturated)
    return link_rate.report.bytes_per_s


def test_a_collapse_replaces_a_peak_at_once_and_a_recovery_replaces_it_again():
    link_rate = LinkRate()
    assert add_ticks(link_rate, 20, RATE, False) is None
    assert add_ticks(link_rate, 5, RATE / 3, True) is None
    assert add_ticks(link_rate, 5, RATE / 3, True) == pytest.approx(RATE / 3)
    assert add_ticks(link_rate, 5, RATE, False) == pytest.approx(RATE)


@pytest.fixture
def link_rate():
    link_rate = LinkRate()
    assert add_ticks(link_rate, 50, RATE, True) == pytest.approx(RATE)
    return link_rate


def test_short_backlogs_and_backlogs_without_bytes_give_no_estimate():
    link_rate = LinkRate()
    for _ in range(20):
        add_ticks(link_rate, 10, RATE, False)
        assert add_ticks(link_rate, 3, RATE, True) is None
    assert add_ticks(link_rate, 500, 0, True) is None


def test_bursts_of_acknowledgements_do_not_raise_the_estimate(link_rate):
    for _ in range(20):
        add_ticks(link_rate, 1, 2.6 * RATE, False)
        assert add_ticks(link_rate, 20, RATE, False) == pytest.approx(RATE)


def test_only_a_lasting_backlog_lowers_the_estimate(link_rate):
    assert add_ticks(link_rate, 500, 0.6 * RATE, False) == pytest.approx(RATE)
    assert add_ticks(link_rate, 15, 0.6 * RATE, True) == pytest.approx(RATE)
    assert add_ticks(link_rate, 70, 0.6 * RATE, True) == pytest.approx(0.6 * RATE)
    assert add_ticks(link_rate, 5, 0.1 * RATE, True) == pytest.approx(0.6 * RATE)
    assert add_ticks(link_rate, 5, 0.1 * RATE, True) == pytest.approx(0.1 * RATE)


@pytest.mark.parametrize("ratio", [1.5, 5])
def test_a_higher_rate_raises_the_estimate_without_a_backlog(link_rate, ratio):
    assert add_ticks(link_rate, 30, ratio * RATE, False) == pytest.approx(ratio * RATE)


def test_a_link_that_a_probe_cannot_fill_is_unmeasured(link_rate):
    link_rate.start_probe()
    link_rate.finish_probe(has_backlog=False)
    assert add_ticks(link_rate, 1, 0, False) is None


@pytest.mark.parametrize(
    ("phases", "expected_rate"),
    [
        ([(10, 125e6, True), (50, 1e4, False)], 125e6),
        ([(50, 20e6, False)], None),
        ([(10, 125e6, False), (50, 1e6, True)], None),
        ([(1, 1e9, False), (50, 1e4, True)], None),
    ],
    ids=["full link", "slow optimizer", "one slow host", "one frozen worker"],
)
def test_the_lan_is_measured_only_if_it_is_the_bottleneck(phases, expected_rate):
    lan = LanRate()
    for tick_count, bytes_per_s, has_backlog in phases:
        for _ in range(tick_count):
            lan.add_tick(TICK_S, round(bytes_per_s * TICK_S), has_backlog)
    lan.end_step(350_000_000, 12.0)
    assert lan.bytes_per_s == pytest.approx(expected_rate)
