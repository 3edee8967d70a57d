"""The time of a step under a division of its shards and chunks, for the leader and for `plan`.

With n peers, c contributors, pool sums of S bytes and a finished gradient of F bytes, a contributor
that owns the fraction f of the chunks

    sends     (1 - f) S + (n - 1) f F
    receives  (c - 1) f S + (1 - f) F

A relay also receives and sends every byte of the links that it forwards. This *exchange* overlaps
the pools' last backward pass. A peer's bytes and its optimizer pass share its cores, so their times
add up. See journal/planner.md.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeAlias

from burstmesh.pool.capacity import Throughput

UNHIDDEN_SHARE = 0.25
"""Where compute and transfer overlap, this share of the shorter one adds to the longer one."""
CODED_SHARE = 0.88
"""The size of an entropy-coded sum or finished chunk, relative to the packed one."""
BACKWARD_SHARE = 2 / 3
ROUND_TRIP_COUNT = 2
"""One for the sums and the finished chunks, and one for the vote and the plan."""
CORES = "peer's cores"


class LabEstimate(NamedTuple):
    """A lab's capacities. Each of `uplink`, `downlink` and `lan` is in bytes a second."""

    core_count: int
    throughput: Throughput
    uplink: float = math.inf
    downlink: float = math.inf
    lan: float = math.inf
    """Between the peer and its pool. The peer's interface has the higher of this and `downlink`."""
    update_s: float = 0.0
    """The peer's optimizer pass, during which the weights leave."""
    owed_s: float = 0.0
    """The passes of earlier steps that it has yet to make."""
    traffic_s_per_byte: float = 0.0
    """The time of all of the peer's cores for each byte that it sends or receives, on any link."""
    round_trip_s: float = 0.0
    relay_names: Mapping[str, str] = {}
    """For each member whose link to this lab is relayed, the relay."""
    is_cold: bool = False
    """The pool has not been measured, nor spent a step on an assignment."""
    max_open_steps: int = 1
    """With 2 and a window of 2, the pool's latency overlaps the previous step's shards."""


Labs: TypeAlias = Mapping[str, LabEstimate]
ChunkShares: TypeAlias = Mapping[str, float]


class Workload(NamedTuple):
    shard_count: int
    gradient_bytes: float
    sum_bytes: float
    weight_bytes: float
    """What a peer sends to its pool."""
    majority: int
    window: int = 1
    """The number of steps that are open at once."""


class Division(NamedTuple):
    shard_counts: Mapping[str, int]
    chunk_shares: ChunkShares


class Cost(NamedTuple):
    """Bytes or seconds, as a function of a lab's share of the chunks and of what it relays."""

    fixed: float
    per_share: float
    per_relayed_byte: float = 1.0

    def evaluate_at(self, share: float, relayed_bytes: float) -> float:
        return self.fixed + share * self.per_share + relayed_bytes * self.per_relayed_byte


def overlap_times(first_s: float, second_s: float) -> float:
    """Return the duration of two activities, of which one feeds the other."""
    return max(first_s, second_s) + UNHIDDEN_SHARE * min(first_s, second_s)


