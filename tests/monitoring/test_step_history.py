"""The dashboard's curves, from a metrics file that grows, repeats steps and has damage."""

import json
from types import SimpleNamespace

import pytest

from burstmesh.monitoring.step_history import MAX_POINT_COUNT, Curve, StepHistory


def format_line(step, **fields):
    line = {"step": step, "loss": step / 10, "held_out_loss": None, "tokens": 60, "duration_s": 2}
    return json.dumps(line | fields) + "\n"


def append_text(directory, text):
    with (directory / "metrics.jsonl").open("a") as stream:
        stream.write(text)


def test_long_run_is_reduced_to_means(tmp_path):
    lines = (format_line(step, duration_s=1 + 4 * (step % 2)) for step in range(1, 100_001))
    append_text(tmp_path, "".join(lines))
    curves = StepHistory(tmp_path).get_curves(100_000)
    assert len(curves.loss.steps) == MAX_POINT_COUNT and curves.loss.steps[-1] == 100_000
    assert curves.loss.values[0] == pytest.approx(5.05)
    assert set(curves.tokens_per_second.values) == {20}  # The mean of the rates would be 36.
    assert curves.held_out_loss.steps == []


def test_curves_follow_a_file_with_damage_and_repeated_steps(tmp_path):
    history = StepHistory(tmp_path)
    assert history.get_curves(9).loss.steps == []
    append_text(tmp_path, format_line(1, held_out_loss=7) + '{"st\n' + format_line(2)[:20])
    assert history.get_curves(9).loss.steps == [1]
    append_text(tmp_path, format_line(2)[20:] + format_line(1, is_timed=False))
    append_text(tmp_path, format_line(3, is_timed=False))
    curves = history.get_curves(9)
    assert (curves.loss.steps, curves.tokens_per_second.steps) == ([1, 2, 3], [1, 2])
    assert (curves.held_out_loss.steps, curves.held_out_loss.values) == ([1], [7])
    assert history.get_curves(2).loss.steps == [1, 2]
    (tmp_path / "metrics.jsonl").write_text(format_line(4))
    assert history.get_curves(9).loss.steps == [1, 2, 3, 4]


def test_missed_steps_have_the_logged_loss_or_a_gap(tmp_path):
    append_text(tmp_path, format_line(1) + format_line(5))
    history, records = StepHistory(tmp_path), {4: SimpleNamespace(loss=9, held_out_loss=8)}
    history.read_record = records.get
    curves = history.get_curves(5)
    assert curves.loss == Curve([1, 2, 4, 5], [0.1, None, 9, 0.5])
    assert curves.tokens_per_second == Curve([1, 2, 5], [30, None, 30])
    assert curves.held_out_loss == Curve([4], [8])
    records.update(dict.fromkeys((2, 3), records[4]))
    assert history.get_curves(5).loss.values == [0.1, 9, 9, 9, 0.5]


@pytest.mark.parametrize("first_new_step", [4, 9])
def test_steps_that_a_restore_has_discarded_are_not_plotted(tmp_path, first_new_step):
    """The log has other steps from 4 on. The peer has fetched those before `first_new_step`."""
    losses = [step / 10 + (step >= 4) for step in range(10)]
    append_text(tmp_path, "".join(map(format_line, range(1, 9))))
    history, read_steps = StepHistory(tmp_path), []

    def read_record(step):
        read_steps.append(step)
        return SimpleNamespace(loss=losses[step], held_out_loss=None)

    history.read_record = read_record
    assert history.get_curves(3).loss.values == losses[1:4] and read_steps == [3]
    for step in range(first_new_step, 10):
        fields = {"loss": losses[step], "duration_s": 1, "is_timed": step > first_new_step}
        append_text(tmp_path, format_line(step, **fields))
    curves = history.get_curves(9)
    assert curves.loss.values == losses[1:]
    assert curves.tokens_per_second.values.count(30) == 3
