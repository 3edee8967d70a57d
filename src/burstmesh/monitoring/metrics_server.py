"""The HTTP endpoints: the dashboard at /, /metrics (Prometheus) and /health."""

import contextlib
import gzip
import io
import os
import socket
import socketserver
import sys
import threading
import zlib
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from burstmesh.config.members import format_address, parse_address
from burstmesh.errors import InputError
from burstmesh.monitoring import dashboard
from burstmesh.monitoring.pace import LIMITS_BY_RESOURCE
from burstmesh.monitoring.status import PeerStartingError, PeerStatus, fetch_status
from burstmesh.monitoring.step_metrics import CORE_USES
from burstmesh.net.sockets import BACKLOG

if TYPE_CHECKING:
    from prometheus_client import Metric

REQUEST_TIMEOUT_S = 5.0
RESPONSE_TIMEOUT_S = 600.0
"""The charts' script has 1.4 MB after compression."""
MAX_HEADER_BYTES = 1 << 14
"""The standard parser accepts 6 MB, for which it can hold the peer's GIL for minutes."""
MAX_CONNECTION_COUNT = 16
"""Each takes a thread and descriptors of the peer. One more connection closes the oldest."""
STABLE_PORTS = range(61_000, 65_536)
"""Above Linux's ephemeral ports, so that no outgoing connection takes that of a stopped peer."""
STABLE_PORT_ATTEMPT_COUNT = 8
PROMETHEUS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class _StatusCollector:
    """A Prometheus collector of one status snapshot."""

    def __init__(self, status: PeerStatus) -> None:
        self._status = status

    def collect(self) -> Iterator["Metric"]:
        from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

        status, pool, latest = self._status, self._status.pool, self._status.latest_step
        members, pace = status.members, status.pace
        byte_counts = {name: count for name, count in pool["counters"].items() if "bytes" in name}
        event_counts = dict(pool["counters"].items() - byte_counts.items())
        # Each entry is (name, help, value), or (name, help, label name, values by label).
        gauges: list[tuple[Any, ...]] = [
            ("step", "The last committed step", status.step),
            ("last_step", "The step at which training ends", status.last_step),
            ("healthy", "Whether /health succeeds", status.is_healthy),
            ("leader", "Whether this peer leads", status.role == "leader"),
            ("seconds_since_commit", "The age of the last commit", status.seconds_since_commit),
            ("loss", "The last step's training loss", status.loss),
            ("held_out_loss", "The latest held-out loss", status.held_out_loss),
            ("held_out_source_loss", "That of each source", "source", status.held_out_losses),
            ("held_out_step", "The step of the latest held-out loss", status.held_out_step),
            ("tokens_per_second", "Goodput over recent steps", status.tokens_per_second),
            ("gradient_norm", "The norm before clipping", status.gradient_norm),
            ("learning_rate", "The last step's learning rate", status.learning_rate),
            ("phase_seconds", "The last step's time", "phase", latest and latest.phase_seconds),
            ("open_steps", "The uncommitted steps whose weights exist", len(status.open_steps)),
            ("latency_seconds", "From weights to commit", "phase", pace and pace.latency_seconds),
            ("pace_limit", "What sets the step time", "limit", pace and {pace.limit: 1}),
            ("workers", "The workers of this pool", "state", pool["workers"]),
            ("desired_workers", "The workers that this pool has use for", status.desired_workers),
            ("member_up", "Reachability", "member", {m.name: m.is_reachable for m in members}),
            ("member_voting", "Up and voting", "member", {m.name: m.is_voting for m in members}),
            ("member_step", "The reported step", "member", {m.name: m.step for m in members}),
            ("member_cores", "The cores held", "member", {m.name: m.core_count for m in members}),
        ]
        for use in CORE_USES:
            shares = {member.name: member.core_shares.get(use) for member in members}
            gauges.append((f"member_{use}_core_share", "Over recent steps", "member", shares))
        for resource in LIMITS_BY_RESOURCE:
            labs = pace.labs if pace else {}
            shares = {name: load.busy_shares.get(resource) for name, load in labs.items()}
            gauges.append((f"member_{resource}_busy_share", "Over recent steps", "member", shares))
        links = {member.name: member.link for member in members if member.link}
        round_trips_s = {name: link.round_trip_s for name, link in links.items()}
        gauges.append(("link_round_trip_seconds", "That of heartbeats", "member", round_trips_s))
        sent_bytes = {name: link.sent_bytes for name, link in links.items()}
        received_bytes = {name: link.received_bytes for name, link in links.items()}
        held_seconds = {member.name: member.core_seconds for member in members}
        useful_seconds = {member.name: member.useful_core_seconds for member in members}
        counters: list[tuple[Any, ...]] = [
            ("sent_bytes", "Bytes sent to peers and workers", status.sent_bytes),
            ("received_bytes", "Bytes received from peers and workers", status.received_bytes),
            ("link_sent_bytes", "Bytes that the member acknowledged", "member", sent_bytes),
            ("link_received_bytes", "Bytes received from the member", "member", received_bytes),
            ("worker_seconds", "The connected time of all workers", pool["worker_seconds"]),
            ("pool_events", "Events in this pool", "event", event_counts),
            ("pool_bytes", "Payload bytes on the links to workers", "kind", byte_counts),
            ("member_core_seconds", "The cores held, times the time", "member", held_seconds),
            ("member_useful_core_seconds", "CPU time for used sums", "member", useful_seconds),
        ]
        for family_type, entries in ((GaugeMetricFamily, gauges), (CounterMetricFamily, counters)):
            for name, documentation, *label_names, values in entries:
                family = family_type(f"burstmesh_{name}", documentation, labels=label_names)
                for label, value in (values or {}).items() if label_names else [("", values)]:
                    if value is not None:
                        family.add_metric([label], float(value))
                yield family


