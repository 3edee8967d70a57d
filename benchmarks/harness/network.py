"""Hosts as network namespaces, joined by a router. Creating them needs root.

Only this process's descriptors and the processes inside keep a namespace alive, so nothing is left
behind, and the machine's own network is never touched.
"""

import ctypes
import ipaddress
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from burstmesh.errors import InputError

CLONE_NEWNET = 0x40000000
ROUTER_ADDRESS = ipaddress.IPv4Address("10.0.0.1")
MAC_ADDRESS = "02:00:00:00:00:01"
"""Used by both ends of every link. Static neighbors avoid the machine-wide ARP table limit."""
MTU = 9000


class Namespace:
    """A network namespace that has only a loopback interface."""

    def __init__(self) -> None:
        with ThreadPoolExecutor(1) as executor:  # unshare moves the calling thread alone.
            self._descriptor, self._counters = executor.submit(self._unshare_network).result()
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self.command_prefix = ("nsenter", f"--net={self.path}")
        self.run_batch("ip", ["link set lo up"])

    @staticmethod
    def _unshare_network() -> tuple[int, int]:
        libc = ctypes.CDLL(None, use_errno=True)
        if libc.unshare(CLONE_NEWNET):
            reason = os.strerror(ctypes.get_errno())
            raise InputError(f"cannot create a network namespace ({reason}): run as root")
        namespace, counters = "/proc/thread-self/ns/net", "/proc/thread-self/net/dev"
        return os.open(namespace, os.O_RDONLY), os.open(counters, os.O_RDONLY)

    def run_batch(self, program: str, lines: list[str]) -> None:
        command = [*self.command_prefix, program, "-batch", "-"]
        subprocess.run(command, input="".join(f"{line}\n" for line in lines), text=True, check=True)

    def get_byte_counts(self) -> tuple[int, int]:
        return parse_byte_counts(os.pread(self._counters, 1 << 16, 0).decode(), "eth0")

    def close(self) -> None:
        os.close(self._descriptor)
        os.close(self._counters)


def parse_byte_counts(counters: str, interface: str) -> tuple[int, int]:
    """Return the bytes that `interface` has received and sent, given the text of /proc/net/dev."""
    for line in counters.splitlines():
        name, _, fields = line.partition(":")
        if name.strip() == interface:
            return int(fields.split()[0]), int(fields.split()[8])
    raise InputError(f"there is no network interface {interface}")


@dataclass(frozen=True)
class Host:
    namespace: Namespace
    address: str


class Network:
    def __init__(self, mtu: int = MTU) -> None:
        self._mtu = mtu
        self._router = Namespace()
        self._hosts: list[Host] = []
        forward = "echo 1 > /proc/sys/net/ipv4/ip_forward"
        subprocess.run([*self._router.command_prefix, "sh", "-c", forward], check=True)
        self._router.run_batch("ip", [f"address add {ROUTER_ADDRESS}/32 dev lo"])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for namespace in [self._router, *(host.namespace for host in self._hosts)]:
            namespace.close()

    def add_host(self, megabits_per_s: float | None, link_path: Path | None = None) -> Host:
        """Add a host whose link has that rate in each direction. `link_path` becomes its alias."""
        host = Host(Namespace(), str(ROUTER_ADDRESS + len(self._hosts) + 1))
        self._hosts.append(host)
        port = f"port{len(self._hosts)}"
        options = f"address {MAC_ADDRESS} mtu {self._mtu}"
        peer = f"peer name eth0 {options} netns {host.namespace.path}"
        self._router.run_batch("ip", [f"link add {port} {options} type veth {peer}"])
        host.namespace.run_batch("ip", [f"address add {host.address}/32 dev eth0"])
        for namespace, device, neighbor, route in (
            (self._router, port, host.address, f"{host.address}/32"),
            (host.namespace, "eth0", ROUTER_ADDRESS, f"default via {ROUTER_ADDRESS} onlink"),
        ):
            lines = [
                f"link set {device} addrgenmode none",
                f"link set {device} up",
                f"neighbour add {neighbor} lladdr {MAC_ADDRESS} dev {device} nud permanent",
                f"route add {route} dev {device}",
            ]
            namespace.run_batch("ip", lines)
            if megabits_per_s:
                bucket = f"rate {megabits_per_s}mbit burst 256kb latency 20ms"
                namespace.run_batch("tc", [f"qdisc add dev {device} root tbf {bucket}"])
        if link_path:
            link_path.symlink_to(host.namespace.path)
        return host

    def translate_address(self, host: Host) -> None:
        """Give the connections from `host` another source address and port, and drop all to it."""
        public_address = ipaddress.IPv4Address(host.address) + (1 << 16)
        rules = f"""table ip host{int(public_address)} {{
            chain outbound {{
                type nat hook postrouting priority srcnat
                ip saddr {host.address} snat to {public_address} fully-random
            }}
            chain inbound {{
                type filter hook forward priority filter
                ip daddr {host.address} ct state new drop
            }}
        }}\n"""
        command = [*self._router.command_prefix, "nft", "-f", "-"]
        subprocess.run(command, input=rules, text=True, check=True)
