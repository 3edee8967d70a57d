"""The log of a lone member that has missed a change of members, as after a restored backup.

It may have committed steps of its own since. Only a comparison with a member's log can tell.
"""

from burstmesh.mesh.consensus.membership import Membership


def is_log_in_doubt(membership: Membership) -> bool:
    """Such a peer serves no step, since its recipient could not tell a second history."""
    return len(membership.members) == 1 and membership.is_member and membership.is_outdated
