"""Restarts a pilot's worker in place when it has lost its peer, and keeps its weights.

Only the descriptor of the weights' segment outlasts the `exec`, so the worker keeps no sum, link or
id of the old session. A chunk counts only if it has the digest that the new peer names.
"""

import asyncio
import mmap
import os
import resource
import sys
from typing import NoReturn

from burstmesh.net.credential import Credential, format_token
from burstmesh.net.link import SocketLink
from burstmesh.transfer.shared_memory import Segment, get_descriptor
from burstmesh.worker.status_lines import KILLED_WORKER_VARIABLE

REDIAL_INTERVAL_S = 0.5
_POLL_INTERVAL_S = 0.02
_SEGMENT_VARIABLE = "BURSTMESH_KEPT_SEGMENT"
"""Set after a restart: the segment's location, or empty."""


class Restarter:
    """Create it before a model changes the process's environment or limits."""

    def __init__(self) -> None:
        self.is_restarted = _SEGMENT_VARIABLE in os.environ
        self.segment_location = os.environ.pop(_SEGMENT_VARIABLE, "")
        self._environment = {k: v for k, v in os.environ.items() if k != KILLED_WORKER_VARIABLE}
        self._data_limits = resource.getrlimit(resource.RLIMIT_DATA)

    def take_segment(self, is_needed: bool) -> Segment | None:
        """Map the kept segment, or free it."""
        location, self.segment_location = self.segment_location, ""
        if location and is_needed:
            os.set_inheritable(get_descriptor(location), False)
            return Segment(location, memoryview(mmap.mmap(get_descriptor(location), 0)))
        if location:
            os.close(get_descriptor(location))
        return None

    def restart_process(self, credential: Credential, segment_location: str) -> NoReturn:
        """`credential` has the latest renewal."""
        if segment_location:
            os.set_inheritable(get_descriptor(segment_location), True)
        resource.setrlimit(resource.RLIMIT_DATA, self._data_limits)
        token = format_token(credential)
        variables = {"BURSTMESH_CREDENTIAL": token, _SEGMENT_VARIABLE: segment_location}
        os.execve(sys.executable, sys.orig_argv, self._environment | variables)


async def is_dial_answered(link: SocketLink) -> bool:
    """Wait for the end of the handshake. A refusal is an answer."""
    while not link.is_open and link.close_reason is None:
        await asyncio.sleep(_POLL_INTERVAL_S)
    return link.is_open or link.is_refused
