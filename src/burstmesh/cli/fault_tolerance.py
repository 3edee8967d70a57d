"""Describes which failures of hosts a mesh tolerates."""

from collections.abc import Sequence

from burstmesh.config.members import Member
from burstmesh.mesh.consensus.paxos import get_majority


def describe_fault_tolerance(members: Sequence[Member], standalone_names: Sequence[str]) -> str:
    """One running relay connects all running members. Without any, each of them is alone."""
    majority = get_majority(len(members))
    spare_count = len(members) - majority
    relay_names = [*(member.name for member in members if member.address), *standalone_names]
    outbound_count = sum(not member.address for member in members)
    lines = [f"A step needs {majority} of the {len(members)} members."]
    failure_count = spare_count
    if outbound_count > 1:
        failure_count = min(spare_count, len(relay_names) - 1)
        lines.append(
            f"The {outbound_count} members without an address reach each other while one of these "
            f"relays runs: {', '.join(relay_names)}."
        )
    if not spare_count:
        lines.append("The failure of any member stalls the run.")
    elif not failure_count:
        lines.append(f"The failure of {relay_names[0]} stalls the run.")
    else:
        lines.append(f"The run tolerates the failure of any {failure_count} of its hosts.")
    if failure_count < spare_count:
        lines.append(
            f"While a relay runs, {spare_count} of the members may fail. To tolerate the failure "
            f"of any {spare_count}, the mesh needs {spare_count + 1} relays: give more members an "
            "address, or add --relay NAME=HOST:PORT."
        )
    return "\n".join(lines)
