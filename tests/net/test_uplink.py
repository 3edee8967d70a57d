"""The pacing of a peer's connections to other labs, and its upload limit."""

import asyncio
import math
import socket
import statistics
import time
from types import SimpleNamespace

import pytest

from burstmesh.config.peer import PeerConfig
from burstmesh.config.toml import load_toml
from burstmesh.errors import InputError
from burstmesh.net import uplink
from burstmesh.net.sockets import SentCounts, count_sent_bytes
from tests.net.nodes import CREDENTIALS, Node, Note, run_on_loop
from tests.net.test_relay import create_nodes
from tests.support.links import wait_until

CAPACITY = 25e6
SEGMENT_BYTES = 1448


def list_rates(estimate, sample_count, capacity=CAPACITY, random_loss=0.0):
    """Return the estimates on a link that unpaced flows overrun by a fifth."""
    rates = []
    for _ in range(sample_count):
        sent = int(min(estimate.bytes_per_s, 1.2 * capacity) / 4 / SEGMENT_BYTES)
        delivered = int(min(sent, capacity / 4 / SEGMENT_BYTES) * (1 - random_loss))
        byte_counts = sent * SEGMENT_BYTES, (sent - delivered) * SEGMENT_BYTES
        estimate.add_sample(SentCounts(sent, 1, sent, delivered, *byte_counts), 0.25)
        rates.append(estimate.bytes_per_s)
    return rates


@pytest.mark.parametrize("random_loss", [0.0, 0.01])
@pytest.mark.parametrize("ratio", [0.1, 1, 10])
def test_estimate_follows_the_capacity_of_a_congested_link(ratio, random_loss):
    estimate = uplink.CapacityEstimate()
    list_rates(estimate, 100, random_loss=random_loss)
    rates = list_rates(estimate, 200, ratio * CAPACITY, random_loss)[60:]
    assert min(rates) > 0.95 * ratio * CAPACITY
    assert statistics.mean(rates) < 1.03 * ratio * CAPACITY


def test_heavy_random_loss_does_not_keep_the_rate_low():
    rates = list_rates(uplink.CapacityEstimate(), 100, random_loss=0.1)
    assert min(rates) > 0.7 * CAPACITY
    assert rates.count(math.inf) > len(rates) / 3


def test_link_without_loss_is_never_paced():
    estimate = uplink.CapacityEstimate()
    for _ in range(100):
        estimate.add_sample(SentCounts(1000, 1, 1000, 970, 10**6, 30_000), 0.25)
        assert estimate.bytes_per_s == math.inf


@run_on_loop
async def test_stalled_receivers_leave_their_shares_to_the_others(monkeypatch):
    class FakeSocket:
        max_rate, sent_bytes = 0.0, 0

        def fileno(self):
            return 0

    clock = SimpleNamespace(now=0.0, time=lambda: clock.now, call_later=lambda *_: None)
    monkeypatch.setattr(uplink, "asyncio", SimpleNamespace(get_running_loop=lambda: clock))
    monkeypatch.setattr(uplink, "limit_pacing_rate", lambda s, rate: setattr(s, "max_rate", rate))
    monkeypatch.setattr(uplink, "count_sent_bytes", lambda s: SentCounts(0, 1, 0, 0, s.sent_bytes))
    pacer, sockets = uplink.Uplink(), [FakeSocket() for _ in range(6)]
    pacer.set_limit(8)
    for connection in sockets:
        pacer.add_socket(connection, is_paced=True)
    for sending_count in (6, 2, 6):
        for _ in range(200):
            clock.now += 0.05
            for connection in sockets[:sending_count]:
                connection.sent_bytes += int(connection.max_rate * 0.05)
            pacer._handle_tick()
        assert sockets[0].max_rate == pytest.approx(1e6 / sending_count, rel=0.02)


@run_on_loop
async def test_wrapped_segment_count_is_no_sample(monkeypatch):
    counts = iter([(2**32 - 5, 1, 2**32 - 9, 2**32 - 20, 10**12), (5, 1, 1, 2**32 - 9, 10**12 + 9)])
    monkeypatch.setattr(uplink, "count_sent_bytes", lambda _: SentCounts(*next(counts)))
    pacer = uplink.Uplink()
    with socket.socket() as connection:
        pacer.add_socket(connection, is_paced=True)
        assert pacer._sample_flows(0.05) == SentCounts()


@pytest.mark.parametrize("is_relayed", [False, True])
@run_on_loop
async def test_limit_delays_payloads_and_forwarded_bytes_but_no_message(is_relayed):
    if is_relayed:
        limited, a, b = create_nodes("relay", "a", "b")
        limited.transport.uplink.set_limit(8)
        await a.dial_member("b")
        link = a.links["b"]
    else:
        limited, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
        limited.transport.uplink.set_limit(8)
        link = await limited.connect(b, 3)
    started_at, payload = time.monotonic(), bytes(1 << 20)
    for _ in range(4):
        link.send(Note(0), payload)
    await asyncio.sleep(0)
    link.send(Note(1))
    await wait_until(lambda: len(b.messages) == 5)
    assert b.messages[0][0] == Note(1)
    # Each connection may send its initial window at once.
    assert 4 * len(payload) < 1.1e6 * (time.monotonic() - started_at) + 400_000
    counts = [count_sent_bytes(stream.connection.socket) for stream in link.streams.values()]
    assert 1 < sum(c.data_bytes - c.repeated_bytes for c in counts) / (4 * len(payload)) < 1.01


@pytest.mark.parametrize("value", ["0", "-5", "0.5", "nan", '"100"'])
def test_invalid_upload_limit_is_refused(tmp_path, value):
    (path := tmp_path / "peer.toml").write_text(f'name = "a"\n[limits]\nupload_mbit = {value}\n')
    with pytest.raises(InputError, match="upload_mbit"):
        load_toml(path, PeerConfig)
