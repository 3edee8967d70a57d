"""Plans a step that no peer has begun. The last plan stays unless another is clearly better."""

import math
from collections.abc import Collection, Sequence

from burstmesh.mesh.messages import Plan, ShardAssignment
from burstmesh.mesh.planning.allocation import assign_ranges
from burstmesh.mesh.planning.solver import MIN_GAIN, interleave_chunks, solve_with_hysteresis
from burstmesh.mesh.planning.step_model import Division, Labs, Workload, estimate_step_s
from burstmesh.training.shards import ChunkSet

MAX_FORGONE_GAIN = 0.1
"""A plan changes once its steps' predicted gains beyond `MIN_GAIN` add up to this."""
REVISION_GAIN = 0.25
"""A plan that has been issued is replaced only for this gain, which takes a lost capacity."""
SHARE_GROWTH_RATIO = 1.25
"""A plan also changes if a share would, by this much: one of many labs gains few percent."""
POOL_PROBE_INTERVAL_STEPS = 8
"""A pool that is too slow for any shard computes a share this often, which nobody awaits."""


class PlanChoice:
    def __init__(self, chunk_sizes: Sequence[tuple[int, int]]) -> None:
        self.step_s = 0.0
        """The predicted time of the latest plan."""
        self._chunk_sizes = chunk_sizes
        self._forgone_gain = 0.0
        self._roles: tuple[set[str], set[str]] | None = None
        """The labs with cores and the possible owners, at the latest plan."""

    def plan_step(
        self,
        step: int,
        labs: Labs,
        workload: Workload,
        possible_owners: Collection[str],
        last_plan: Plan | None,
    ) -> tuple[list[ShardAssignment], dict[str, ChunkSet]]:
        """`last_plan` is the issued one of `step`, or else that of the previous step."""
        last = get_division(last_plan, self._chunk_sizes) if last_plan else Division({}, {})
        best = solve_with_hysteresis(labs, workload, possible_owners, last.shard_counts)
        self.step_s = estimate_step_s(labs, workload, best)
        roles = ({name for name, lab in labs.items() if lab.core_count}, set(possible_owners))
        last_pools, last_owners = self._roles or roles
        self._roles = roles if roles[0] else None
        uses_new_lab = any(n in best.shard_counts or labs[n].is_cold for n in roles[0] - last_pools)
        uses_new_lab |= any(best.chunk_shares.get(name) for name in roles[1] - last_owners)
        if (
            last_plan
            and not uses_new_lab
            and (roles[0] or last.shard_counts == best.shard_counts)
            and sum(last.shard_counts.values()) == workload.shard_count
            and last.shard_counts.keys() <= (roles[0] or labs.keys())
            and last.chunk_shares.keys() <= roles[1]
        ):
            last_s = estimate_step_s(labs, workload, last)
            if self._is_kept(last, best, 1 - self.step_s / last_s, last_plan.step == step):
                self.step_s = last_s
                if last_plan.step == step:
                    return list(last_plan.assignments), last_plan.owners
                return self._list_assignments(step, labs, workload, last, last), last_plan.owners
        self._forgone_gain = 0.0
        owners = interleave_chunks(best.chunk_shares, self._chunk_sizes)
        return self._list_assignments(step, labs, workload, best, last), owners

    def _is_kept(self, last: Division, best: Division, gain: float, is_issued: bool) -> bool:
        # A difference of one shard may come from rounding.
        grown_names = {
            name
            for name, count in best.shard_counts.items()
            if count - 1 > SHARE_GROWTH_RATIO * last.shard_counts.get(name, 0)
        }
        if is_issued:
            return gain < REVISION_GAIN and grown_names <= last.shard_counts.keys()
        self._forgone_gain = max(0.0, self._forgone_gain + gain - MIN_GAIN)
        moves_chunks = any(
            abs(best.chunk_shares.get(name, 0) - last.chunk_shares.get(name, 0))
            * len(last.chunk_shares)
            > SHARE_GROWTH_RATIO - 1
            for name in {*best.chunk_shares, *last.chunk_shares}
        )
        has_new_pool = len(best.shard_counts) > len(last.shard_counts)
        is_outdated = grown_names or moves_chunks or has_new_pool
        return self._forgone_gain < MAX_FORGONE_GAIN and not is_outdated

    def _list_assignments(
        self, step: int, labs: Labs, workload: Workload, division: Division, last: Division
    ) -> list[ShardAssignment]:
        """A probe is as large as a real share, since some pools are slow only when they are full.

        It is due at once for a cold pool, and for one that has just lost its shards.
        """
        assignments = assign_ranges(division.shard_counts)
        core_shards = workload.shard_count / max(1, sum(lab.core_count for lab in labs.values()))
        times_s = {
            n: c.throughput.estimate_end_s(core_shards * c.core_count) for n, c in labs.items()
        }
        slowest_s = max(times_s[name] for name in division.shard_counts)
        for index, (name, lab) in enumerate(labs.items()):
            is_due = (step + index) % POOL_PROBE_INTERVAL_STEPS == 0 or name in last.shard_counts
            is_slow = lab.core_count and times_s[name] > slowest_s
            if (
                (is_due or lab.is_cold)
                and is_slow
                and workload.sum_bytes < self.step_s * lab.uplink
            ):
                count = min(workload.shard_count, math.ceil(core_shards * lab.core_count))
                assignments.append(ShardAssignment(name, (0, count), is_probe=True))
        return assignments


def get_division(plan: Plan, chunk_sizes: Sequence[tuple[int, int]]) -> Division:
    sizes = dict(chunk_sizes)
    total_size = sum(sizes.values())
    return Division(
        {name: plan.count_shards(name) for name in plan.list_contributors()},
        {n: sum(sizes[i] for i in chunks) / total_size for n, chunks in plan.owners.items()},
    )
