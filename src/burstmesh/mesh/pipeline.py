"""Which uncommitted steps have a stored weight version, and which of them a pool computes.

With a gradient delay, the committed state has the weights of two steps, and an evaluated gradient
gives those of a third. The config alone selects a step's version, so this is only scheduling.
"""

from collections.abc import Callable, Collection, Sequence

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import RunConfig
from burstmesh.training.partial import StepId
from burstmesh.training.versions import WeightVersion


def map_stored_versions(
    run: RunConfig, committed_step: int, queues: Sequence[Sequence[WeightVersion]]
) -> dict[StepId, WeightVersion]:
    """`queues` has the versions of the committed state, and then those of a candidate state."""
    versions = {}
    for next_step, queue in enumerate(queues, committed_step + 1):
        for step, version in enumerate(queue, next_step):
            if can_use_stored_version(run, step, next_step):
                versions[StepId(step, version.id, get_settings_id(run.amendments, step))] = version
    return versions


def can_use_stored_version(run: RunConfig, step: int, next_step: int) -> bool:
    """Return whether a pool can compute `step` from the state before `next_step`.

    A pool replaces its workers for another model, so such a step awaits the previous gradient.
    """
    has_same_model = run.get_settings(step).model == run.get_settings(next_step).model
    return run.get_version_step(step) == step - 2 and has_same_model


def select_pool_steps(
    step_ids: Collection[StepId], latest_step: int, has_work: Callable[[StepId], bool]
) -> list[StepId]:
    """Return those of `step_ids` that have work, oldest first, even if the pool is at a later step.

    An idle pool loads the newest weights, if they follow the `latest_step` that it has loaded.
    """
    ordered = sorted(step_ids, key=lambda step_id: step_id.step)
    return list(filter(has_work, ordered)) or [s for s in ordered[-1:] if s.step > latest_step]


def get_min_committed_step(run: RunConfig, step: int) -> int:
    """Return the step that a peer must have committed to take plans and chunks of `step`.

    That is one less than a peer needs to compute it, so a late commit costs no repeated transfer.
    """
    return run.get_version_step(step) - 2
