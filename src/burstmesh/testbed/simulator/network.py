"""Simulated links. Messages pass through the real encoder and decoder.

As on TCP, a cut holds traffic until it heals or the link times out. On top of that, a protocol can
be given a Disorder, under which its messages are lost, repeated and reordered.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.net.frames import HEADER, WireProtocol
from burstmesh.runtime import Buffer, Identity, LinkHandler, LinkStatistics, Priority
from burstmesh.testbed.simulator.runtime import Process, World

SWEEP_INTERVAL_S = 1.0


@dataclass(frozen=True)
class Disorder:
    """Probabilities for each message."""

    loss: float = 0.0
    duplication: float = 0.0
    reordering: float = 0.0
    max_delay_s: float = 1.0


@dataclass
class SharedInterface:
    """Makes all of a host's links share its rate, in each direction."""

    sent_until: float = 0.0
    received_until: float = 0.0
    sending_s: float = 0.0
    receiving_s: float = 0.0
    """The time that this side's own transfers have reserved since `take_load`."""
    sent_bytes: int = 0
    received_bytes: int = 0
    arrival_times: dict[Callable[[], None], tuple[float, Process]] = field(default_factory=dict)
    """The time and recipient of each queued payload, by the callback that delivers it."""

    def schedule_delivery(
        self, world: World, time: float, deliver: Callable[[], None], process: Process
    ) -> None:
        """If `deliver` is scheduled several times, it runs only at the earliest `time`."""

        def deliver_once() -> None:
            if self.arrival_times.pop(deliver, None):
                deliver()

        self.arrival_times[deliver] = (time, process)
        world.call_at(time, deliver_once, process)

    def accelerate_backlog(self, world: World, factor: float) -> None:
        """Receive the queued payloads at `factor` times the rate at which they were queued."""

        def scale_time(time: float) -> float:
            return world.time + max(0.0, time - world.time) / factor

        self.received_until = scale_time(self.received_until)
        for deliver, (time, process) in list(self.arrival_times.items()):
            self.schedule_delivery(world, scale_time(time), deliver, process)

    def take_load(self) -> tuple[float, float]:
        load, self.sending_s, self.receiving_s = (self.sending_s, self.receiving_s), 0.0, 0.0
        return load

    def add_load(self, load: tuple[float, float], start_time: float) -> None:
        """Reserve the result of `take_load` in another simulation of the same interface."""
        self.sent_until = max(self.sent_until, start_time) + load[0]
        self.received_until = max(self.received_until, start_time) + load[1]


class SimulatedHost:
    """One process's access to the network."""

    def __init__(
        self,
        network: "Network",
        process: Process,
        identity: Identity,
        latency_s: float = 0.0005,
        bytes_per_s: float = 1e6,
    ) -> None:
        self.network = network
        self.process = process
        self.identity = identity
        self.machine_name = process.name
        self.latency_s = latency_s
        self.bytes_per_s = bytes_per_s
        self.interface: SharedInterface | None = None
        self.local_bytes_per_s = math.inf
        """What the process's CPU can send, which alone limits a link within one machine."""
        self.local_sent_until = 0.0
        self.relayed_bytes = 0
        """See `NodePorts`."""
        self.certificate = ""
        self.version = ""
        """Members of different versions refuse each other, and exchange only notes."""
        self.create_note: Callable[[str], bytes] = lambda remote_name: b""
        self.handle_note: Callable[[bytes], None] = lambda note: None
        self.accepts_remote: Callable[[SimulatedHost], bool] = lambda remote: True
        self.on_send: Callable[[Any], None] = lambda message: None
        self.services: dict[str, LinkHandler] = {}
        """The handler of each protocol's inbound links."""
        self.handshake_fields: dict[str, Mapping[str, str]] = {}
        """By protocol name, those that an inbound link must have. See `serve`."""
        self.links: dict[SimulatedLink, None] = {}

    def serve(self, protocol: WireProtocol, handler: LinkHandler) -> None:
        self.services[protocol.name] = handler
        self.handshake_fields[protocol.name] = protocol.fields

    def accepts_protocol(self, protocol: WireProtocol) -> bool:
        fields = self.handshake_fields.get(protocol.name, protocol.fields)
        return protocol.name in self.services and fields == protocol.fields

    def listen(self, address: str) -> None:
        self.network.listeners[address] = self

    def connect(
        self, address: str, remote: Identity, protocol: WireProtocol, handler: LinkHandler
    ) -> "SimulatedLink":
        link = self.network.create_link(self, remote, protocol, handler)
        target = self.network.listeners.get(address)
        link.is_local = target is not None and target.machine_name == self.machine_name
        self.network.world.call_later(3 * self.latency_s, partial(link.dial, address, 0.0))
        return link

    def stop(self, resets_links: bool = True) -> None:
        """End the process. Without `resets_links`, the remote ends have to time out."""
        self.process.is_alive = False
        for link in list(self.links):
            link.abort("the process ended", resets_links)


