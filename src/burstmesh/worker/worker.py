"""A worker's state machine: follows its peer's orders, and reports its own state."""

import traceback
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.runtime import Buffer, Link, Runtime, Timer
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.partial import Partial
from burstmesh.worker import messages
from burstmesh.worker.attempt import Attempt, AttemptContext
from burstmesh.worker.checkpoint_store import CheckpointStore
from burstmesh.worker.compute import Compute, Job
from burstmesh.worker.connections import Connections
from burstmesh.worker.messages import AttemptOrder, Orders, Report, Setup
from burstmesh.worker.outbox import Outbox, Source
from burstmesh.worker.planner import SOCKET_BYTES
from burstmesh.worker.reducer import Reducer
from burstmesh.worker.swarm import Swarm
from burstmesh.worker.weight_cache import WeightCache
from burstmesh.worker.weight_server import WeightServer

_CHECKPOINT_TIMEOUT_S = 1.0


class Worker:
    """Handles all links of a worker that has received its Setup."""

    def __init__(
        self,
        runtime: Runtime,
        setup: Setup,
        layout: Layout,
        compute: Compute,
        peer_link: Link,
        dial: Callable[[str], Link],
    ) -> None:
        plan = setup.plan
        checkpoint_bytes = (plan.transfer_bytes - SOCKET_BYTES) // 2
        self._runtime = runtime
        self._plan = plan
        self._layout = layout
        self._compute = compute
        self._peer_link = peer_link
        self._connections = Connections(runtime, peer_link, dial)
        self._cache = WeightCache(layout, setup.run.precision, plan.weight_bytes)
        is_evicting = not plan.keeps_weights
        # Compressed copies borrow from the reduction budget, which is unused until the first sum.
        self._weight_server = WeightServer(
            len(layout.chunks), plan.reduction_bytes // 4, is_evicting
        )
        self._odd_streams = self._weight_server.odd_streams
        self._swarm = Swarm(
            runtime, self._cache, self._odd_streams, self._connections, peer_link, is_evicting
        )
        self._outbox = Outbox(runtime, self._connections)
        self._reducer = Reducer(
            runtime, layout, plan.reduction_bytes // 4, plan.reduction_bytes // 2, self._forward_sum
        )
        self._checkpoints = CheckpointStore(checkpoint_bytes)
        self._context = AttemptContext(runtime, compute, self._connections, self, checkpoint_bytes)
        self._attempts: dict[int, Attempt] = {}
        self._orders: Orders | None = None
        self._epoch = self._step = self._probed_epoch = 0
        self._timer: Timer | None = None
        self._last_report: Report | None = None
        self._reported_at = 0.0
        self._send_report()

    def hand_off(self, on_done: Callable[[], None]) -> bool:
        """Save the running attempt's next boundary. Return whether `on_done` is to be expected."""
        return any(attempt.hand_off(on_done) for attempt in self._attempts.values())

    def get_buffer_bytes(self) -> dict[str, int]:
        """Return how much is held under each of the memory plan's budgets."""
        return {
            "weight_bytes": sum(map(len, self._cache.buffers.values())),
            "retention_bytes": self._get_retained_bytes() + self._odd_streams.held_bytes,
            "reduction_bytes": min(self._reducer.held_bytes, self._plan.reduction_bytes),
        }

    def close(self) -> None:
        self._orders = None
        for attempt in self._attempts.values():
            attempt.cancel()

    def handle_open(self, link: Link) -> None:
        self._connections.handle_open(link)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        is_from_peer = link is self._peer_link
        match message:
            case messages.Have():
                self._swarm.handle_have(link, message)
            case messages.WeightRequest() | messages.WeightCancel():
                self._weight_server.handle_message(link, message)
            case messages.Weights():
                if is_from_peer:
                    self._advance_epoch(message.epoch)
                self._swarm.handle_weights(link, message, payload)
                self._compute.notify_job()
            case messages.Sum():
                self._odd_streams.reset(0)
                self._reducer.handle_sum(link, message, payload)
                self._request_acknowledgements()
            case messages.Credit():
                self._outbox.handle_credit(link, message)
                self._suppress_received_chunks(message.source_id)
            case messages.Offer():
                self._reducer.handle_offer(link, message)
            case messages.Boundary(attempt_id=None):
                self._checkpoints.handle_boundary(message, payload)
            case messages.Boundary() | messages.CheckpointReply():
                if attempt := self._attempts.get(message.attempt_id or 0):
                    attempt.handle_checkpoint_message(link, message, payload)
            case messages.CheckpointRequest():
                self._checkpoints.handle_request(link, message)
            case messages.Digests() if is_from_peer:
                self._advance_epoch(message.epoch)
                if message.epoch == self._epoch:
                    self._swarm.handle_digests(message)
            case Orders() if is_from_peer:
                self._follow_orders(message)
            case _:
                raise ProtocolError(f"a worker does not accept {type(message).__name__} here")
        self._start_timer()

    def handle_close(self, link: Link) -> None:
        self._connections.handle_close(link)
        self._swarm.handle_close(link)
        self._weight_server.handle_close(link)
        self._outbox.handle_close(link)
        self._reducer.handle_close(link)
        for attempt in self._attempts.values():
            attempt.handle_close(link)
        self._start_timer()

    def handle_weights_needed(self, chunk_index: int) -> None:
        if self._cache.use_chunk(chunk_index):
            self._update_budgets()
            self._swarm.exchange_chunks()

    def handle_attempt_sum(self, attempt_id: int, gradient_index: int, packed: Buffer) -> None:
        if source := self._outbox.sources.get(attempt_id):
            self._odd_streams.reset(0)
            self._outbox.add_sum(attempt_id, gradient_index, packed)
            self._update_budgets()
            if not source.streams and len(source.sums) == 1:
                self._send_report()  # The progress makes the peer assign routes.
            self._request_acknowledgements()

    def handle_attempt_end(self, attempt_id: int, error: Exception | None) -> None:
        if error is None:
            self._send_report()
            return
        shard = error.shard if isinstance(error, GradientRangeError) else None
        detail = "".join(traceback.format_exception(error)) if shard is None else str(error)
        self._peer_link.send(messages.Failure(attempt_id, shard, detail[-1 << 14 :]))

    def _advance_epoch(self, epoch: int) -> None:
        if epoch > self._epoch:
            # A leaf still holds what the next epoch needs, so the free memory is surplus.
            if not self._reducer.held_bytes:
                self._compute.release_memory()
            self._epoch = epoch
            self._retain_roles([], [])
            self._connections.start_epoch()
            self._cache.start_epoch()
            # The streams borrow the retention budget until the epoch's first sum.
            self._odd_streams.reset(self._plan.retention_bytes)
            self._swarm.start_epoch(epoch)
            self._weight_server.start_epoch(epoch, self._cache.buffers)
            self._checkpoints.start_epoch(epoch)

    def _follow_orders(self, orders: Orders) -> None:
        previous = self._orders
        if orders.epoch < self._epoch or (previous and orders.sequence <= previous.sequence):
            return
        self._orders = orders
        self._advance_epoch(orders.epoch)
        if orders.probe_cpu_s and (not previous or previous.epoch != orders.epoch):
            self._runtime.call_later(messages.PROBE_DELAY_S, partial(self._start_probe, orders))
        if orders.step_id.step != self._step:
            self._step = orders.step_id.step
            self._runtime.record_event("step", self._step)
        self._retain_roles(
            [order.attempt_id for order in orders.attempts], [node.node_id for node in orders.nodes]
        )
        self._cache.set_slice(list(orders.weight_slice), is_idle=not orders.attempts)
        for order in orders.attempts:
            self._follow_attempt_order(orders, order)
        for node in orders.nodes:
            source = Source(node.node_id, orders.epoch, orders.step_id, node.shards, node.missing)
            self._outbox.update_source(source, [node.route])
            self._reducer.set_node(node.node_id, orders.step_id, node.shards, node.missing)
            self._suppress_received_chunks(node.node_id)
        self._update_budgets()
        self._swarm.configure(orders.neighbors, orders.preloads_weights or bool(orders.attempts))
        self._outbox.open_streams()

    def _start_probe(self, orders: Orders) -> None:
        if orders.epoch == self._epoch:
            self._probed_epoch = orders.epoch
            self._compute.start_probe(orders.probe_cpu_s)
            self._runtime.call_later(messages.PROBE_REPORT_DELAY_S, self._send_probe_report)

    def _send_probe_report(self) -> None:
        self._send_report(is_forced=False)
        self._start_timer()

    def _follow_attempt_order(self, orders: Orders, order: AttemptOrder) -> None:
        attempt_id = order.attempt_id
        source = Source(attempt_id, orders.epoch, orders.step_id, order.shards, order.missing)
        self._outbox.update_source(source, order.routes)
        if attempt_id in self._attempts:
            self._attempts[attempt_id].set_checkpoint_order(order.checkpoint)
            return
        if order.input is None:
            raise ProtocolError(f"attempt {attempt_id} is unknown and has no input")
        job = Job(self._step, order.shards, order.input.tokens, order.missing)
        job.weights = self._cache.buffers
        attempt = self._attempts[attempt_id] = Attempt(self._context, attempt_id, self._epoch, job)
        attempt.set_checkpoint_order(order.checkpoint)
        self._cache.start_pass()
        self._update_budgets()
        stages = [self._layout.gradient_chunks[index].stage_index for index in job.chunks]
        timeout_s = max(_CHECKPOINT_TIMEOUT_S, orders.heartbeat_interval_s / 2)
        attempt.start(order.input, stages, timeout_s)

    def _retain_roles(self, attempt_ids: list[int], node_ids: list[int]) -> None:
        for attempt_id in [key for key in self._attempts if key not in attempt_ids]:
            self._attempts.pop(attempt_id).cancel()
        self._outbox.retain_sources(attempt_ids + node_ids)
        self._reducer.retain_nodes(node_ids, self._epoch)

    def _forward_sum(self, node_id: int, total: Partial) -> None:
        self._outbox.add_sum(node_id, total.gradient_index, total.packed)

    def _suppress_received_chunks(self, source_id: int) -> None:
        self._reducer.suppress_chunks(source_id, self._outbox.get_received_chunks(source_id))

    def _get_retained_bytes(self) -> int:
        """Return the used part of the retention budget, which an idle reducer may borrow."""
        borrowed_bytes = max(0, self._reducer.held_bytes - self._plan.reduction_bytes)
        sources = self._outbox.sources
        return borrowed_bytes + sum(sources[key].retained_bytes for key in self._attempts)

    def _update_budgets(self) -> None:
        plan = self._plan
        idle_bytes = 0 if self._attempts else plan.retention_bytes
        backlog_bytes = (plan.reduction_bytes + idle_bytes) // 4
        self._reducer.set_budgets(backlog_bytes, plan.reduction_bytes // 2 + idle_bytes * 3 // 4)
        excess_bytes = self._get_retained_bytes() - plan.retention_bytes
        if self._cache.lend_bytes(max(0, excess_bytes)):
            self._swarm.exchange_chunks()
        free_bytes = self._cache.lendable_bytes - excess_bytes
        for attempt_id, attempt in self._attempts.items():
            if attempt.is_running:
                # Earlier attempts' sums may be waiting for this one, so it may always hold one sum.
                holds_sums = bool(self._outbox.sources[attempt_id].retained_bytes)
                allowance = free_bytes if holds_sums else max(free_bytes, 0)
                attempt.job.emit_limit_bytes = attempt.emitted_bytes + allowance
                self._compute.notify_job()

    def _needs_acknowledgements(self) -> bool:
        is_half_full = self._get_retained_bytes() > self._plan.retention_bytes / 2
        return is_half_full or self._reducer.needs_acknowledgements

    def _request_acknowledgements(self) -> None:
        is_requested = self._last_report and self._last_report.needs_acknowledgements
        if not is_requested and self._needs_acknowledgements():
            self._send_report()

    def _start_timer(self) -> None:
        if self._orders and not self._timer:
            self._timer = self._runtime.call_later(
                self._orders.report_interval_s, self._handle_timer
            )

    def _handle_timer(self) -> None:
        self._timer = None
        if not self._orders:
            return
        self._swarm.exchange_chunks()
        self._outbox.open_streams()
        if self._cache.buffers and not (self._attempts or self._swarm.is_fetching):
            self._compute.warm_up(self._orders.usual_task_shards)
        has_roles = bool(self._outbox.sources)
        silence_s = self._runtime.get_time() - self._reported_at
        is_due = has_roles and silence_s >= self._orders.heartbeat_interval_s
        if self._send_report(is_forced=is_due) or has_roles or self._swarm.is_fetching:
            self._start_timer()

    def _send_report(self, is_forced: bool = True) -> bool:
        orders, last_report = self._orders, self._last_report
        timeout_s = 2 * orders.report_interval_s if orders else 0.0
        report = Report(
            sequence=last_report.sequence if last_report else 0,
            orders_sequence=orders.sequence if orders else 0,
            epoch=self._epoch,
            weight_count=self._swarm.received_count,
            stalled_weights=self._swarm.get_stalled_chunks(timeout_s),
            probe=self._compute.get_probe() if self._probed_epoch == self._epoch > 0 else None,
            needs_acknowledgements=self._needs_acknowledgements(),
            attempts=[attempt.build_report() for attempt in self._attempts.values()],
            streams=self._outbox.build_reports(timeout_s),
            unreachable=list(self._connections.unreachable),
        )
        if not is_forced and report == last_report:
            return False
        self._last_report = msgspec.structs.replace(report, sequence=report.sequence + 1)
        self._reported_at = self._runtime.get_time()
        self._peer_link.send(self._last_report)
        return True
