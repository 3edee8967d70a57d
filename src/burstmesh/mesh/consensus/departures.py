"""Which members of a fork never vote, although its labs have seen different departures.

Until a peer knows an incarnation, it adopts the longest list of departed members that it hears of.
The first one to announce an incarnation gives those members ABSENT and all others 0. Incarnations
merge by their maximum and are durable before any reply, so:

- An absent member never votes. It counts as a recovered one that has replied.
- A lab that forks after that announcement changes nothing.
- If two first announcements differ, a member is absent only if both say so. A voter that has
  counted it as absent then recovers again, without that credit.

A member can thus vote only after a first start's count of peers has stored that it is present.
Every majority includes one of those, whose messages make the rest of it recover again.
"""

import msgspec
from msgspec.structs import replace

from burstmesh.mesh.consensus.paxos import Incarnations

ABSENT = -1


class Departures(msgspec.Struct, frozen=True):
    fork_names: tuple[str, ...] = ()
    """The members at the fork's step that no later step has changed. Empty in any other run."""
    departed_names: tuple[str, ...] = ()
    """Those whose keys the parent had dropped when some lab forked."""

    def merge_departed(self, names: tuple[str, ...]) -> "Departures":
        """A union of two lists could leave no majority, which each of them does."""
        longest = max(self.departed_names, names, key=lambda item: (len(item), item))
        return replace(self, departed_names=longest)

    def complete_incarnations(self, incarnations: Incarnations) -> Incarnations:
        initial = {name: ABSENT if name in self.departed_names else 0 for name in self.fork_names}
        return initial | incarnations

    def list_absent_names(self, incarnations: Incarnations) -> tuple[str, ...]:
        completed = self.complete_incarnations(incarnations)
        return tuple(name for name in self.fork_names if completed[name] == ABSENT)