class Network:
    def __init__(self, world: World) -> None:
        self.world = world
        self.create_link: Callable[..., SimulatedLink] = SimulatedLink
        self.listeners: dict[str, SimulatedHost] = {}
        self.cuts: dict[object, set[tuple[str, str]]] = {}
        """Sets of (sender, recipient) process names between which nothing passes."""
        self.payload_cuts: set[tuple[str, str]] = set()
        """Pairs that lose every message with a payload, as a path with too small an MTU does."""
        self.disorder: dict[str, Disorder] = {}
        """By protocol name."""
        self.corrupt_payloads: set[bytes] = set()
        """Those in which a fault has flipped a bit, which a recipient may reject as malformed."""
        self.protocol_errors: list[str] = []
        """Those that `corrupt_payloads` does not explain."""
        self.open_links: dict[SimulatedLink, None] = {}
        self._sweep_links()

    def is_cut(self, sender: SimulatedHost, recipient: SimulatedHost) -> bool:
        pair = (sender.process.name, recipient.process.name)
        return bool(self.cuts) and any(pair in pairs for pairs in self.cuts.values())

    def _sweep_links(self) -> None:
        self.world.call_later(SWEEP_INTERVAL_S, self._sweep_links)
        for link in list(self.open_links):
            link.check_silence()


