"""The all-reduce's traffic alone, over real transports on a WAN of namespaces. It needs root.

Each lab sends a sum of every chunk to that chunk's owner, which then sends it to all. Two steps are
open, and a step's sums appear `--latency-s` after the lab has finished the step before the last.
"""

import argparse
import asyncio
import math
import multiprocessing
import queue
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
from burstmesh.net.transport import Transport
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
        self.links: dict[int, Link] = {}
        self.finished_times: list[float] = []
        self._sum_counts, self._finished_counts = Counter[tuple[int, int]](), Counter[int]()
        self._payload = memoryview(bytes(SUM_BYTES))

    def handle_open(self, link: Link) -> None:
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
    import os; os.nice(15)
    if os.environ.get("OFF"):
        transport.uplink.capacity.add_sample = lambda *a: None
    if os.environ.get("FIX"):
        transport.uplink.max_bytes_per_s = float(os.environ["FIX"]) * 125e3
    transport.set_members([Member(name=c.name, certificate=c.certificate) for c in credentials])
    transport.serve("member", PROTOCOL, lab)
    transport.listen(f"{hosts[index].address}:{PORT}")
    await asyncio.to_thread(barrier.wait)
    for other, host in enumerate(hosts[:index]):
        remote, stream_count = Identity("member", str(other)), min(4, math.ceil(12 / (len(hosts) - 1)))
        transport.connect(f"{host.address}:{PORT}", remote, PROTOCOL, lab, stream_count)
    while len(lab.links) < len(hosts) - 1:
        await asyncio.sleep(0.1)
    await asyncio.to_thread(barrier.wait)
    for k in lab.links.values():
        if os.environ.get("CAP"):
            k.streams[1].connection.socket.setsockopt(1, 47, int(float(os.environ["CAP"]) * 125e3 / 15))
        if os.environ.get("LOW"):
            k.streams[1].connection.socket.setsockopt(6, 25, int(os.environ["LOW"]))
    lab.begin_step(1, 0.0)
    lab.begin_step(2, arguments.latency_s)
    while len(lab.finished_times) < arguments.steps + 1:
        await asyncio.sleep(0.25)
        if os.environ.get("TRACE") and index == 3:
            u = transport.uplink
            print(f"{u.bytes_per_s/125e3:.0f}/{u.capacity._rates[-1]/125e3 if u.capacity._rates else 0:.0f}/{u.capacity._losses[-1]*100:.0f}", end=" ")
    if os.environ.get("SS") and index == 3:
        os.system("ss -tin | grep bbr | awk 'length($0)>0' | sort -t: -k9 | grep retrans | head -3; nstat -a | egrep -i 'retr|dsack|spur|probe|timeout' | awk '{printf \"%s=%s \",$1,$2}'")
    counts = list(transport.uplink._counts.values())
    results.put((lab.finished_times, time.process_time(), sum(c.repeated_bytes for c in counts) / sum(c.data_bytes for c in counts)))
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
                target=lambda *values: uvloop.run(run_lab(*values)), args=(arguments, index, *shared)
            )
            process.start()
            stack.callback(process.kill)
        times, cpu_s, losses = zip(*(results.get(timeout=300) for _ in hosts), strict=True)
    ends = [statistics.median(step_times) for step_times in zip(*times, strict=False)]
    byte_count = (SUM_BYTES + FINISHED_BYTES) * arguments.chunks * (1 - 1 / arguments.labs)
    limit_s = byte_count / (arguments.mbit * BYTES_PER_MEGABIT)
    step_s = (ends[arguments.steps] - ends[0]) / arguments.steps
    print(f"{step_s:.2f} s a step, {step_s / limit_s:.3f} times the limit;", end=" ")
    print(f"{statistics.mean(losses):.1%} repeated; {statistics.mean(cpu_s):.2f} CPU-s a lab")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--labs", type=int, default=16)
    add("--chunks", type=int, default=160)
    add("--steps", type=int, default=4)
    add("--latency-s", type=float, default=3.0)
    add("--mbit", type=float, default=200, help="each uplink's rate")
    add("--downlink-ratio", type=float, default=1, help="a downlink's rate over the uplink's")
    add("--queue-s", type=float, default=0.03)
    add("--loss", type=float, default=0.0)
    add("--mtu", type=int, default=9000)
    add("--congestion-control", help="the only one that the labs may use")
    measure_exchange(parser.parse_args())
