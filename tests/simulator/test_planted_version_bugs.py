"""Each test plants one bug of the gradient delay in the real code, and a checker must find it."""

from dataclasses import replace

import pytest
from msgspec import structs

from burstmesh.config.run import OptimizerConfig
from burstmesh.mesh import pipeline
from burstmesh.mesh.step import OpenSteps
from burstmesh.storage.snapshots import SnapshotFiles
from burstmesh.testbed.simulator.pipeline_check import PipelineChecker
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.training.state import TrainingState
from tests.simulator.test_planted_bugs import wrap_method


def use_newest_version(monkeypatch):
    def map_stored_versions(original, run, step, queues):
        versions = [None, *(version for queue in queues for version in queue)]
        return dict.fromkeys(original(run, step, queues), versions[-1])

    wrap_method(monkeypatch, pipeline, "map_stored_versions", map_stored_versions)


def decode_with_newest_exponents(monkeypatch):
    monkeypatch.setattr(TrainingState, "next_version", property(lambda state: state))


def omit_versions_from_snapshots(monkeypatch):
    def load(original, snapshots, header, state):
        is_loaded = original(snapshots, header, state)
        state.versions = ()
        return is_loaded

    wrap_method(monkeypatch, SnapshotFiles, "load", load)


def retract_one_step(monkeypatch):
    wrap_method(monkeypatch, OpenSteps, "list_steps", lambda f, *items: f(*items)[:1])


def never_return_to_an_older_step(monkeypatch):
    def select_pool_steps(original, step_ids, pool_step, has_work):
        return original([s for s in step_ids if s.step >= pool_step], pool_step, has_work)

    wrap_method(monkeypatch, pipeline, "select_pool_steps", select_pool_steps)


@pytest.mark.parametrize("events", [("quarantine", "restart"), ("amendment", "pool_loss")])
def test_model_check_finds_no_violation(events):
    result = PipelineChecker(3, frozenset(events)).run()
    assert result.counterexample is None, "\n".join(result.counterexample)
    assert result.chosen_count > 3


@pytest.mark.parametrize(
    ("plant_bug", "events", "violation"),
    [
        (use_newest_version, [], "other weights"),
        (decode_with_newest_exponents, [], "other exponents"),
        (omit_versions_from_snapshots, ["restart"], "P1"),
        (retract_one_step, ["quarantine"], "quarantined host"),
        (never_return_to_an_older_step, ["pool_loss"], "progress"),
    ],
)
def test_model_check_finds_the_bug(monkeypatch, plant_bug, events, violation):
    plant_bug(monkeypatch)
    assert violation in PipelineChecker(3, frozenset(events)).run().counterexample[-1]


@pytest.mark.parametrize(
    ("plant_bug", "violation"),
    [
        (use_newest_version, "is wrong for shards"),
        (decode_with_newest_exponents, "other exponents"),
        (omit_versions_from_snapshots, "gives another checksum"),
        (never_return_to_an_older_step, "progress"),
    ],
)
def test_simulator_finds_the_bug(monkeypatch, plant_bug, violation):
    """test_open_steps.py plants `retract_one_step`, which needs a directed fault."""

    def run_seed(seed):
        scenario = create_scenario(seed, 3, ["kill"])
        run = structs.replace(scenario.run, optimizer=OptimizerConfig(gradient_delay=1))
        return run_scenario(replace(scenario, run=run, snapshot_interval_steps=1)).failure or ""

    plant_bug(monkeypatch)
    assert any(violation in run_seed(seed) for seed in range(30))