class SimulatedLink:
    """Implements Link: one end of it."""

    def __init__(
        self, host: SimulatedHost, remote: Identity, protocol: WireProtocol, handler: LinkHandler
    ) -> None:
        self.host = host
        self.remote = remote
        self.close_reason: str | None = None
        self.queued_bytes = 0
        self.is_local = False
        self.other_end: SimulatedLink | None = None
        self._network, self._world = host.network, host.network.world
        self._protocol = protocol
        self._handler = handler
        self._held: list[Callable[[], None]] = []
        self._sent_bytes = self._received_bytes = 0
        self._departure_time = self._arrival_time = self._latency_s = self._silence_s = 0.0
        self._unreceived: deque[tuple[float, int]] = deque()
        """The arrival time and size of the payloads that wait for a member's interface."""
        host.links[self] = None

    def send(
        self,
        message: msgspec.Struct,
        payload: Buffer | None = None,
        on_sent: Callable[[], None] | None = None,
        priority: Priority = (),
    ) -> None:
        """A payload reserves the link at once, so `priority` has no effect."""
        if self.close_reason is not None:
            return
        self.host.on_send(message)
        data = bytes(payload or b"")
        head = self._protocol.encode_head(message, len(data))[HEADER.size :]
        transmit = partial(self._transmit_frame, head, data, on_sent)
        if not data:
            transmit()
            return
        self.queued_bytes += len(data)
        host, now = self.host, self._world.time
        duration_s = 0.0 if self.is_local else len(data) / host.bytes_per_s
        cpu_s = len(data) / host.local_bytes_per_s * host.process.slowdown
        host.local_sent_until = max(host.local_sent_until, now) + cpu_s
        if (interface := host.interface) and not self.is_local:
            interface.sent_until = max(interface.sent_until, now) + duration_s
            interface.sending_s += duration_s
            interface.sent_bytes += len(data)
            departure_time = interface.sent_until
        else:
            departure_time = max(self._departure_time, now) + duration_s * host.process.slowdown
        self._departure_time = max(departure_time, host.local_sent_until)
        self._world.call_at(self._departure_time, transmit, self.host.process)

    def cancel_payloads(self, is_obsolete: Callable[[Priority], bool]) -> list[Priority]:
        return []

    def get_statistics(self) -> LinkStatistics:
        round_trip_s = 2 * self._latency_s or None
        while self._unreceived and self._unreceived[0][0] <= self._world.time:
            self._unreceived.popleft()
        acknowledged_bytes = self._sent_bytes - sum(size for _, size in self._unreceived)
        return LinkStatistics(
            self._sent_bytes, self._received_bytes, round_trip_s, acknowledged_bytes, self.is_local
        )

    def close(self) -> None:
        self.abort("closed by this end")

    def abort(self, reason: str, notifies_remote: bool = True) -> None:
        if self.close_reason is not None:
            return
        self.close_reason, self.queued_bytes, self._held = reason, 0, []
        del self.host.links[self]
        self._network.open_links.pop(self, None)
        self.host.process.call_later(0, partial(self._handler.handle_close, self))
        other = self.other_end
        if other and notifies_remote and not self._network.is_cut(self.host, other.host):
            time = max(self._arrival_time, self._world.time + self._latency_s)
            self._world.call_at(
                time, partial(other.abort, "closed by the remote"), other.host.process
            )

    def dial(self, address: str, waited_s: float) -> None:
        host, network = self.host, self._network
        target = network.listeners.get(address)
        if self.close_reason is not None:
            return
        if target and (
            network.is_cut(host, target)
            or network.is_cut(target, host)
            or (target.process.is_alive and target.process.is_paused)
        ):
            if waited_s >= self._protocol.timeout_s:
                self.abort("connecting timed out")
            else:
                self._world.call_later(1.0, partial(self.dial, address, waited_s + 1.0))
        elif not (target and target.process.is_alive):
            self.abort("connection refused")
        elif not (target.accepts_remote(host) and host.accepts_remote(target)):
            self.abort("refused: the certificate is not pinned")
        elif (
            host.identity.role == target.identity.role == "member"
            and host.version != target.version
        ):
            self._world.counters["version_refusal"] += 1
            target.handle_note(host.create_note(target.identity.name))
            host.handle_note(target.create_note(host.identity.name))
            self.abort("refused: the versions differ")
        elif not target.accepts_protocol(self._protocol):
            self._world.counters["handshake_refusal"] += 1
            self.abort("refused: the handshake fields differ")
        else:
            handler = target.services[self._protocol.name]
            other = network.create_link(target, host.identity, self._protocol, handler)
            self.remote, other.is_local = target.identity, self.is_local
            other._open(self)
            self._open(other)

    def check_silence(self) -> None:
        """Model keepalives and TCP's retransmissions."""
        self._release_held()
        other = self.other_end
        assert other
        is_silent = (
            other.close_reason is not None
            or other.host.process.is_paused
            or self._network.is_cut(other.host, self.host)
        )
        if not self.host.process.is_paused:
            self._silence_s = self._silence_s + SWEEP_INTERVAL_S if is_silent else 0.0
        if self._silence_s > self._protocol.timeout_s:
            self.abort("nothing received")

    def _open(self, other: "SimulatedLink") -> None:
        self.other_end = other
        self._latency_s = self.host.latency_s + other.host.latency_s
        self._network.open_links[self] = None
        call = partial(self._call_handler, self._handler.handle_open)
        self._world.call_at(self._world.time, call, self.host.process)
        self._release_held()

    def _release_held(self) -> None:
        held, self._held = self._held, []
        for transmit in held:
            transmit()

    def _transmit_frame(
        self, head: bytes, payload: bytes, on_sent: Callable[[], None] | None
    ) -> None:
        world, other = self._world, self.other_end
        if self.close_reason is not None:
            return
        if other is None or self._held or self._network.is_cut(self.host, other.host):
            self._held.append(partial(self._transmit_frame, head, payload, on_sent))
            return
        self.queued_bytes -= len(payload)
        self._sent_bytes += len(payload)
        is_wan = self.host.identity.role == self.remote.role == "member"
        if on_sent:
            # TCP takes no more data while the recipient's interface has a backlog.
            backlog = other.host.interface if is_wan else None
            wait_s = backlog.received_until - self._latency_s - world.time if backlog else 0.0
            self.host.process.call_later(wait_s, lambda: None if self.close_reason else on_sent())
        delay_s = self._latency_s * (1 + world.random.random())
        times = [max(self._arrival_time, world.time + delay_s)]
        self._arrival_time = times[0]
        interface = other.host.interface if payload and not self.is_local else None
        if interface:
            interface.received_bytes += len(payload)
            duration_s = len(payload) / other.host.bytes_per_s
            interface.receiving_s += duration_s
            received_at = interface.received_until + duration_s
            times[0] = interface.received_until = max(times[0], received_at)
            if is_wan:
                self._unreceived.append((times[0], len(payload)))
        if (
            payload
            and (self.host.process.name, other.host.process.name) in self._network.payload_cuts
        ):
            world.counters["fault:payload_loss"] += 1
            return
        if disorder := self._network.disorder.get(self._protocol.name):
            times = self._apply_disorder(disorder, times[0])
        for time in times:
            deliver = partial(other._deliver_frame, head, payload)
            if interface:
                interface.schedule_delivery(world, time, deliver, other.host.process)
            else:
                world.call_at(time, deliver, other.host.process)

    def _apply_disorder(self, disorder: Disorder, time: float) -> list[float]:
        world = self._world
        if world.draw_boolean(disorder.loss):
            world.counters["fault:message_loss"] += 1
            return []
        if world.draw_boolean(disorder.duplication):
            world.counters["fault:message_duplication"] += 1
            return [time, time + world.draw_duration(1e-3, disorder.max_delay_s)]
        if world.draw_boolean(disorder.reordering):
            world.counters["fault:message_reordering"] += 1
            return [time + world.draw_duration(1e-3, disorder.max_delay_s)]
        return [time]

    def _deliver_frame(self, head: bytes, payload: bytes) -> None:
        self._received_bytes += len(payload)
        message = self._protocol.decode_message(head)
        if self._world.trace and self.close_reason is None:
            self._world.trace(
                f"{self._world.time:10.4f} {self.host.process.name} < {self.remote.name} {message}"
            )
        self._call_handler(self._handler.handle_message, message, payload)

    def _call_handler(self, method: Callable[..., None], *arguments: Any) -> None:
        if self.close_reason is None:
            try:
                method(self, *arguments)
            except ProtocolError as error:
                self._record_protocol_error(error, *arguments[1:])
                self.abort(f"protocol error: {error}")

    def _record_protocol_error(self, error: ProtocolError, payload: Buffer = b"") -> None:
        if any(corrupt == payload for corrupt in self._network.corrupt_payloads):
            self._world.record_event("corrupt_payload_rejection", error)
            return
        self._world.record_event("protocol_error", error)
        self._network.protocol_errors.append(
            f"{self.host.process.name} closed its link to {self.remote.name} "
            f"at {self._world.time:.4f} s: {error}"
        )