class StepModel:
    """The costs of a step in which `contributors` compute."""

    def __init__(self, labs: Labs, workload: Workload, contributors: Collection[str]) -> None:
        self.labs, self.workload, self.contributors = labs, workload, contributors
        index = min(workload.majority, len(labs)) - 1
        downlink = sorted((lab.downlink for lab in labs.values()), reverse=True)[index]
        self._download_s = workload.gradient_bytes / downlink
        self._update_s = sorted(lab.update_s for lab in labs.values())[index]
        self._round_trip_s = sorted(lab.round_trip_s for lab in labs.values())[index]
        """These three are what a majority needs."""
        self._recipient_weights = {
            name: 1.0 if 2 * lab.downlink >= downlink else 2 * lab.downlink / downlink
            for name, lab in labs.items()
        }
        """A much slower recipient takes most of its chunks after the others have theirs."""
        self._recipient_count = sum(self._recipient_weights.values())
        pools = [labs[name] for name in contributors]
        shard_s = statistics.median(max(1, p.core_count) / p.throughput.shards_per_s for p in pools)
        compute_s = statistics.median(pool.throughput.latency_s for pool in pools)
        compute_s += workload.shard_count / sum(pool.throughput.shards_per_s for pool in pools)
        self.stream_s = BACKWARD_SHARE * min(shard_s, compute_s)
        """The time between a pool's first sum and its last."""

    def count_bytes(self, name: str) -> tuple[Cost, Cost]:
        """Return what lab `name` sends to other labs, and what it receives from them."""
        gradient_bytes, sum_bytes = self.workload.gradient_bytes, self.workload.sum_bytes
        own_bytes = sum_bytes * (name in self.contributors)
        others_bytes = sum_bytes * len(self.contributors) - own_bytes
        recipient_count = self._recipient_count - self._recipient_weights[name]
        return (
            Cost(own_bytes, recipient_count * gradient_bytes - own_bytes),
            Cost(gradient_bytes, others_bytes - gradient_bytes),
        )

    def count_relayed_bytes(self, shares: ChunkShares) -> defaultdict[str, float]:
        """Return the bytes that each member forwards."""
        byte_counts = defaultdict[str, float](float)
        for owner, share in shares.items():
            for other, relay in self.labs[owner].relay_names.items() if share else ():
                if other in self.labs and relay in self.labs:
                    sum_bytes = self.workload.sum_bytes * (other in self.contributors)
                    byte_counts[relay] += share * (sum_bytes + self.workload.gradient_bytes)
        return byte_counts

    def list_owner_times(self, name: str) -> list[Cost]:
        """Return the seconds of the cores, the uplink, the downlink and the interface.

        With two open steps, the exchange of one overlaps the optimizer pass of the other.
        """
        lab, workload, (sent, received) = self.labs[name], self.workload, self.count_bytes(name)
        is_contributor = name in self.contributors
        interface = received._replace(fixed=received.fixed + workload.sum_bytes * is_contributor)
        total_bytes = sent.fixed + interface.fixed + workload.weight_bytes * is_contributor
        total = Cost(total_bytes, sent.per_share + received.per_share, 2.0)
        delay_s = ROUND_TRIP_COUNT * max(0.0, lab.round_trip_s - self._round_trip_s)
        return [
            Cost(delay_s + pass_s + size.fixed * cost, size.per_share * cost, size[2] * cost)
            for size, cost, pass_s in (
                (total, lab.traffic_s_per_byte, lab.update_s * (workload.window > 1)),
                (sent, 1 / lab.uplink, 0.0),
                (received, 1 / lab.downlink, 0.0),
                (interface, 1 / max(lab.lan, lab.downlink), 0.0),
            )
        ]

    def estimate_owner_times_s(self, shares: ChunkShares) -> dict[str, float]:
        """Return the time that each owner and each relay needs for the exchange."""
        relayed = self.count_relayed_bytes(shares)
        return {
            name: max(
                time.evaluate_at(shares.get(name, 0.0), relayed[name])
                for time in self.list_owner_times(name)
            )
            for name in self.labs
            if shares.get(name) or relayed[name]
        }

    def estimate_transfer_s(self, shares: ChunkShares) -> float:
        """Return the duration of the exchange if all sums were ready at its start."""
        return max(self._download_s, *self.estimate_owner_times_s(shares).values())

    def list_link_times_s(self, name: str) -> tuple[float, float]:
        """Return the upload and the download that any contributor needs, whatever its share."""
        lab, workload = self.labs[name], self.workload
        return (
            workload.sum_bytes * max(1 / lab.uplink, 2 * lab.traffic_s_per_byte),
            workload.gradient_bytes * max(1 / lab.downlink, lab.traffic_s_per_byte),
        )

    def list_min_times_s(self, name: str) -> dict[str, float]:
        """Return the time of each resource of a contributor that owns no chunks."""
        lab, workload = self.labs[name], self.workload
        byte_count = workload.weight_bytes + 2 * workload.sum_bytes + workload.gradient_bytes
        return {
            CORES: lab.update_s + byte_count * lab.traffic_s_per_byte,
            "uplink": workload.sum_bytes / lab.uplink,
            "downlink": workload.gradient_bytes / lab.downlink,
            "LAN": max(workload.weight_bytes, workload.sum_bytes) / lab.lan,
        }

    def estimate_min_step_s(self, name: str) -> float:
        return max(self.list_min_times_s(name).values())

    def estimate_cycle(self, name: str, transfer_s: float) -> "Cycle":
        """A contributor with a slow link starts its upload early, and gets the gradient late."""
        lab, workload = self.labs[name], self.workload
        exchange_s = overlap_times(self.stream_s, transfer_s)
        forward_s = self.stream_s * (1 / BACKWARD_SHARE - 1)
        weights_s = max(lab.update_s, workload.weight_bytes / lab.lan)
        delay_s = (
            lab.owed_s
            + (overlap_times(forward_s, weights_s) - forward_s)
            + exchange_s
            + sum(max(0.0, time_s - exchange_s) for time_s in self.list_link_times_s(name))
            + ROUND_TRIP_COUNT * max(lab.round_trip_s, self._round_trip_s)
        )
        min_s = max(transfer_s, self._update_s, self.estimate_min_step_s(name))
        hidden_s = lab.throughput.latency_s * (min(workload.window, lab.max_open_steps) > 1)
        times_s = (delay_s, min_s, hidden_s, self.list_min_times_s(name)[CORES])
        return Cycle(lab.throughput, workload.window, self.stream_s, *times_s)


