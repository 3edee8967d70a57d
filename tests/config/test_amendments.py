import tomllib

import pytest

from burstmesh.config.fingerprint import get_config_fields
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.errors import InputError
from tests.support.runs import create_run

WEB = {"name": "web", "files": ["corpus/train-0.bin"], "weight": 0.7}
CODE = {"name": "code", "files": "corpus/train-1.bin", "weight": 0.3}


def test_settings_accumulate_and_leave_the_identity_unchanged(tmp_path):
    amendments = [
        {"from_step": 3, "batch": {"sequences": 9}, "optimizer": {"learning_rate": 0.5}},
        {"from_step": 6, "steps": 12, "evaluation": {"files": "held.bin", "sequences": 2}},
        {"from_step": 8, "optimizer": {"weight_decay": 0.0}, "evaluation": {"interval_steps": 5}},
    ]
    run = create_run(tmp_path, amendments=amendments)
    assert get_config_fields(run) == get_config_fields(create_run(tmp_path))
    assert run.last_step == 12
    assert [run.get_shard_count(step) for step in range(1, 13)] == [7, 7, *[9] * 7, 11, 9, 11]
    optimizer = run.get_settings(8).optimizer
    assert (optimizer.learning_rate, optimizer.weight_decay, optimizer.warmup_steps) == (0.5, 0, 2)


def test_formatted_config_loads_back_and_accepts_an_appended_amendment(tmp_path):
    renamed = {"name": "all", "files": "corpus/train-*.bin", "weight": 1}
    added = {"name": "new", "files": ['say "a"/é.bin'], "weight": 2}
    amendments = [
        {"from_step": 2, "data": {"sources": [renamed, added]}, "skip_batches": 1},
        {"from_step": 3, "data": {"sources": [{"name": "all", "weight": 1}]}},
    ]
    for run in (create_run(tmp_path), create_run(tmp_path, amendments=amendments)):
        path = tmp_path / "copy.toml"
        path.write_text(format_run_config(run))
        assert load_run_config(path) == run
        assert tomllib.loads(path.read_text() + "[[amendments]]\nfrom_step = 4\nsteps = 9\n")
    assert [a.data.sources[0].stream_name for a in run.amendments] == ["default"] * 2


@pytest.mark.parametrize(
    ("amendments", "expected_message"),
    [
        ([{"from_step": 2}], "changes no key"),
        ([{"steps": 9}], r"missing key amendments\[0\].from_step"),
        ([{"from_step": 2, "seed": 9}], r"unknown key amendments\[0\].seed; .* batch.sequences"),
        ([{"from_step": 2, "optimizer": {"eps": 1.0}}], r"unknown key amendments\[0\].optimizer"),
        ([{"from_step": 2, "data": {"sources": [{**WEB, "x": 1}]}}], "are name, files, weight"),
        ([{"from_step": 2, "batch": {"sequences": 0}}], "batch.sequences = 0"),
        ([{"from_step": 2, "precision": "full"}], 'cannot change from "mixed" to "full"'),
        ([{"from_step": 7, "steps": 9}], "never reached, because steps = 5"),
        ([{"from_step": 6, "skip_batches": 1}], "steps = 5 must be at least from_step"),
        ([{"from_step": 3, "steps": 9}, {"from_step": 3, "steps": 8}], "greater than the previous"),
        ([{"from_step": 2, "evaluation": {"sequences": 1}}], "missing key evaluation.files"),
        ([{"from_step": 2, "optimizer": {"schedule": "wsd"}}], "needs optimizer.decay_steps"),
        ([{"from_step": 2, "data": {"sources": [{"name": "a", "weight": 1}]}}], "needs files"),
        ([{"from_step": 2, "data": {"sources": [{**WEB, "name": "default"}]}}], "a new name"),
    ],
)
def test_invalid_amendment_is_named(tmp_path, amendments, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_run(tmp_path, amendments=amendments)


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"data": {"sources": [WEB]}}, "exclude each other"),
        ({"data": {"files": None}}, "missing key data.files"),
        ({"data": {"files": None, "sources": [WEB, WEB]}}, "repeats the name"),
        ({"data": {"files": None, "sources": [{**WEB, "weight": 0}]}}, "every weight is 0"),
        ({"data": {"files": None, "sources": [{**WEB, "weight": -1}]}}, "weight = -1"),
        ({"optimizer": {"decay_steps": 2}}, 'needs optimizer.schedule = "wsd"'),
        ({"optimizer": {"schedule": "wsd", "decay_steps": 4}}, "= 6 exceeds steps = 5"),
        ({"optimizer": {"min_learning_rate": 1.0}}, "exceeds optimizer.learning_rate"),
    ],
)
def test_invalid_sources_or_schedule_are_named(tmp_path, overrides, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_run(tmp_path, **overrides)


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"precision": "full"}, 'precision cannot change from "full" to "int8"'),
        ({"model": {"engine": "torch"}}, 'precision = "int8" needs model.engine = "native"'),
    ],
)
def test_run_that_cannot_change_to_int8_is_named(tmp_path, overrides, expected_message):
    with pytest.raises(InputError, match=rf"from_step = 2\): {expected_message}"):
        create_run(tmp_path, amendments=[{"from_step": 2, "precision": "int8"}], **overrides)


def test_weights_are_part_of_the_identity(tmp_path):
    runs = [
        create_run(tmp_path, data={"files": None, "sources": [WEB, {**CODE, "weight": weight}]})
        for weight in (0.3, 0.4)
    ]
    assert get_config_fields(runs[0]) != get_config_fields(runs[1])
