"""One link's throughput between two processes, direct and through `burstmesh relay`.

    python -m benchmarks.relay_throughput [--megabits 1000]

Each process has its own network namespace, so this needs root.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.harness.network import Network
from burstmesh.config.members import Member, format_members, load_members
from burstmesh.net.frames import WireProtocol
from burstmesh.net.identity import (
    create_member_credential,
    load_member_credential,
    save_member_credential,
)
from burstmesh.net.relay_client import RelayClient
from burstmesh.net.relay_protocol import create_relay_protocol
from burstmesh.net.runtime import run_process
from burstmesh.net.transport import Transport
from burstmesh.runtime import Identity

PAYLOAD_BYTES, WINDOW_COUNT, STREAM_COUNT, DURATION_S = 1 << 20, 16, 1, 4


class Block(msgspec.Struct, tag=True):
    pass


PROTOCOL = WireProtocol("blocks", Block, max_payload_bytes=PAYLOAD_BYTES)


class Responder:
    """Answers each message with `payload`."""

    def __init__(self, payload):
        self.payload, self.message_count = payload, 0

    def handle_open(self, link):
        pass

    def handle_message(self, link, message, payload):
        self.message_count += 1
        link.send(message, self.payload)

    def handle_close(self, link):
        pass


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def run_member(directory, receiver_address, relay_address, relay_pid):
    directory = Path(directory)
    members = load_members(directory.parent / "members.toml")
    transport = Transport(load_member_credential(directory))
    transport.set_members(members)
    transport.serve("member", PROTOCOL, Responder(None))
    relays = RelayClient(transport, create_relay_protocol(""), [relay_address])
    relays.set_members(members, 0)
    if directory.name == "receiver":
        transport.listen(receiver_address)
        await asyncio.Event().wait()
    await asyncio.sleep(5)
    remote = Identity("member", "receiver")
    for route in ("direct", "relayed") * 3:
        sender = Responder(os.urandom(PAYLOAD_BYTES))
        if route == "direct":
            link = transport.connect(receiver_address, remote, PROTOCOL, sender, STREAM_COUNT)
        else:
            link = relays.connect(remote.name, PROTOCOL, sender, STREAM_COUNT)
        for _ in range(WINDOW_COUNT):
            link.send(Block(), sender.payload)
        await asyncio.sleep(1)
        sender.message_count, cpu_s, start_time = 0, read_cpu_seconds(relay_pid), time.monotonic()
        await asyncio.sleep(DURATION_S)
        assert link.is_open, link.close_reason
        gigabytes = sender.message_count * PAYLOAD_BYTES / 1e9
        megabits_per_s = 8000 * gigabytes / (time.monotonic() - start_time)
        cost = (read_cpu_seconds(relay_pid) - cpu_s) / gigabytes
        print(f"{route:8} {megabits_per_s:7.0f} Mbit/s, relay {cost:.2f} CPU s/GB", flush=True)
        link.close()


def compare_routes(megabits_per_s):
    with ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory()))
        network = cleanups.enter_context(Network())
        hosts = {name: network.add_host(megabits_per_s) for name in ("relay", "sender", "receiver")}

        def start_process(name, *arguments):
            command = [*hosts[name].namespace.command_prefix, sys.executable, "-m", *arguments]
            process = cleanups.enter_context(subprocess.Popen(list(map(str, command))))
            cleanups.callback(process.terminate)
            return process

        members = []
        for name in ("receiver", "sender"):
            save_member_credential(credential := create_member_credential(name), directory / name)
            members.append(Member(name=name, certificate=credential.certificate))
        for file_name in ("founders.toml", "members.toml"):
            (directory / file_name).write_text(format_members(members))
        addresses = [f"{hosts[name].address}:7000" for name in ("receiver", "relay")]
        relay = start_process("relay", "burstmesh", "relay", directory, "--listen", addresses[1])
        for name in ("receiver", "sender"):
            arguments = ["--member", directory / name, *addresses, relay.pid]
            process = start_process(name, "benchmarks.relay_throughput", *arguments)
        return process.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabits", type=float, help="Each host's link rate. Default: unlimited.")
    parser.add_argument("--member", nargs=4, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.member:
        run_process(lambda _: run_member(*options.member))
    else:
        sys.exit(compare_routes(options.megabits))