def _build_response(
    peer_directory: Path, data: dashboard.DashboardData, path: str
) -> tuple[HTTPStatus, str, bytes]:
    if static_file := dashboard.STATIC_FILES.get(path):
        return HTTPStatus.OK, static_file.content_type, static_file.read_bytes()
    if path not in ("/metrics", "/health", dashboard.DATA_PATH):
        return HTTPStatus.NOT_FOUND, "text/plain", b"expected /, /metrics or /health\n"
    if path == dashboard.DATA_PATH and data.final_status:
        return HTTPStatus.OK, "application/json", data.encode_response(data.final_status)
    try:
        # The status socket is served by the event thread, so a stuck peer fails here.
        status = fetch_status(peer_directory, REQUEST_TIMEOUT_S)
    except PeerStartingError as error:
        if path == "/metrics":  # Prometheus would count an error as a peer that is down.
            text = b"# TYPE burstmesh_healthy gauge\nburstmesh_healthy 0.0\n"
            return HTTPStatus.OK, PROMETHEUS_CONTENT_TYPE, text
        reply = msgspec.json.encode({"healthy": False, "waiting_for": ascii(str(error))[1:-1]})
        return HTTPStatus.SERVICE_UNAVAILABLE, "application/json", reply + b"\n"
    except InputError:
        return HTTPStatus.SERVICE_UNAVAILABLE, "text/plain", b"the peer does not answer\n"
    if path == dashboard.DATA_PATH:
        return HTTPStatus.OK, "application/json", data.encode_response(status)
    if path == "/health":
        code = HTTPStatus.OK if status.is_healthy else HTTPStatus.SERVICE_UNAVAILABLE
        body = {
            "healthy": status.is_healthy,
            "step": status.step,
            "lacks_workers": status.lacks_workers,
            "waiting_for": status.waiting_for,
        }
        return code, "application/json", msgspec.json.encode(body) + b"\n"
    from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest

    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    ProcessCollector(registry=registry)
    return HTTPStatus.OK, PROMETHEUS_CONTENT_TYPE, generate_latest(registry)


