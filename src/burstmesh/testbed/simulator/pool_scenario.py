"""The pool that a seed stands for: a scaled-down copy of the 355M model, from step 1 on.

Seeds cover every cap from the smallest up, sums up to their widest, and mean worker lifetimes from
50 steps down to 2. In most seeds, one machine flips bits or miscomputes. In half of them, one
machine is cut off from the other workers for a while, or has a slow link. In some seeds with a
miscomputing machine, machines also reboot.
"""

import dataclasses
import math
import random
from functools import cache
from typing import get_args

from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import BatchConfig, DataConfig, ModelConfig, Precision, RunConfig
from burstmesh.model.engines import create_engine
from burstmesh.model.stage import Engine
from burstmesh.model.weights import get_weight_bytes
from burstmesh.testbed.simulator.host_faults import (
    HostFaultInjector,
    HostFaultKind,
    readmit_all_hosts,
)
from burstmesh.testbed.simulator.host_reboots import schedule_reboots
from burstmesh.testbed.simulator.link_faults import LinkFault, LinkFaultKind
from burstmesh.testbed.simulator.miscomputing_host import MiscomputationKind, MiscomputingHost
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scaled_model import MAX_SHARD_BITS, ScaledModel, get_typical_bits
from burstmesh.testbed.simulator.workers import Naming, WorkerProfile
from burstmesh.testbed.worker_faults import STANDARD_FAULTS
from burstmesh.worker.cache_plans import count_caches
from burstmesh.worker.planner import get_smallest_cap, plan_memory

SHARD_S = 13.0
STEP_COUNT = 3
MAX_STALL_STEPS = 12
"""The peer must acknowledge some byte within this many expected step times."""
FIRST_TOTALS_SEED = 1_000_000
"""From this seed on, hosts with aggregators compute several rounds, and so keep running totals."""
FIRST_OVERLAP_SEED = 2_000_000
"""From this seed on, two steps are also open at once. In some seeds, only some hosts hold both."""
FIRST_CACHE_SEED = 2 * FIRST_OVERLAP_SEED
"""From this seed on, those hosts also have weight caches."""
_LARGEST_CAP_BYTES = 4 << 30


def create_target_run(sequence_count: int, precision: Precision = "mixed") -> RunConfig:
    model = ModelConfig(
        family="gpt2",
        layers=24,
        width=1024,
        heads=16,
        kv_heads=16,
        ffn_width=4096,
        vocab_size=50257,
        context_length=1024,
        tie_embeddings=True,
    )
    batch, data = BatchConfig(sequences=sequence_count), DataConfig(files=("training",))
    return RunConfig(steps=STEP_COUNT, precision=precision, model=model, data=data, batch=batch)


@cache
def get_target_engine(precision: Precision) -> Engine:
    return create_engine(create_target_run(1, precision))


