"""A simulated peer's cores, which its optimizer pass and its bytes share, with stolen time.

The defaults are fitted to sixteen labs with the 341M Llama. See journal/replay.md.
"""

import math
import random
from collections import deque
from dataclasses import dataclass
from functools import partial

MAX_PASS_CORES = 7.5
PROCESS_SHARE = 0.86
"""Of a saturated machine's cores. The kernel and the network tunnel take the rest."""
SATURATED_STOLEN_RATIO = 0.8
"""The stolen share of a machine whose cores are all busy, over its mean stolen share."""
STOLEN_DEVIATION = 0.4
STOLEN_CORRELATION_S = 20.0
"""Both describe the logarithm of the stolen share."""
PREVIEW_SHARE = 0.9
"""Of a pass's CPU time. The rest verifies its inputs, after the last weights have left."""
UNCONTENDED_CORES = 6.0
"""With fewer delivered cores, a pass slows the data path in proportion."""
PATH_CORES = 4.5
"""With fewer, a data path without priority is slower in proportion between the passes too."""


@dataclass(frozen=True)
class PeerCosts:
    pass_cpu_s: float = 39.0
    cpu_s_per_gb: float = 12.7
    path_mb_per_s: float = 115.0
    """The most that the data path moves in each direction, on all links together."""
    path_stolen_exponent: float = 1.5
    """That rate falls with this power of the share of time that is not stolen."""
    pass_path_ratio: float = 0.4
    """The factor on that rate during a pass. From 1 on, the bytes have priority over the pass."""


class PeerMachine:
    """Call `advance_time` in each tick. `scale` is the real bytes for each simulated one."""

    def __init__(self, peer, costs, scale, core_count, stolen_share=0.0, cost_factor=1.0, seed=0):
        self.costs, self.core_count, self.cost_factor = costs, core_count, cost_factor
        self._peer, self._scale, self._mean_stolen_share = peer, scale, stolen_share
        self._random = random.Random(f"{seed} {peer.name}")
        self._stolen_state = self._random.gauss(0, 1)
        self._jobs = deque()
        """The remaining CPU seconds of each job of the pass, and the call that starts it."""
        self._pass_job_count = 0
        self._submit_unmetered, peer.process.submit = peer.process.submit, self._submit_job

    def get_path_rate(self):
        """Return simulated bytes a second."""
        costs, cores = self.costs, self._get_delivered_cores()
        rate = costs.path_mb_per_s * (1 - self._get_stolen_share()) ** costs.path_stolen_exponent
        if costs.pass_path_ratio < 1:
            pass_ratio = costs.pass_path_ratio * min(1.0, cores / UNCONTENDED_CORES)
            rate *= pass_ratio if self._jobs else min(1.0, cores / PATH_CORES)
        cpu_rate = 1000 * cores / (2 * costs.cpu_s_per_gb * self.cost_factor)
        return 1e6 * min(rate, cpu_rate) / self._scale

    def advance_time(self, elapsed_s, byte_count):
        """`byte_count` is what the peer has sent and received in that time, on all links."""
        weight = math.exp(-elapsed_s / STOLEN_CORRELATION_S)
        noise = self._random.gauss(0, math.sqrt(1 - weight**2))
        self._stolen_state = weight * self._stolen_state + noise
        delivered_s = elapsed_s * self._get_delivered_cores()
        cpu_s = byte_count * self._scale * 1e-9 * self.costs.cpu_s_per_gb * self.cost_factor
        while self._jobs and cpu_s < delivered_s:
            remaining_s, start_job = self._jobs.popleft()
            if remaining_s > delivered_s - cpu_s:
                self._jobs.appendleft((remaining_s - (delivered_s - cpu_s), start_job))
                cpu_s = delivered_s
            else:
                cpu_s += remaining_s
                start_job()
        self._peer.process.cpu_s += cpu_s

    def _get_stolen_share(self):
        factor = math.exp(STOLEN_DEVIATION * self._stolen_state - STOLEN_DEVIATION**2 / 2)
        return min(0.6, self._mean_stolen_share * factor)

    def _get_delivered_cores(self):
        cores = PROCESS_SHARE * min(self.core_count, MAX_PASS_CORES)
        return cores * (1 - SATURATED_STOLEN_RATIO * self._get_stolen_share())

    def _submit_job(self, queue, *arguments, **options):
        """A pass has two jobs for each chunk: first all previews, and then all verifications."""
        start_job, node = (
            partial(self._submit_unmetered, queue, *arguments, **options),
            self._peer.node,
        )
        if not queue.startswith("state-"):
            return start_job()
        if not (node and node.replica.is_evaluating):
            self._pass_job_count = 0
            return self._jobs.append((0.0, start_job)) if self._jobs else start_job()
        chunk_count = len(node.replica.state.layout.chunks)
        self._pass_job_count += 1
        share = PREVIEW_SHARE if self._pass_job_count <= chunk_count else 1 - PREVIEW_SHARE
        cpu_s = self.costs.pass_cpu_s * self.cost_factor * share / chunk_count
        return self._jobs.append((cpu_s, start_job))
