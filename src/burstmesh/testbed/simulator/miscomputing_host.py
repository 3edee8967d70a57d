"""A machine that miscomputes in a simulated pool, and the bound on its wrong steps."""

import math
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.testbed.simulator.machine import Machine
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.training.fixed_point import GradientRangeError

MiscomputationKind: TypeAlias = Literal["wrong_stage", "wrong_sums", "outliers", "range_errors"]
"""A wrong stage also changes the boundary values. Range errors come with a wrong stage."""

_CANARY_INTERVAL_SHARDS = 2


class MiscomputingHost:
    """Every present and future worker of `machine` computes the same wrong results.

    A wrong sum may be delivered only while the pool trusts that machine, and within the bound of
    its canaries, or of its samples if the fault `needs_real_data`.
    """

    def __init__(
        self,
        simulation: PoolSimulation,
        machine: Machine,
        kind: MiscomputationKind,
        needs_real_data: bool,
    ) -> None:
        self._simulation, self._machine, self._kind = simulation, machine, kind
        world, launcher = simulation.world, simulation.launcher
        self._stage_index = world.random.randrange(simulation.scaled_model.layout.stage_count)
        self._first_wrong_step: int | None = None
        self._machine_count = len(launcher.machines)
        self._needs_real_data = needs_real_data
        self._failed_workers: set[SimulatedWorker] = set()
        world.record_event(f"fault:{kind}", machine.name)
        on_message = launcher.on_message

        def handle_message(worker: SimulatedWorker, *arguments: object) -> None:
            self._update_worker(worker)
            on_message(worker, *arguments)  # type: ignore[arg-type]

        launcher.on_message, launcher.on_load = handle_message, self._update_worker
        simulation.allows_wrong_sum = self._allows_wrong_sum

    @property
    def _is_distrusted(self) -> bool:
        records = self._simulation.pool.manager.ledger.records
        recorded = (*records.quarantines, *records.exclusions)
        return any(record.host == self._machine.host for record in recorded)

    def handle_reboot(self, machine: Machine) -> None:
        """A new boot id starts a new turn of audits."""
        if machine is self._machine:
            self._first_wrong_step = None

    def _update_worker(self, worker: SimulatedWorker) -> None:
        if worker.machine is not self._machine or not (compute := worker.compute):
            return
        world, kind = self._simulation.world, self._kind
        compute.is_canary_wrong = lambda _: not self._needs_real_data
        if kind in ("wrong_stage", "range_errors"):
            compute.wrong_stage_index = self._stage_index
        else:
            compute.corrupt_values = self._corrupt_values
        if kind == "range_errors" and worker not in self._failed_workers:
            self._failed_workers.add(worker)
            compute.next_error = GradientRangeError(0) if world.draw_boolean(0.4) else None

    def _corrupt_values(self, values: NDArray[np.int64]) -> None:
        values[0] ^= 1 << 50 if self._kind == "outliers" else 1

    def _allows_wrong_sum(self, step: int) -> bool:
        simulation = self._simulation
        fraction = simulation.pool.context.config.audit_fraction
        if fraction == 1 or self._is_distrusted:
            return False
        self._first_wrong_step = self._first_wrong_step or step
        if not fraction:
            return True
        if not self._needs_real_data:
            return step < self._first_wrong_step + _CANARY_INTERVAL_SHARDS
        audits_per_step = min(1, fraction * simulation.scaled_model.run.batch.sequences)
        return step <= self._first_wrong_step + math.ceil(self._machine_count / audits_per_step)