def _list_stable_ports(peer_directory: Path) -> list[int]:
    """Return the ports to try for port 0, so that an open page finds its restarted peer."""
    index = zlib.crc32(os.fsencode(peer_directory.resolve()))
    return [STABLE_PORTS[(index + i) % len(STABLE_PORTS)] for i in range(STABLE_PORT_ATTEMPT_COUNT)]


@contextlib.contextmanager
def serve_metrics(
    peer_directory: Path, listen_address: str, data: dashboard.DashboardData | None = None
) -> Iterator[str]:
    """Serve requests on threads, and yield the URL."""
    dashboard_data = data or dashboard.DashboardData(peer_directory)
    connections: list[socket.socket] = []
    connection_closed = threading.Condition()

    class Handler(BaseHTTPRequestHandler):
        timeout = REQUEST_TIMEOUT_S

        def parse_request(self) -> bool:
            headers = b""
            while (line := self.rfile.readline(MAX_HEADER_BYTES - len(headers))).strip():
                headers += line
            if len(headers) == MAX_HEADER_BYTES:
                self.wfile.write(b"HTTP/1.0 431 Request Header Fields Too Large\r\n\r\n")
                return False
            self.rfile.close()
            self.rfile = io.BytesIO(headers)
            return super().parse_request()

        def do_GET(self) -> None:
            path = self.path.partition("?")[0]
            code, content_type, body = _build_response(peer_directory, dashboard_data, path)
            self.send_response(code)
            if path == dashboard.PLOTLY_PATH:
                self.send_header("Cache-Control", "max-age=86400")
                self.send_header("Vary", "Accept-Encoding")
                if "gzip" in self.headers.get("Accept-Encoding", ""):
                    self.send_header("Content-Encoding", "gzip")
                    body = gzip.compress(body, 6)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Content-Security-Policy", dashboard.CONTENT_SECURITY_POLICY)
            self.end_headers()
            self.connection.settimeout(RESPONSE_TIMEOUT_S)
            self.wfile.write(body)

        def log_message(self, format: str, *args: Any) -> None:
            pass

    class Server(socketserver.ThreadingTCPServer):
        address_family = socket.AF_INET6 if listen_address.startswith("[") else socket.AF_INET
        allow_reuse_address = daemon_threads = True
        request_queue_size = BACKLOG

        def process_request(self, request: Any, client_address: Any) -> None:
            with connection_closed:
                if len(connections) >= MAX_CONNECTION_COUNT:
                    with contextlib.suppress(OSError):  # The client has reset it.
                        connections[0].shutdown(socket.SHUT_RDWR)
                    connection_closed.wait_for(lambda: len(connections) < MAX_CONNECTION_COUNT)
                connections.append(request)
            super().process_request(request, client_address)

        def close_request(self, request: Any) -> None:
            with connection_closed:
                request.close()
                connections.remove(request)
                connection_closed.notify()

        def handle_error(self, request: Any, client_address: Any) -> None:
            if not isinstance(sys.exception(), OSError):  # A client may disconnect at any time.
                super().handle_error(request, client_address)

    def bind_server(host: str, port: int) -> Server:
        for stable_port in () if port else _list_stable_ports(peer_directory):
            with contextlib.suppress(OSError):
                return Server((host, stable_port), Handler)
        return Server((host, port), Handler)

    try:
        host, port = parse_address(listen_address)
        server = bind_server(host, port)
    except (InputError, OSError) as error:
        raise InputError(
            f"{peer_directory / 'peer.toml'}: metrics.listen = {listen_address!r}: {error}"
        ) from None
    threading.Thread(target=server.serve_forever, args=[0.2], name="http", daemon=True).start()
    with server:
        try:
            yield f"http://{format_address(host, server.server_address[1])}"
        finally:
            dashboard_data.wait_for_final_poll()
            server.shutdown()
