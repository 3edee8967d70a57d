"""The dashboard's files and its data. The page loads nothing from any other server."""

import math
import threading
import time
from importlib.resources import files
from pathlib import Path
from typing import NamedTuple

import msgspec

from burstmesh.monitoring.status import PeerStatus
from burstmesh.monitoring.step_history import StepHistory

DATA_PATH = "/dashboard.json"
PLOTLY_PATH = "/plotly.min.js"
CONTENT_SECURITY_POLICY = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:"
"""Plotly sets styles inline."""
POLL_TIMEOUT_S = 10.0
"""A page that has not polled for this long counts as closed."""
FINAL_POLL_WAIT_S = 5.0
"""Longer than `POLL_INTERVAL_MS` of dashboard.js, to which a hidden tab adds up to a second."""


class StaticFile(NamedTuple):
    package: str
    path: str
    content_type: str

    def read_bytes(self) -> bytes:
        return files(self.package).joinpath(self.path).read_bytes()


STATIC_FILES = {
    "/": StaticFile("burstmesh.monitoring", "static/index.html", "text/html; charset=utf-8"),
    "/dashboard.css": StaticFile("burstmesh.monitoring", "static/dashboard.css", "text/css"),
    "/dashboard.js": StaticFile("burstmesh.monitoring", "static/dashboard.js", "text/javascript"),
    PLOTLY_PATH: StaticFile("plotly", "package_data/plotly.min.js", "text/javascript"),
}


class DashboardData:
    """Thread-safe."""

    def __init__(self, peer_directory: Path) -> None:
        self.history = StepHistory(peer_directory)
        self.final_status: PeerStatus | None = None
        """Set by a peer that stops at its last step, or because the run has diverged."""
        self._polled_at = -math.inf
        self._has_sent_final_status = threading.Event()

    def encode_response(self, status: PeerStatus) -> bytes:
        body = _encode_dashboard_data(status, self.history)
        self._polled_at = time.monotonic()
        if status is self.final_status:
            self._has_sent_final_status.set()
        return body

    def wait_for_final_poll(self) -> None:
        """Let the open pages, if there are any, fetch `final_status`."""
        is_open = time.monotonic() - self._polled_at < POLL_TIMEOUT_S
        if self.final_status and is_open and self._has_sent_final_status.wait(POLL_TIMEOUT_S):
            time.sleep(FINAL_POLL_WAIT_S)


def _encode_dashboard_data(status: PeerStatus, history: StepHistory) -> bytes:
    return msgspec.json.encode(
        {
            "status": status,
            "is_healthy": status.is_healthy,
            "headline": status.describe_state(),
            "remaining_s": status.remaining_s,
            "open_steps": {step.step: step.describe_progress() for step in status.open_steps},
            "curves": history.get_curves(status.step),
        }
    )
