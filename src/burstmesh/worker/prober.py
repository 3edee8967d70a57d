"""Runs the probes that the peer asks for, and answers those of other workers."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.transfer.messages import EchoReply, EchoRequest, ProbeResult, ProbeSpec

_TICK_COUNT = 4
"""A timeout is a chain of this many timers, so a pause of this process uses up only one."""


@dataclass(eq=False)
class _Probe:
    spec: ProbeSpec
    link: Link
    started_at: float
    result: ProbeResult | None = None


class Prober:
    """A probe of a worker dials a link of its own, so it waits behind no other payload."""

    def __init__(
        self,
        runtime: Runtime,
        peer_link: Link,
        dial: Callable[[str], Link],
        beacon: str,
        on_result: Callable[[], None],
    ) -> None:
        self._runtime = runtime
        self._peer_link = peer_link
        self._dial = dial
        self._beacon = beacon
        self._on_result = on_result
        self._probes: dict[int, _Probe] = {}
        self._unanswered_id: int | None = None
        """The one probe whose payload is on the peer's link. A timeout cannot remove it there."""

    def list_results(self) -> tuple[ProbeResult, ...]:
        return tuple(probe.result for probe in self._probes.values() if probe.result)

    def follow_specs(self, specs: Iterable[ProbeSpec]) -> None:
        previous, self._probes = self._probes, {}
        for spec in specs:
            probe = previous.pop(spec.probe_id, None)
            self._probes[spec.probe_id] = probe or self._start_probe(spec)
        for probe in previous.values():
            self._finish_probe(probe, None)

    def handle_request(self, link: Link, request: EchoRequest, payload: Buffer) -> None:
        """Behind NAT, the address of a worker on another machine can lead to this one."""
        if request.beacon == self._beacon:
            link.send(EchoReply(request.probe_id), payload)
        else:
            link.close()

    def handle_reply(self, reply: EchoReply) -> None:
        if probe := self._probes.get(reply.probe_id):
            self._finish_probe(probe, self._runtime.get_time() - probe.started_at)
        if reply.probe_id == self._unanswered_id:
            self._unanswered_id = None
            for probe in self._probes.values():
                if probe.link is self._peer_link and probe.spec.byte_count and not probe.result:
                    self._send_request(probe)

    def handle_close(self, link: Link) -> None:
        for probe in self._probes.values():
            if probe.link is link:
                self._finish_probe(probe, None)

    def _start_probe(self, spec: ProbeSpec) -> _Probe:
        link = self._peer_link if spec.address is None else self._dial(spec.address)
        probe = _Probe(spec, link, self._runtime.get_time())
        self._send_request(probe)
        self._advance_timeout(probe, _TICK_COUNT)
        return probe

    def _send_request(self, probe: _Probe) -> None:
        spec = probe.spec
        if probe.link is self._peer_link and spec.byte_count:
            if self._unanswered_id is not None:
                return
            self._unanswered_id = spec.probe_id
        probe.link.send(EchoRequest(spec.probe_id, spec.beacon), bytes(spec.byte_count))

    def _advance_timeout(self, probe: _Probe, tick_count: int) -> None:
        is_dial = probe.spec.address is not None and not probe.spec.byte_count
        if is_dial and probe.link.get_statistics().has_connected:
            return  # The path works. A slow handshake shows only that one end lacks CPU time.
        if not tick_count:
            self._finish_probe(probe, None)
        elif not probe.result:
            callback = partial(self._advance_timeout, probe, tick_count - 1)
            self._runtime.call_later(probe.spec.timeout_s / _TICK_COUNT, callback)

    def _finish_probe(self, probe: _Probe, duration_s: float | None) -> None:
        if not probe.result:
            probe.result = ProbeResult(probe.spec.probe_id, duration_s)
            if probe.link is not self._peer_link:
                probe.link.close()
            self._on_result()
