import textwrap

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.peer.reference import run_reference
from burstmesh.training.schedule import get_learning_rate
from tests.support.runs import append_text, create_run, read_log, run_cli, write_run


@pytest.mark.parametrize("peer_count", [1, 2])
def test_a_diverged_run_halts_with_each_agreeing_lab_also_after_a_restart(tmp_path, peer_count):
    run_path = write_run(tmp_path, steps=20, optimizer={"learning_rate": 1e20, "warmup_steps": 0})
    options = ["--dir", tmp_path / "mesh", "--peers", peer_count, "--workers", 2]
    for _ in range(2):
        error = run_cli("local", run_path, *options, expected_status=2, timeout_s=120).stderr
        assert "the run has diverged" in error
        assert all(f"peer-{index}: step" in error for index in range(peer_count))
    assert 0 < len(read_log(tmp_path / "mesh" / "peer-0")) < 20


SCHEDULES = [
    {"schedule": "cosine"},
    {"schedule": "constant"},
    {"schedule": "linear", "min_learning_rate": 5e-3},
    {"schedule": "wsd", "decay_steps": 30, "min_learning_rate": 1e-3},
    {"schedule": "cosine", "warmup_steps": 38},
]


def get_advised_tables(message):
    return textwrap.dedent(message.partition("for example,\n")[2].partition("Then run")[0])


@pytest.mark.parametrize("optimizer", SCHEDULES)
def test_advice_divides_the_rate_of_every_later_step(tmp_path, optimizer):
    """The amendments of steps 34 and 39 are harmless, and that of step 36 is the cause."""
    amendments = [
        {"from_step": 34, "steps": 45, "optimizer": {"learning_rate": 8e-3}},
        {"from_step": 36, "optimizer": {"learning_rate": 1e25}},
        {"from_step": 39, "batch": {"sequences": 3}},
    ]
    settings = {"steps": 40, "model": {"layers": 1}, "batch": {"sequences": 32}}
    settings["optimizer"] = optimizer
    with pytest.raises(InputError, match="--step 32") as caught:
        run_reference(create_run(tmp_path, **settings, amendments=amendments), tmp_path / "run", 1)
    healthy = create_run(tmp_path, **settings, amendments=amendments[::2])
    run_path = write_run(tmp_path, **settings)
    append_text(run_path, get_advised_tables(str(caught.value)))
    rescued = load_run_config(run_path)
    assert (rescued.last_step, rescued.get_settings(45).batch.sequences) == (45, 3)
    for step in range(1, 46):
        expected = get_learning_rate(healthy, step) / (4 if step > 32 else 1)
        assert get_learning_rate(rescued, step) == pytest.approx(expected)
