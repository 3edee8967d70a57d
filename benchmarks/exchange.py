"""The all-reduce's traffic alone, over real transports on a WAN of namespaces. It needs root.

Each lab sends a sum of every chunk to that chunk's owner, which then sends it to all. Two steps are
open, and a step's sums appear `--latency-s` after the lab has finished the step before the last.
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from benchmarks.cliffs.wan import BYTES_PER_MEGABIT, Wan, WanSettings
from benchmarks.harness.network import Host
from burstmesh.config.members import Member
from burstmesh.net.credential import Credential
from burstmesh.net.frames import WireProtocol
from burstmesh.net.identity import create_member_credential
from burstmesh.net.link import SocketLink
from burstmesh.net.sockets import count_sent_bytes
from burstmesh.net.transport import Transport
from burstmesh.peer.member_router import get_bulk_stream_count
from burstmesh.runtime import Buffer, Identity, Link

PORT = 7000
SUM_BYTES, FINISHED_BYTES = 500_000, 440_000


class Chunk(msgspec.Struct, tag=True):
    step: int
    index: int
    is_finished: bool


PROTOCOL = WireProtocol("exchange", Chunk, max_payload_bytes=SUM_BYTES)


class Lab:
    """The LinkHandler of one lab, whose name is its index."""

    def __init__(self, arguments: argparse.Namespace, index: int) -> None:
        self._arguments, self._index = arguments, index
        self.links: dict[int, SocketLink] = {}
        self.finished_times: list[float] = []
        self._sum_counts, self._finished_counts = Counter[tuple[int, int]](), Counter[int]()
        self._payload = memoryview(bytes(SUM_BYTES))

    def handle_open(self, link: Link) -> None:
        assert isinstance(link, SocketLink)
        self.links[int(link.remote.name)] = link

    def handle_close(self, link: Link) -> None:
        pass

    def handle_message(self, link: Link | None, chunk: Chunk, payload: Buffer) -> None:
        step, index, arguments = chunk.step, chunk.index, self._arguments
        if not chunk.is_finished:
            self._sum_counts[step, index] += 1
            if self._sum_counts[step, index] == arguments.labs:
                for recipient in range(arguments.labs):
                    self._send_chunk(recipient, Chunk(step, index, True))
            return
        self._finished_counts[step] += 1
        while self._finished_counts[len(self.finished_times) + 1] == arguments.chunks:
            self.finished_times.append(time.time())
            self.begin_step(len(self.finished_times) + 2, arguments.latency_s)

    def begin_step(self, step: int, latency_s: float) -> None:
        for index in range(self._arguments.chunks):
            delay_s = latency_s * (1 + index / self._arguments.chunks / 2)
            arguments = index % self._arguments.labs, Chunk(step, index, False)
            asyncio.get_running_loop().call_later(delay_s, self._send_chunk, *arguments)

    def _send_chunk(self, recipient: int, chunk: Chunk) -> None:
        if recipient == self._index:
            self.handle_message(None, chunk, b"")
        else:
            payload = self._payload[: FINISHED_BYTES if chunk.is_finished else SUM_BYTES]
            priority = chunk.step, chunk.is_finished, chunk.index
            self.links[recipient].send(chunk, payload, None, priority)


async def run_lab(
    arguments: argparse.Namespace,
    index: int,
    hosts: list[Host],
    credentials: list[Credential],
    barrier: Any,
    results: Any,
) -> None:
    hosts[index].namespace.enter()
    lab, transport = Lab(arguments, index), Transport(credentials[index])
    os.nice(15)  # The switch must not wait for a core.
    transport.uplink.set_limit(arguments.upload_mbit)
    if arguments.no_pacing:
        transport.uplink.capacity.add_sample = lambda counts, duration_s: None  # type: ignore[method-assign]
    transport.set_members([Member(name=c.name, certificate=c.certificate) for c in credentials])
    transport.serve("member", PROTOCOL, lab)
    transport.listen(f"{hosts[index].address}:{PORT}")
    await asyncio.to_thread(barrier.wait)
    for other, host in enumerate(hosts[:index]):
        remote, stream_count = Identity("member", str(other)), get_bulk_stream_count(len(hosts))
        transport.connect(f"{host.address}:{PORT}", remote, PROTOCOL, lab, stream_count)
    while len(lab.links) < len(hosts) - 1:
        await asyncio.sleep(0.1)
    await asyncio.to_thread(barrier.wait)
    lab.begin_step(1, 0.0)
    started_at = time.time()
    lab.begin_step(2, arguments.latency_s)
    while len(lab.finished_times) < arguments.steps:
        await asyncio.sleep(0.25)
    sockets = [s.connection.socket for k in lab.links.values() for s in k.streams.values()]
    counts = list(map(count_sent_bytes, sockets))
    loss = sum(c.repeated_bytes for c in counts) / sum(c.data_bytes for c in counts)
    sent_rate = hosts[index].namespace.get_byte_counts()[1] / (time.time() - started_at)
    results.put(([started_at, *lab.finished_times], time.process_time(), loss, sent_rate))
    await asyncio.to_thread(barrier.wait)


def measure_exchange(arguments: argparse.Namespace) -> None:
    settings = WanSettings(
        megabits_per_s=arguments.mbit * arguments.downlink_ratio,
        uplink_megabits_per_s=arguments.mbit,
        round_trip_s=0.1,
        queue_s=arguments.queue_s,
        mtu=arguments.mtu,
    )
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        wan = Wan(stack, directory, arguments.labs, settings)
        wan.set_loss(arguments.loss)
        hosts = [site.add_host(None) for site in wan.sites]
        for host in hosts if arguments.congestion_control else ():
            host.lock_congestion_control(arguments.congestion_control)
        credentials = [create_member_credential(str(index)) for index in range(len(hosts))]
        context = multiprocessing.get_context("fork")
        barrier, results = context.Barrier(len(hosts)), context.Queue()
        for index in range(len(hosts)):
            shared = hosts, credentials, barrier, results
            process = context.Process(
                target=lambda *values: uvloop.run(run_lab(*values)),
                args=(arguments, index, *shared),
            )
            process.start()
            stack.callback(process.kill)
        rows = [results.get(timeout=300) for _ in hosts]
    times, cpu_s, losses, sent_rates = zip(*rows, strict=True)
    ends = [statistics.median(step_times) for step_times in zip(*times, strict=False)]
    byte_count = (SUM_BYTES + FINISHED_BYTES) * arguments.chunks * (1 - 1 / arguments.labs)
    limit_s = byte_count / ((arguments.upload_mbit or arguments.mbit) * BYTES_PER_MEGABIT)
    step_s = (ends[arguments.steps] - ends[0]) / arguments.steps
    print(f"{step_s:.2f} s a step, {step_s / limit_s:.3f} times the limit;", end=" ")
    print(f"{statistics.mean(sent_rates) / BYTES_PER_MEGABIT:.1f} Mbit/s sent;", end=" ")
    print(f"{statistics.mean(losses):.1%} repeated; {statistics.mean(cpu_s):.2f} CPU-s a lab")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--labs", type=int, default=16)
    add("--chunks", type=int, default=80)
    add("--steps", type=int, default=6)
    add("--latency-s", type=float, default=2.0)
    add("--mbit", type=float, default=100, help="each uplink's rate")
    add("--downlink-ratio", type=float, default=1, help="a downlink's rate over the uplink's")
    add("--queue-s", type=float, default=0.03)
    add("--loss", type=float, default=0.0)
    add("--mtu", type=int, default=9000)
    add("--upload-mbit", type=float, help="each lab's `[limits] upload_mbit`")
    add("--no-pacing", action="store_true", help="pace only to the limit")
    add("--congestion-control", help="the only one that the labs may use")
    measure_exchange(parser.parse_args())
