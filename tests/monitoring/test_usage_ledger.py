"""The usage ledger's files, its periods, and the time of pilots."""

import math
from unittest.mock import Mock

import msgspec
import pytest

from burstmesh.launch import pilot_link
from burstmesh.launch.pilot_link import Allocation, PilotServer
from burstmesh.monitoring.usage_ledger import UsageLedger, UsageSample, read_samples, sum_usage
from burstmesh.pool.usage import LabTotals
from burstmesh.testbed.simulator.runtime import Process, World
from tests.support.runs import run_cli


def record_process(directory, tokens):
    ledger = UsageLedger(Process(World(0), "peer"), directory, "ada")
    ledger.update_totals(LabTotals(tokens), {})
    ledger.close({}, {})
    return ledger.own_totals.tokens


@pytest.mark.parametrize("damaged_name", ["usage.json", "usage.jsonl"])
def test_totals_survive_damage_to_either_file(tmp_path, damaged_name):
    record_process(tmp_path, 5)
    (tmp_path / damaged_name).write_bytes(b'{"unix_time":\xff')
    assert record_process(tmp_path, 7) == 12
    assert sum_usage(read_samples(tmp_path), -math.inf, math.inf)["ada"].tokens == 12


def test_adjacent_periods_add_up_and_a_restored_backup_subtracts_nothing():
    points = [(0, 0), (100, 50), (200, 10), (300, 40)]
    samples = [UsageSample(time, {"ada": LabTotals(tokens)}) for time, tokens in points]
    periods = [(-math.inf, 50), (50, 250), (250, math.inf)]
    assert [sum_usage(samples, *period)["ada"].tokens for period in periods] == [25, 40, 15]


def test_pilots_life_counts_once_across_links_and_restarts(monkeypatch):
    clock = Mock(return_value=1000.0)
    monkeypatch.setattr(pilot_link.time, "monotonic", clock)
    first, second = PilotServer(), PilotServer()
    first.handle_message("old link", Allocation("pilot", 8, age_s=3), b"")
    clock.return_value += 10
    first.handle_message("new link", Allocation("pilot", 8, age_s=13), b"")
    clock.return_value += 7
    assert first.measure_held_s() == 8 * 20
    second.counted_ages_s = dict(first.counted_ages_s)
    second.handle_message("link", Allocation("pilot", 8, age_s=100), b"")
    second.handle_close("link")
    clock.return_value += 50
    assert second.measure_held_s() == 8 * 80


@pytest.mark.parametrize(("date", "hour_count"), [("2026-03-29", 23), ("2026-10-25", 25)])
def test_date_is_a_whole_local_day_when_the_clocks_change(tmp_path, date, hour_count):
    (tmp_path / "peer.toml").write_text('name = "ada"')
    samples = [UsageSample(time, {"ada": LabTotals(time)}) for time in (0, 2 * 10**9)]
    (tmp_path / "usage.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(samples))
    options, zone = ("--since", date, "--until", date), {"TZ": "CET-1CEST,M3.5.0,M10.5.0/3"}
    output = run_cli("usage", tmp_path, "--csv", *options, environment=zone).stdout
    assert f"\nada,{3600 * hour_count}," in output


def test_ledger_of_a_moved_directory_writes_nothing_at_its_old_path(tmp_path):
    (directory := tmp_path / "ada").mkdir()
    ledger = UsageLedger(Process(World(0), "peer"), directory, "ada")
    directory.rename(tmp_path / "moved")
    directory.mkdir()
    ledger.close({}, {})
    assert not list(directory.iterdir())
