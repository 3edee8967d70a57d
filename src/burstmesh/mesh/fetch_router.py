"""Routes the requests for records, gradients, snapshots and manifests, and their replies."""

from burstmesh.mesh.context import MAX_STEP, MeshContext
from burstmesh.mesh.messages import FetchReply, FetchReport, ItemKey
from burstmesh.mesh.replication.fetch_server import FetchServer
from burstmesh.mesh.replication.head_comparison import HEAD_HASH_BYTES, HeadComparison
from burstmesh.mesh.replication.log_exchange import COPY_TAG
from burstmesh.mesh.replication.lone_history import check_fetched_records, is_log_in_doubt
from burstmesh.mesh.replication.manifest_download import ManifestDownloader
from burstmesh.mesh.replication.repair import REPAIR_TAG, decode_records
from burstmesh.mesh.replication.restored_log import RestoredLog
from burstmesh.mesh.replication.retention import Retention
from burstmesh.runtime import Buffer


class FetchRouter:
    def __init__(
        self, context: MeshContext, retention: Retention, manifests: ManifestDownloader
    ) -> None:
        self.head_comparison = HeadComparison(context)
        self.restored_log = RestoredLog(context)
        self._context = context
        self._retention = retention
        self._manifests = manifests
        self._server = FetchServer(
            context.runtime,
            context.store,
            context.replica,
            retention,
            context.neighbors,
            context.ports.manifests,
        )
        self._fetched_keys: set[ItemKey] = set()

    def start_step(self) -> None:
        self._fetched_keys.clear()

    def handle_fetch(self, sender: str, key: ItemKey) -> None:
        context = self._context
        is_in_doubt = is_log_in_doubt(context.membership) and sender != context.settings.name
        is_for_catch_up = key.kind == "records" and key.digest != REPAIR_TAG
        heartbeat = context.neighbors.received.get(sender)
        # A former lone member that has trained apart learns that only from a fetched record.
        is_for_catch_up &= not (heartbeat and heartbeat.membership.is_lone)
        if is_for_catch_up and sender != context.settings.name and self.restored_log.is_withheld:
            if key.digest != COPY_TAG:  # LogExchange would not repeat a refused request.
                context.neighbors.send(sender, FetchReply(key, is_found=False))
        elif is_in_doubt or self.head_comparison.is_fetch_refused(sender):
            context.neighbors.send(sender, FetchReply(key, is_found=False))
        else:
            self._server.handle_fetch(sender, key)

    def handle_reply(self, sender: str, reply: FetchReply, payload: Buffer) -> None:
        """Handle any reply but a manifest's."""
        if reply.is_found:
            self._fetched_keys.add(reply.key)
            if reply.key.kind == "records" and is_log_in_doubt(self._context.membership):
                check_fetched_records(self._context.store.log, decode_records(payload))
        self._context.catch_up.handle_reply(sender, reply, payload)

    def handle_link_close(self, name: str) -> None:
        self._context.catch_up.fetcher.cancel_requests(name)
        self._context.catch_up.log_exchange.handle_link_close(name)
        self._manifests.fetcher.cancel_requests(name)
        self._server.handle_link_close(name)
        self.head_comparison.handle_link_close(name)

    def build_report(self) -> FetchReport:
        retention, is_served = self._retention, not is_log_in_doubt(self._context.membership)
        opponents = tuple(self.restored_log.list_opponents())
        has_usable_log = is_served and not opponents
        is_withheld = self.restored_log.is_withheld
        is_served &= not is_withheld
        return FetchReport(
            first_gradient_step=retention.first_offered_gradient_step if is_served else MAX_STEP,
            snapshot_steps=retention.offered_snapshot_steps if is_served else (),
            manifest_digests=self._manifests.present_digests,
            recipients=self._server.list_recipients(),
            fetched_item_count=len(self._fetched_keys),
            logged_step=self._context.catch_up.log_exchange.logged_step if has_usable_log else 0,
            head_hash=self._context.replica.head.record_hash[:HEAD_HASH_BYTES],
            is_restored=self._context.consensus.is_restored,
            is_withheld=is_withheld,
            opponents=opponents,
            quorum_heads=self.restored_log.build_quorum_heads(),
        )
