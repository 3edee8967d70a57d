"""Attributes the time in which a computed gradient waits for one lab's links to that lab."""

from collections import defaultdict

from burstmesh.mesh.transfer_wait import TransferWait
from burstmesh.monitoring.step_metrics import LastPool


class LinkDelays:
    def __init__(self, now: float) -> None:
        self._sampled_at = now
        self._delays_s: defaultdict[tuple[str, str, str], float] = defaultdict(float)
        """Those of the current step, by the `lab`, `machine` and `cause` of a `LastPool`."""

    def add_sample(self, wait: TransferWait | None, now: float) -> None:
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        match wait:
            case TransferWait([sender], [recipient]):
                self._delays_s[sender, f"to {recipient}", "link"] += elapsed_s
            case TransferWait([sender], _):
                self._delays_s[sender, "peer", "uplink"] += elapsed_s
            case TransferWait(_, [recipient]):
                self._delays_s[recipient, "peer", "downlink"] += elapsed_s

    def close_step(self, step: int, now: float, unix_time: float) -> list[LastPool]:
        """Return the longest delay of `step`, if it had any."""
        longest = sorted(self._delays_s.items(), key=lambda item: item[1])[-1:]
        self._delays_s.clear()
        self._sampled_at = now
        return [LastPool(step, round(unix_time, 3), *key, round(s, 3)) for key, s in longest]
