"""The `sitecustomize` module of the peers and workers of the `faulty` workload.

A file HOST-TARGET in its directory requests one flipped bit. The process that removes it flips it.
The file `thread-changes` gets one byte for each change of a running attempt's thread count.
"""

import asyncio
import contextlib
import os
import random
import sys
from pathlib import Path

DIRECTORY = Path(__file__).parent
PEER_TARGETS = ["weights", "first_moment", "second_moment", "exponents", "gradient"]


def get_request_path(target):
    return DIRECTORY / f"{os.environ['BURSTMESH_HOST']}-{target}"


def flip_if_requested(target, values):
    """Return `values`, or a copy with one flipped bit."""
    with contextlib.suppress(FileNotFoundError):
        if len(values):
            get_request_path(target).unlink()
            values = bytearray(values)
            values[random.randrange(len(values))] ^= 1 << random.randrange(8)
    return values


def hook_transfers():
    from burstmesh.transfer.checkpoint_store import CheckpointStore
    from burstmesh.transfer.outbox import Outbox
    from burstmesh.transfer.reducer import Reducer

    handle_sum, add_sum = Reducer.handle_sum, Outbox.add_sum
    handle_boundary, handle_request = (
        CheckpointStore.handle_boundary,
        CheckpointStore.handle_request,
    )

    def handle_corrupt_sum(self, link, message, packed):
        handle_sum(self, link, message, flip_if_requested("received_sum", packed))

    def add_corrupt_sum(self, role_id, gradient_index, retained):
        retained.packed = flip_if_requested("retained_sum", retained.packed)
        add_sum(self, role_id, gradient_index, retained)

    def handle_corrupt_boundary(self, link, message, values):
        handle_boundary(self, link, message, flip_if_requested("received_boundary", values))

    def send_corrupt_boundary(self, link, request):
        """The flip hits the boundary that a retry is about to load."""
        keys = [(request.lineage_id, key) for key in self._select_keys(request)]
        for key in keys[:1] if request.generation == self._generation else ():
            message, values = self._values[key]
            self._values[key] = message, flip_if_requested("stored_boundary", values)
        handle_request(self, link, request)

    Reducer.handle_sum, Outbox.add_sum = handle_corrupt_sum, add_corrupt_sum
    CheckpointStore.handle_boundary = handle_corrupt_boundary
    CheckpointStore.handle_request = send_corrupt_boundary


def hook_thread_counts():
    from burstmesh.worker.step import WorkerStep

    follow_attempt = WorkerStep.follow_attempt

    def count_changes(self, spec):
        attempt = self.attempts.get(spec.source.role_id)
        old_count = attempt.job.thread_count if attempt and attempt.is_running else 0
        follow_attempt(self, spec)
        if old_count and attempt.job.thread_count not in (0, old_count):
            with (DIRECTORY / "thread-changes").open("ab") as stream:
                stream.write(b".")

    WorkerStep.follow_attempt = count_changes


def hook_peer_state():
    from burstmesh.mesh.node import MeshNode
    from burstmesh.testbed.memory_faults import flip_bit

    initialize = MeshNode.__init__

    def poll_requests(node):
        for target in PEER_TARGETS:
            if get_request_path(target).exists() and flip_bit(node, target, random.Random()):
                get_request_path(target).unlink(missing_ok=True)
        asyncio.get_running_loop().call_later(0.02, poll_requests, node)

    def initialize_and_poll(self, *arguments):
        initialize(self, *arguments)
        asyncio.get_running_loop().call_soon(poll_requests, self)

    MeshNode.__init__ = initialize_and_poll


if "BURSTMESH_WORKER_ID" in os.environ:
    hook_transfers()
    hook_thread_counts()
elif sys.orig_argv[1:4] == ["-m", "burstmesh", "peer"]:
    hook_transfers()
    hook_peer_state()
