"""The processes and the memory of a lab's hosts, as their pilots would choose them."""

import math

import msgspec
from msgspec.structs import replace

from burstmesh.config.launcher import MIN_AGGREGATED_WORKERS
from burstmesh.config.run import RunConfig
from burstmesh.launch.host_plan import PILOT_BYTES, HostPlan, create_host_plan
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_largest_stage_bytes
from burstmesh.planning.hardware import Hardware, Lab
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.cache_plans import plan_mapping_worker
from burstmesh.worker.roles import AGGREGATOR_ROLE


class HostSetup(msgspec.Struct, frozen=True, kw_only=True):
    worker_count: int
    aggregator_count: int
    cache_count: int
    memory_bytes: int
    fastest_memory_bytes: int
    """What the pilot needs for the fastest setup."""

    @property
    def max_open_steps(self) -> int:
        return max(1, self.aggregator_count)

    def adapt_plan(self, run: RunConfig, layout: Layout, plan: MemoryPlan) -> MemoryPlan:
        """Return the plan of its workers, in which the weights of caches count as kept."""
        if not self.cache_count:
            return plan
        stage_bytes = get_largest_stage_bytes(layout, run.precision)
        return replace(plan_mapping_worker(plan, stage_bytes), keeps_weights=True)


def plan_host(
    settings: RunConfig, layout: Layout, plan: MemoryPlan, hardware: Hardware, lab: Lab
) -> HostSetup:
    worker_count = math.ceil(hardware.describe_hosts(lab, plan.max_threads).workers_per_host)
    host_plan = HostPlan(())
    if worker_count > 1:
        host_plan = create_host_plan(replace(settings, amendments=()), 1, layout, plan)
    roles = host_plan.choose_roles(worker_count, hardware.host_memory_bytes - PILOT_BYTES)
    aggregator_count = roles.count(AGGREGATOR_ROLE) or int(worker_count >= MIN_AGGREGATED_WORKERS)
    shared_bytes = plan.weight_bytes * plan.keeps_weights
    process_bytes = sum(plan.get_budgets().values()) - shared_bytes
    sizes = {option.roles: option.get_needed_bytes(worker_count) for option in host_plan.options}
    sizes[()] = shared_bytes + (worker_count + aggregator_count) * process_bytes
    return HostSetup(
        worker_count=worker_count,
        aggregator_count=aggregator_count,
        cache_count=len(roles) - roles.count(AGGREGATOR_ROLE),
        memory_bytes=sizes[roles] + PILOT_BYTES,
        fastest_memory_bytes=next(iter(sizes.values())) + PILOT_BYTES,
    )
