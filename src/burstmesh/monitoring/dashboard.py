"""The dashboard's files and its data. The page loads nothing from any other server."""

from importlib.resources import files
from typing import NamedTuple

import msgspec

from burstmesh.monitoring.status import PeerStatus
from burstmesh.monitoring.step_history import StepHistory

DATA_PATH = "/dashboard.json"
CONTENT_SECURITY_POLICY = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:"
"""Plotly sets styles inline."""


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
    "/plotly.min.js": StaticFile("plotly", "package_data/plotly.min.js", "text/javascript"),
}


def encode_dashboard_data(status: PeerStatus, history: StepHistory) -> bytes:
    return msgspec.json.encode(
        {
            "status": status,
            "is_healthy": status.is_healthy,
            "remaining_s": status.remaining_s,
            "open_steps": {step.step: step.describe_progress() for step in status.open_steps},
            "curves": history.get_curves(status.step),
        }
    )
