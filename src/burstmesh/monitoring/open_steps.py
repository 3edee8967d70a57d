"""The progress of each uncommitted step whose weights this peer has."""

from collections.abc import Mapping

from burstmesh.mesh.messages import Heartbeat, Plan
from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.planning.delivery import is_assignment_finished, list_computed
from burstmesh.monitoring.status import OpenStep


def list_open_steps(node: MeshNode) -> list[OpenStep]:
    peers, replica, open_steps = node.get_peers(), node.replica, []
    last_number = max((s.step for s in replica.get_stored_versions()), default=replica.step)
    # One lab whose workers are paused has begun nonetheless, and the others take its shards.
    has_workers = any(heartbeat.pool.capacity.worker_count for heartbeat in peers.values())
    for number in range(replica.step, min(last_number, node.driver.last_step) + 1):
        step, pending = node.steps.find_step(number), set[str]()
        if step and step.plan and not step.is_complete:
            pending = _find_pending_labs(step.plan, replica.run.get_shard_count(number), peers)
        begun = {name for name, h in peers.items() if has_workers and h.pool.has_begun(number)}
        open_steps.append(
            OpenStep(
                step=number,
                is_planned=bool(step and step.plan and step.plan.assignments),
                computing_labs=sorted(pending & begun),
                queued_labs=sorted(pending - begun),
                finished_chunk_count=step.build_report().finished_mask.bit_count() if step else 0,
                chunk_count=len(replica.state.layout.gradient_chunks),
            )
        )
    return open_steps


def _find_pending_labs(plan: Plan, shard_count: int, peers: Mapping[str, Heartbeat]) -> set[str]:
    if list_computed(plan, shard_count, peers):
        return set()
    return {
        a.name
        for a in plan.assignments
        if not a.is_probe
        and not (a.name in peers and is_assignment_finished(a, plan.step, peers[a.name]))
    }
