"""The work for a list of amendments is linear in its length. It is counted, never timed."""

import sys

import pytest
from msgspec.structs import replace

from burstmesh.config.amendments import find_dropped_streams, find_first_change
from burstmesh.config.run import Amendment, DataChange, DataSource, OptimizerChange
from burstmesh.config.settings_checks import complete_amendments
from burstmesh.data.mixture import get_data_position
from tests.support.runs import create_run


def count_events(function, *arguments):
    """Return the number of executed lines, calls and returns."""

    def trace_event(*_):
        nonlocal event_count
        event_count += 1
        return trace_event

    event_count, previous_tracer = 0, sys.gettrace()
    sys.settrace(trace_event)
    try:
        function(*arguments)
    finally:
        sys.settrace(previous_tracer)
    return event_count


def change_rate(step):
    return Amendment(from_step=step, optimizer=OptimizerChange(learning_rate=1e-3))


def add_source(step):
    source = DataSource(name=f"source-{step}", files=(f"/corpus/{step}.bin",), weight=1)
    return Amendment(from_step=step, data=DataChange(sources=(source,)))


@pytest.mark.parametrize(
    ("create_amendment", "function"),
    [
        (change_rate, complete_amendments),
        (add_source, complete_amendments),
        (change_rate, lambda run: get_data_position(run, run.steps)),
        (change_rate, lambda run: find_first_change(run.amendments, run.amendments[:-1])),
        (change_rate, lambda run: find_dropped_streams(run, 0)),
    ],
    ids=["validation", "added sources", "data position", "first change", "dropped streams"],
)
def test_work_is_linear_in_the_amendments(tmp_path, create_amendment, function):
    run, amendments = create_run(tmp_path, steps=1000), tuple(map(create_amendment, range(2, 602)))
    short, long = (replace(run, amendments=amendments[:count]) for count in (300, 600))
    assert count_events(function, long) < 2.1 * count_events(function, short)
