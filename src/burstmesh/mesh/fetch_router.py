"""Routes the requests for records, gradients, snapshots and manifests, and their replies."""

from burstmesh.mesh.context import MAX_STEP, MeshContext
from burstmesh.mesh.messages import FetchReply, FetchReport, ItemKey, LogReport
from burstmesh.mesh.replication.fetch_server import FetchServer
from burstmesh.mesh.replication.head_comparison import HeadComparison
from burstmesh.mesh.replication.lone_history import is_log_in_doubt
from burstmesh.mesh.replication.manifest_download import ManifestDownloader
from burstmesh.mesh.replication.retention import Retention
from burstmesh.runtime import Buffer


class FetchRouter:
    def __init__(
        self, context: MeshContext, retention: Retention, manifests: ManifestDownloader
    ) -> None:
        self.head_comparison = HeadComparison(context)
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
        if is_log_in_doubt(context.membership) and sender != context.settings.name:
            context.neighbors.send(sender, FetchReply(key, is_found=False))
        else:
            self._server.handle_fetch(sender, key)

    def handle_reply(self, sender: str, reply: FetchReply, payload: Buffer) -> None:
        """Handle any reply but a manifest's."""
        if reply.is_found:
            self._fetched_keys.add(reply.key)
        self._context.catch_up.handle_reply(sender, reply, payload)

    def handle_link_close(self, name: str) -> None:
        self._context.catch_up.fetcher.cancel_requests(name)
        self._context.catch_up.log_exchange.handle_link_close(name)
        self._manifests.fetcher.cancel_requests(name)
        self._server.handle_link_close(name)
        self.head_comparison.handle_link_close(name)

    def build_report(self) -> FetchReport:
        retention, is_served = self._retention, not is_log_in_doubt(self._context.membership)
        return FetchReport(
            first_gradient_step=retention.first_offered_gradient_step if is_served else MAX_STEP,
            snapshot_steps=retention.offered_snapshot_steps if is_served else (),
            manifest_digests=self._manifests.present_digests,
            recipients=self._server.list_recipients(),
            fetched_item_count=len(self._fetched_keys),
            logged_step=self._context.catch_up.log_exchange.logged_step if is_served else 0,
            has_corpus=self._context.ports.corpus.has_files,
        )

    def build_log_report(self) -> LogReport:
        context, names = self._context, tuple(sorted(self.head_comparison.contradicted_names))
        return LogReport(context.control.head, context.consensus.state.is_fencing, names)
