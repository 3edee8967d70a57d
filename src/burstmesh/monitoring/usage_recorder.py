"""Feeds a running peer's measurements into its usage ledger."""

from collections.abc import Mapping

from msgspec.structs import replace

from burstmesh.launch.pilot_link import PilotServer
from burstmesh.mesh.messages import Heartbeat
from burstmesh.monitoring.core_ledger import CoreLedger
from burstmesh.monitoring.step_metrics import StepMetrics
from burstmesh.monitoring.usage_ledger import UsageLedger
from burstmesh.net.member_network import MemberNetwork
from burstmesh.pool.usage import LabTotals, PoolUsage, UsageMeter


class UsageRecorder:
    def __init__(
        self, ledger: UsageLedger, meter: UsageMeter, pilots: PilotServer, network: MemberNetwork
    ) -> None:
        self.ledger, self.core_ledger = ledger, CoreLedger(ledger.restored.unlogged)
        self._token_count = 0
        self._meter, self._pilots, self._network = meter, pilots, network

    def get_pool_usage(self) -> PoolUsage:
        return replace(self._meter.get_usage(), run_totals=self.ledger.own_totals)

    def add_step(self, metrics: StepMetrics, own_name: str) -> None:
        """An outdated plan can credit shards that another lab has computed."""
        if own_work := metrics.labs.get(own_name):
            delivered_count = self._meter.get_usage().shard_counts.get(metrics.step, 0)
            shard_count = min(own_work.shard_count, delivered_count)
            self._token_count += shard_count * metrics.tokens // metrics.shard_count

    def sample_usage(self, peers: Mapping[str, Heartbeat]) -> None:
        announced = {name: heartbeat.pool.usage.run_totals for name, heartbeat in peers.items()}
        self.ledger.update_totals(self._measure_totals(), announced)
        self.ledger.save_if_due(self._pilots.counted_ages_s, self.core_ledger.unlogged)

    def close(self) -> None:
        self.ledger.update_totals(self._measure_totals(), {})
        self.ledger.close(self._pilots.counted_ages_s, self.core_ledger.unlogged)

    def _measure_totals(self) -> LabTotals:
        useful_s, transport = self._meter.get_usage().totals.useful_s, self._network.transport
        relayed_bytes = self._network.relay_server.forwarded_bytes
        sent_bytes, received_bytes = transport.get_byte_counts("member")
        mesh_bytes = sent_bytes + relayed_bytes, received_bytes + relayed_bytes
        held_s = self._meter.launched_held_s + self._pilots.measure_held_s()
        pool_bytes = transport.get_byte_counts("worker")
        return LabTotals(self._token_count, held_s, useful_s, *mesh_bytes, *pool_bytes)
