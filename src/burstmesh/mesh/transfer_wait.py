"""Finds the links on which a step's gradient waits, once its shards are computed.

A chunk's owner may itself be waiting for a sum, so each owner reports the senders that it awaits.
"""

from typing import NamedTuple

from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.planning.delivery import list_awaited_senders, list_computed


class TransferWait(NamedTuple):
    senders: list[str]
    recipients: list[str]


def find_transfer_wait(node: MeshNode) -> TransferWait | None:
    """Return the ends of the links that delay this peer's gradient. None while pools compute."""
    step, own_name, peers = node.replica.step, node.settings.name, node.get_peers()
    if not (plan := node.steps.get_plans().get(step)) or own_name not in peers:
        return None
    if not (computed := list_computed(plan, node.replica.run.get_shard_count(step), peers)):
        return None
    contributors = {assignment.name for assignment in computed}
    own_report, links = peers[own_name].get_step_report(step), set()
    for owner in plan.owners.keys() & peers.keys():
        heartbeat = peers[owner]
        missing_mask = plan.owners[owner].mask & ~own_report.finished_mask
        if missing_mask & (finished_mask := heartbeat.get_finished_mask(step)):
            links.add((owner, own_name))
        if missing_mask & ~finished_mask:
            indices = heartbeat.awaited_senders.get(step, ())
            senders = tuple(name for i, name in enumerate(node.membership.names) if i in indices)
            if owner == own_name:
                senders = list_awaited_senders(plan, owner, own_report)
            links |= {(sender, owner) for sender in contributors.intersection(senders) - {owner}}
    ends = [sorted(set(names)) for names in zip(*links, strict=True)]
    return TransferWait(*ends) if links else None