class Cycle(NamedTuple):
    """The shortest step that one contributor can sustain.

    With two open steps of T seconds, the other one occupies the peer's cores for `cpu_s` / T of
    the time. That adds this share of `cpu_s` to the cycle.
    """

    throughput: Throughput
    window: int
    stream_s: float
    delay_s: float
    """The time from the pool's first sum until it has the resulting weights."""
    min_s: float
    """The time of the busiest link or CPU, which no window hides."""
    hidden_s: float
    """The part of the pool's time in which it also computes the previous step."""
    cpu_s: float

    def estimate_step_s(self, shard_count: int) -> float:
        end_s = self.throughput.estimate_end_s(shard_count)
        first_sum_s = end_s - min(self.stream_s, BACKWARD_SHARE * end_s)
        half_s = (first_sum_s + self.delay_s) / self.window / 2
        cycle_s = half_s + math.sqrt(half_s**2 + (1 - 1 / self.window) * self.cpu_s**2)
        return max(self.min_s, end_s - self.hidden_s, cycle_s)

    def count_shards(self, step_s: float) -> int:
        """Return the most shards with which `estimate_step_s` is at most `step_s`."""
        latency_s, shards_per_s, min_end_s = self.throughput
        first_sum_s = (
            self.window * step_s - self.delay_s - (self.window - 1) * self.cpu_s**2 / step_s
        )
        end_s = min(first_sum_s + self.stream_s, first_sum_s / (1 - BACKWARD_SHARE))
        end_s = min(end_s, step_s + self.hidden_s)
        if step_s < self.min_s or end_s < max(min_end_s, latency_s):
            return 0
        return int(shards_per_s * (end_s - latency_s))


def estimate_step_s(labs: Labs, workload: Workload, division: Division) -> float:
    model = StepModel(labs, workload, division.shard_counts)
    transfer_s = model.estimate_transfer_s(division.chunk_shares)
    counts = division.shard_counts
    return max(model.estimate_cycle(n, transfer_s).estimate_step_s(counts[n]) for n in counts)
