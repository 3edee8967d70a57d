"""Runs seeds, in parallel, and reports the outcome of each."""

import logging
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import Scenario
from burstmesh.testbed.simulator.simulation import Simulation


@dataclass(frozen=True)
class Outcome:
    seed: int
    peer_count: int
    failure: str | None
    """Starts with the broken promise, "progress" or "exception"."""
    step_count: int
    simulated_s: float
    event_count: int
    counters: Counter[str]


class _TraceHandler(logging.Handler):
    def __init__(self, simulation: Simulation) -> None:
        super().__init__()
        self._world = simulation.world

    def emit(self, record: logging.LogRecord) -> None:
        self._world.record_event("log", record.getMessage())


def run_scenario(scenario: Scenario, trace: Callable[[str], None] | None = None) -> Outcome:
    """`trace` receives a line for each message, event, fault and log record."""
    simulation, failure = Simulation(scenario), None
    world, logger = simulation.world, logging.getLogger("burstmesh")
    world.trace = trace
    saved_settings = logger.handlers, logger.propagate, logger.level
    logger.handlers, logger.propagate = [_TraceHandler(simulation)], False
    logger.setLevel(logging.INFO if trace else logging.CRITICAL)
    try:
        simulation.run()
    except ViolationError as error:
        failure = f"{error} (at {world.time:.4f} s)"
    except Exception as error:
        name = world.current_process.name if world.current_process else "the simulator"
        frames = "".join(traceback.format_tb(error.__traceback__)[-4:])
        failure = f"exception: {error!r} in {name} (at {world.time:.4f} s)\n{frames}"
    finally:
        logger.handlers, logger.propagate, level = saved_settings
        logger.setLevel(level)
    peer_count, step_count = len(scenario.pool_configs), len(simulation.checker.records)
    return Outcome(
        scenario.seed,
        peer_count,
        failure,
        step_count,
        world.time,
        world.event_count,
        world.counters,
    )


def run_scenarios(scenarios: Iterable[Scenario], process_count: int) -> Iterator[Outcome]:
    executor = ProcessPoolExecutor(process_count)
    try:
        yield from executor.map(run_scenario, scenarios)
    finally:
        executor.shutdown(cancel_futures=True)
