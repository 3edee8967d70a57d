import socket

import pytest

from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.runtime import Identity
from burstmesh.transfer.messages import ProbeResult, ProbeSpec
from burstmesh.worker.prober import Prober
from tests.net.nodes import PROTOCOL, create_worker, run_on_loop
from tests.support.links import wait_until


class ManualTimers(AsyncioRuntime):
    def __init__(self):
        super().__init__()
        self.callbacks = []

    def call_later(self, delay_s, callback):
        self.callbacks.append(callback)


@pytest.mark.parametrize(
    ("byte_count", "has_connected", "has_failed"),
    [(0, True, False), (0, False, True), (1000, True, True)],
)
@run_on_loop
async def test_a_dial_does_not_fail_for_a_slow_handshake(byte_count, has_connected, has_failed):
    """The target's kernel accepts the connection, and its process never answers."""
    worker, runtime, links = create_worker("a"), ManualTimers(), []

    def dial(address):
        links.append(worker.transport.connect(address, Identity("worker", ""), PROTOCOL, worker))
        return links[-1]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        prober = Prober(runtime, None, dial, "", lambda: None)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        prober.follow_specs([ProbeSpec(1, address, "", byte_count, 1.0)])
        if has_connected:
            await wait_until(lambda: links[0].get_statistics().has_connected)
        while runtime.callbacks:
            runtime.callbacks.pop()()
        assert prober.list_results() == (ProbeResult(1, None),) * has_failed
    worker.transport.close()
