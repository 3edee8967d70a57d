"""Runs seeds, in parallel, and reports the outcome of each."""

import logging
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from burstmesh.testbed.simulator.pool_scenario import PoolScenario
from burstmesh.testbed.simulator.runtime import ViolationError, World
from burstmesh.testbed.simulator.scenario import Scenario
from burstmesh.testbed.simulator.simulation import Simulation

InputT = TypeVar("InputT")


@dataclass(frozen=True)
class Outcome:
    seed: int
    peer_count: int
    failure: str | None
    """Starts with the broken promise, "progress", "protocol" or "exception"."""
    step_count: int
    simulated_s: float
    event_count: int
    counters: Counter[str]


class _TraceHandler(logging.Handler):
    def __init__(self, world: World) -> None:
        super().__init__()
        self._world = world

    def emit(self, record: logging.LogRecord) -> None:
        self._world.record_event("log", record.getMessage())


def run_scenario(scenario: Scenario, trace: Callable[[str], None] | None = None) -> Outcome:
    """`trace` receives a line for each message, event, fault and log record."""
    simulation = Simulation(scenario)
    world, failure = simulation.world, _capture_failure(simulation.world, simulation.run, trace)
    counts = (len(simulation.checker.records), world.time, world.event_count, world.counters)
    return Outcome(scenario.seed, len(scenario.pool_configs), failure, *counts)


def run_pool_seed(seed: int, trace: Callable[[str], None] | None = None) -> Outcome:
    scenario = PoolScenario(seed)
    world = scenario.simulation.world
    failure = _capture_failure(world, scenario.run, trace)
    counts = (scenario.simulation.step_id.step, world.time, world.event_count, world.counters)
    return Outcome(seed, 1, failure and f"{failure}\n  {scenario.description}", *counts)


def _capture_failure(
    world: World, run: Callable[[], None], trace: Callable[[str], None] | None
) -> str | None:
    logger, failure = logging.getLogger("burstmesh"), None
    world.trace = trace
    saved_settings = logger.handlers, logger.propagate, logger.level
    logger.handlers, logger.propagate = [_TraceHandler(world)], False
    logger.setLevel(logging.INFO if trace else logging.CRITICAL)
    try:
        run()
    except ViolationError as error:
        failure = f"{error} (at {world.time:.4f} s)"
    except Exception as error:
        name = world.current_process.name if world.current_process else "the simulator"
        frames = "".join(traceback.format_tb(error.__traceback__)[-4:])
        failure = f"exception: {error!r} in {name} (at {world.time:.4f} s)\n{frames}"
    finally:
        logger.handlers, logger.propagate, level = saved_settings
        logger.setLevel(level)
    return failure


def run_in_parallel(
    run: Callable[[InputT], Outcome], inputs: Iterable[InputT], process_count: int
) -> Iterator[Outcome]:
    executor = ProcessPoolExecutor(process_count)
    try:
        yield from executor.map(run, inputs)
    finally:
        executor.shutdown(cancel_futures=True)