class PoolScenario:
    def __init__(self, seed: int) -> None:
        generator = random.Random(f"pool {seed}")
        choose = generator.choice
        precision: Precision = "full" if generator.random() < 0.2 else "mixed"
        variant_generator = random.Random(f"pool variant {seed}")
        if precision == "mixed" and variant_generator.random() < 0.25:
            precision = "int8"
        self._link_fault = variant_generator.choice([None, None, *get_args(LinkFaultKind)])
        worker_count = choose([2, 3, 4, 6, 8, 12, 16])
        shard_count = max(1, round(worker_count * choose([0.3, 0.64, 0.64, 0.75, 1, 1, 2])))
        if has_totals := seed >= FIRST_TOTALS_SEED:
            shard_count = min(36, shard_count * choose([3, 4, 6]))
        run, engine = create_target_run(shard_count, precision), get_target_engine(precision)
        smallest_cap = get_smallest_cap(run, engine)
        ratio = (_LARGEST_CAP_BYTES / smallest_cap) ** generator.random()
        cap_bytes = choose([smallest_cap, 2 * 10**9, *[round(smallest_cap * ratio)] * 4])
        if has_totals:
            cap_bytes = choose([cap_bytes, 2 * 10**9, 2 * 10**9, _LARGEST_CAP_BYTES])
        bits = [get_typical_bits(precision, step) for step in range(STEP_COUNT + 1)]
        if generator.random() < 0.4:  # A loss spike.
            bits[generator.randint(2, STEP_COUNT)] = generator.uniform(bits[1], MAX_SHARD_BITS)
        plan = plan_memory(run, engine, cap_bytes)
        scaled_model = ScaledModel(run, engine, plan, SHARD_S, 28, bits.__getitem__)
        profile = dataclasses.replace(
            scaled_model.create_profile(choose([600, 2400])),
            workers_per_machine=choose([0, 1, 1, 3, 6]),
            core_count=choose([4, 8]),
            max_cost_factor=choose([1, 2]),
            has_host_aggregators=generator.random() < 0.5,
            leaf_probability=choose([0, 0, 0, 0.3, 1]),
            aggregator_count=choose([0, 0, 2]),
            can_map_memory=generator.random() < 0.9,
        )
        if profile.workers_per_machine == 0:
            profile = dataclasses.replace(profile, core_count=worker_count)
        config = PoolConfig(
            workers=worker_count,
            fan_in=choose([2, 4, 16]),
            audit_fraction=choose([0.01, 0.01, 0.3]),
        )
        if has_totals:
            config = replace(config, fan_in=None)
            profile = dataclasses.replace(
                profile, workers_per_machine=choose([2, 3]), core_count=2, has_host_aggregators=True
            )
        self._exchange_steps = choose([0.0, 0.3]) if seed >= FIRST_OVERLAP_SEED else None
        if self._exchange_steps is not None:
            profile = dataclasses.replace(profile, version_counts=choose([(2,), (2,), (2, 1, 0)]))
        if seed >= FIRST_CACHE_SEED:
            sizes = [get_weight_bytes(chunk, precision) for chunk in engine.layout.chunks]
            cache_count = min(4, count_caches(plan, sizes)) or 1
            profile = dataclasses.replace(
                profile, cache_count=cache_count, version_counts=choose([(1,), (2,), (2, 1)])
            )
        self.expected_step_s = _estimate_step_s(scaled_model, profile, worker_count, max(bits))
        lifetime_steps = choose([50, 50, 10, 4, 2])
        faults = replace(
            STANDARD_FAULTS, mean_lifetime_steps=lifetime_steps, step_seconds=self.expected_step_s
        )
        naming: Naming = choose([profile.naming, *get_args(Naming)])
        profile = dataclasses.replace(profile, naming=naming)
        host_fault = choose([None, None, *get_args(HostFaultKind)])
        fault_rates = (choose([0.02, 0.3]), choose([1, 3, 8]))
        self._miscomputation: MiscomputationKind | None = None
        # Two workers of a pool's only machine would confirm each other.
        if 0 < profile.workers_per_machine < worker_count and generator.random() < 0.4:
            host_fault, self._miscomputation = None, choose(get_args(MiscomputationKind))
            config = replace(config, audit_fraction=choose([0.01, 0.3, 0.9, 1.0]))
        # Clones and pods have no boot id of their own.
        can_reboot = bool(self._miscomputation) and naming in ("distinct", "shared")
        self._has_reboots = can_reboot and variant_generator.random() < 0.5
        self._needs_real_data = variant_generator.random() < 0.7
        self.simulation = PoolSimulation(scaled_model, config, profile, faults, seed=seed)
        self._injector = HostFaultInjector(self.simulation, host_fault, *fault_rates)
        self.description = (
            f"{shard_count} shards, cap {cap_bytes >> 20} MiB, {precision}, "
            f"bits {[round(value) for value in bits[1:]]}, lifetime {lifetime_steps} steps of "
            f"{self.expected_step_s:.0f} s, host fault {host_fault or self._miscomputation}, "
            f"link fault {self._link_fault}, reboots {self._has_reboots}, "
            f"needs real data {self._needs_real_data}, {config}, {profile}"
        )

    def run(self) -> None:
        if self._miscomputation:
            simulation, machines = self.simulation, self.simulation.launcher.machines
            manager, worker_count = simulation.pool.manager, simulation.pool.context.config.workers
            simulation.wait_until(lambda: len(manager.list_computing()) == worker_count)
            machine = self._injector.faulty_machine = simulation.world.random.choice(machines)
            host = MiscomputingHost(
                simulation, machine, self._miscomputation, self._needs_real_data
            )
            if self._has_reboots:
                schedule_reboots(simulation, machine, self.expected_step_s, host.handle_reboot)
        if self._link_fault:
            LinkFault(self.simulation, self._link_fault, self.expected_step_s)
        self._repair_hosts()
        max_stall_s = MAX_STALL_STEPS * self.expected_step_s
        if self._exchange_steps is None:
            for _ in range(STEP_COUNT):
                self.simulation.run_step(max_stall_s)
        else:
            exchange_s = self._exchange_steps * self.expected_step_s
            self.simulation.run_overlapped_steps(STEP_COUNT, exchange_s, max_stall_s)
        if errors := self.simulation.network.protocol_errors:
            raise ViolationError("protocol", errors[0])

    def _repair_hosts(self) -> None:
        """Once no trusted host is left, an operator removes a miscomputing one, and readmits."""
        simulation, machine = self.simulation, self._injector.faulty_machine
        if readmit_all_hosts(simulation.pool) and self._miscomputation and machine:
            simulation.world.record_event("fault:repair", machine.name)
            simulation.launcher.remove_machine(machine)
        simulation.world.call_later(self.expected_step_s / 2, self._repair_hosts)


def _estimate_step_s(
    scaled_model: ScaledModel, profile: WorkerProfile, worker_count: int, bits: float
) -> float:
    """Return the longest of the times for computing, for a machine's link and for the peer's."""
    shard_count, plan = scaled_model.run.batch.sequences, scaled_model.plan
    round_count = math.ceil(shard_count / worker_count)
    contention = max(1, profile.workers_per_machine / (profile.core_count or 1))
    compute_s = round_count * SHARD_S * profile.max_cost_factor * contention
    if not profile.workers_per_machine:
        return compute_s
    sizes = [
        get_weight_bytes(chunk, scaled_model.run.precision) for chunk in scaled_model.layout.chunks
    ]
    weight_bytes = sum(sizes)
    read_count = 1 if plan.keeps_weights else 2 * round_count * profile.workers_per_machine
    machine_bytes = read_count * weight_bytes + 2 * scaled_model.layout.size * bits / 8
    is_direct = profile.leaf_probability or not plan.relay_bytes
    peer_bytes = machine_bytes * (shard_count if is_direct else 1)
    return max(
        compute_s, machine_bytes / profile.bytes_per_s, peer_bytes / scaled_model.scale_rate(1000)
    )
