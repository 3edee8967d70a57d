"""The choice of a server for each request."""

import random
from types import SimpleNamespace

import pytest

from burstmesh.mesh.messages import Heartbeat, ItemKey
from burstmesh.mesh.replication.fetcher import REPLY_TIMEOUT_S, Fetcher
from burstmesh.mesh.replication.snapshot_download import MAX_UNWRITTEN_CHUNKS
from burstmesh.testbed.simulator.runtime import Process, World

CHUNK_COUNT = 200


def download_chunks(chunk_times_s):
    """Return the duration and the request count, for servers that send one chunk at a time."""
    world, free_at = World(0), dict.fromkeys(chunk_times_s, 0.0)
    missing = [ItemKey("snapshot_chunk", 1, chunk_index=index) for index in range(CHUNK_COUNT)]
    requests = []

    def send(name, fetch):
        requests.append(fetch)
        free_at[name] = max(free_at[name], world.time) + chunk_times_s[name]
        world.call_at(free_at[name], lambda: handle_reply(name, fetch.key))

    def handle_reply(name, key):
        fetcher.handle_reply(name, key, is_found=True)
        if key in missing:
            missing.remove(key)
        request_chunks()

    def request_chunks():
        fetcher.request_items(missing[:MAX_UNWRITTEN_CHUNKS], list(chunk_times_s))
        return not missing

    fetcher = Fetcher(Process(world, "client"), SimpleNamespace(send=send))
    assert world.run_until(request_chunks, 1000)
    return world.time, len(requests)


@pytest.mark.parametrize("slow_count", [1, 6])
def test_slow_servers_do_not_delay_a_download(slow_count):
    fast_times_s = {"a": 0.1, "b": 0.1}
    slow_times_s = {f"slow{index}": 20.0 for index in range(slow_count)}
    duration_s, _ = download_chunks(slow_times_s | fast_times_s)
    assert duration_s < 1.2 * download_chunks(fast_times_s)[0]


def test_similar_servers_send_few_chunks_twice():
    assert download_chunks({"a": 1.0, "b": 1.1, "c": 1.2, "d": 1.3})[1] <= 1.02 * CHUNK_COUNT


@pytest.mark.parametrize("servers", ["ab", "abcdef"])
def test_saturated_client_link_carries_few_chunks_twice(servers):
    """Unfair TCP streams share the link, so the replies arrive in a random order."""
    generator, clock, pending = random.Random(1), SimpleNamespace(time=0.0), []
    missing = [ItemKey("snapshot_chunk", 1, chunk_index=index) for index in range(1000)]
    neighbors = SimpleNamespace(send=lambda name, fetch: pending.append((name, fetch.key)))
    fetcher = Fetcher(SimpleNamespace(get_time=lambda: clock.time), neighbors)
    while missing:
        fetcher.request_items(missing[:MAX_UNWRITTEN_CHUNKS], servers)
        name, key = pending.pop(generator.randrange(len(pending)))
        clock.time += 1
        fetcher.handle_reply(name, key, is_found=True)
        if key in missing:
            missing.remove(key)
    assert clock.time <= 1050


def test_every_server_is_asked_before_a_silent_one_is_asked_again():
    servers, recipients, clock = ["a", "b", "c"], [], SimpleNamespace(time=0.0)
    neighbors = SimpleNamespace(
        name="client",
        reachable={name: Heartbeat() for name in servers},
        send=lambda name, _: recipients.append(name),
    )
    fetcher = Fetcher(SimpleNamespace(get_time=lambda: clock.time), neighbors)
    for _ in range(4):
        fetcher.request_items([ItemKey("records", 1)], servers)
        clock.time += REPLY_TIMEOUT_S + 1
        fetcher.expire_requests()
    assert recipients == ["a", "b", "c", "a"]
