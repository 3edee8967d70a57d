"""Keeps the leader from proposing sums that their pool may still retract.

A pool streams its sums before it has checked the whole assignment. An announcement of a later doubt
could arrive after the proposal, or die with its peer. So a lab opens a hold before its first sum
leaves, and releases it once no doubt is left. Every sum, finished chunk and heartbeat carries all
holds that its sender knows, so whoever has a term also has that term's hold.

A term's contributor travels in the same way. So a restarted peer can withdraw the sums of its
earlier processes without knowing of any: only an epoch that turns out to have one is replaced.
"""

from collections.abc import Collection, Iterator, Mapping

from msgspec.structs import replace

from burstmesh.mesh.messages import HoldId, HoldSet, Withdrawal

MAX_HOLD_S = 60.0
"""A complete gradient waits this long for a release, and is then computed again."""
UNKNOWN_CONTRIBUTOR = ""
"""The contributor of chunks from a record's gradient, since a record names none."""


class StepHolds:
    """The holds of one epoch of one step. A release is final."""

    def __init__(self, hold_ids: Iterator[HoldId]) -> None:
        """No other process may use any of `hold_ids`."""
        self.known = HoldSet()
        self.own_id: HoldId | None = None
        self._hold_ids = hold_ids
        self._absent_since: dict[HoldId, float] = {}
        self._blocking_since: float | None = None

    @property
    def is_held(self) -> bool:
        return bool(self.known.open_ids)

    def merge_holds(self, holds: HoldSet) -> None:
        if holds != self.known:
            released_ids = self.known.released_ids | holds.released_ids
            open_ids = (self.known.open_ids | holds.open_ids) - released_ids
            contributor_ids = self.known.contributor_ids | holds.contributor_ids
            self.known = HoldSet(open_ids, released_ids, contributor_ids, self.known.withdrawals)
            self.merge_withdrawals(holds.withdrawals)

    def merge_withdrawals(self, withdrawals: frozenset[Withdrawal]) -> None:
        if not withdrawals <= self.known.withdrawals:
            epochs = dict(sorted(self.known.withdrawals | withdrawals))
            self.known = replace(self.known, withdrawals=frozenset(epochs.items()))

    def add_contributor(self, name: str) -> None:
        contributor_id = (name, dict(self.known.withdrawals).get(name, 0))
        if contributor_id not in self.known.contributor_ids:
            self.merge_holds(HoldSet(contributor_ids=frozenset([contributor_id])))

    def list_due_withdrawals(self, includes_unknown: bool) -> list[Withdrawal]:
        """Return the withdrawals that cover a sum of this epoch.

        With `includes_unknown`, each of them covers the chunks of UNKNOWN_CONTRIBUTOR.
        """
        contributor_ids = self.known.contributor_ids
        is_unknown = includes_unknown and (UNKNOWN_CONTRIBUTOR, 0) in contributor_ids
        return [
            (name, epoch)
            for name, epoch in sorted(self.known.withdrawals)
            if is_unknown or any(n == name and e < epoch for n, e in contributor_ids)
        ]

    def set_own_hold(self, is_held: bool) -> bool:
        """Open or release this lab's hold. Return whether that is a change."""
        if is_held == (self.own_id is not None):
            return False
        if self.own_id is None:
            self.own_id = next(self._hold_ids)
            self.merge_holds(HoldSet(open_ids=frozenset([self.own_id])))
        else:
            self.merge_holds(HoldSet(released_ids=frozenset([self.own_id])))
            self.own_id = None
        return True

    def find_expiry(
        self,
        announced_ids: Mapping[str, HoldId | None],
        live_names: Collection[str],
        is_complete: bool,
        now: float,
        timeout_s: float,
    ) -> str | None:
        """Return why a release is no longer expected, if it is not.

        `announced_ids` has the own hold of each member that this peer hears, and `live_names` also
        those that they hear. `is_complete` is the gradient's.
        """
        absent_ids = self.known.open_ids.difference(announced_ids.values(), [self.own_id])
        self._absent_since = {i: self._absent_since.get(i, now) for i in absent_ids}
        absent_s = now - min(self._absent_since.values(), default=now)
        if absent_s > timeout_s or any(name not in live_names for name, _ in absent_ids):
            return "a lab has become unreachable before it confirmed its sums"
        if not (is_complete and self.is_held):
            self._blocking_since = None
        elif self._blocking_since is None:
            self._blocking_since = now
        elif now - self._blocking_since > MAX_HOLD_S:
            return f"a lab has not confirmed its sums within {MAX_HOLD_S:.0f} s"
        return None
