"""Two peers' transports exchange payloads in both directions, on the loopback interface."""

import argparse
import asyncio
import multiprocessing
import os
import resource
import time

import msgspec

from benchmarks.harness.report import format_json
from burstmesh.config.members import Member
from burstmesh.net.frames import WireProtocol
from burstmesh.net.identity import create_member_credential
from burstmesh.net.runtime import run_process
from burstmesh.net.transport import Transport
from burstmesh.runtime import Identity

PAYLOAD = os.urandom(500_000)
CHUNK_COUNT = 600
"""The payloads of one round, which the receiver holds until the round ends."""
CREDENTIALS = {name: create_member_credential(name) for name in "ab"}


class Chunk(msgspec.Struct, tag=True):
    pass


PROTOCOL = WireProtocol("benchmark", Chunk, max_payload_bytes=len(PAYLOAD))


class Handler:
    def __init__(self):
        self.link, self.payloads = asyncio.Future(), asyncio.Queue()
        self.closed = asyncio.Event()

    def handle_open(self, link):
        self.link.set_result(link)

    def handle_message(self, link, message, payload):
        self.payloads.put_nowait(payload)

    def handle_close(self, link):
        self.closed.set()


def read_counters():
    return {
        "wall_s": time.monotonic(),
        "event_thread_cpu_s": time.thread_time(),
        "cpu_s": time.process_time(),
        "page_faults": resource.getrusage(resource.RUSAGE_SELF).ru_minflt,
    }


async def exchange_payloads(name, ports, round_count):
    """Return the counters for each GB that is sent or received, without the first round."""
    transport, handler = Transport(CREDENTIALS[name]), Handler()
    transport.set_members(Member(name=n, certificate=c.certificate) for n, c in CREDENTIALS.items())
    if name == "a":
        transport.serve("member", PROTOCOL, handler)
        ports.put(transport.listen("127.0.0.1:0"))
    else:
        transport.connect(f"127.0.0.1:{ports.get()}", Identity("member", "a"), PROTOCOL, handler, 4)
    link, samples = await handler.link, []
    for _ in range(round_count + 1):
        for _ in range(CHUNK_COUNT):
            link.send(Chunk(), PAYLOAD)
        payloads = [await handler.payloads.get() for _ in range(CHUNK_COUNT)]
        assert bytes(payloads.pop()) == PAYLOAD
        del payloads
        samples.append(read_counters())
    link.send(Chunk(), PAYLOAD)  # Neither end may exit before the other has its last round.
    await (handler.payloads.get() if name == "a" else handler.closed.wait())
    transport.close()
    gigabytes = 2 * round_count * CHUNK_COUNT * len(PAYLOAD) / 1e9
    return {f"{key}_per_gb": (samples[-1][key] - samples[0][key]) / gigabytes for key in samples[0]}


def run_end(name, ports, round_count):
    return run_process(lambda runtime: exchange_payloads(name, ports, round_count))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="of 300 MB in each direction")
    round_count, context = parser.parse_args().rounds, multiprocessing.get_context("fork")
    ports = context.SimpleQueue()
    context.Process(target=run_end, args=("b", ports, round_count), daemon=True).start()
    print(format_json(run_end("a", ports, round_count)))
