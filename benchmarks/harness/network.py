"""Hosts as network namespaces, joined by a router. Creating them needs root.

Only this process's descriptors and the processes inside keep a namespace alive, so nothing is left
behind, and the machine's own network is never touched.
"""

import ctypes
import ipaddress
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Self

from benchmarks.harness import delay_line
from burstmesh.errors import InputError
from burstmesh.parent_death import set_parent_death_signal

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

    def limit_rate(self, device: str, megabits_per_s: float) -> None:
        """Limit what `device` sends."""
        bucket = f"rate {megabits_per_s}mbit burst 256kb latency 20ms"
        self.run_batch("tc", [f"qdisc replace dev {device} root tbf {bucket}"])

    def enter(self) -> None:
        """Move the calling thread into this namespace."""
        if ctypes.CDLL(None, use_errno=True).setns(self._descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"cannot enter the namespace {self.path}")

    def open_tun_device(self, name: str) -> int:
        def open_in_namespace() -> int:
            self.enter()
            return delay_line.open_device(name)

        with ThreadPoolExecutor(1) as executor:
            return executor.submit(open_in_namespace).result()

    def get_byte_counts(self, interface: str = "eth0") -> tuple[int, int]:
        return parse_byte_counts(os.pread(self._counters, 1 << 16, 0).decode(), interface)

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

    def lock_congestion_control(self, name: str) -> None:
        """Let connections on the default route use only that algorithm, even those of root."""
        command = [*self.namespace.command_prefix, "ip", "route", "show", "default"]
        route = subprocess.check_output(command, text=True).strip()
        self.namespace.run_batch("ip", [f"route change {route} congctl lock {name}"])


class Network:
    def __init__(self, mtu: int = MTU, address: ipaddress.IPv4Address = ROUTER_ADDRESS) -> None:
        self._mtu = mtu
        self._address = address
        self._sites: list[tuple[Network, subprocess.Popen[bytes]]] = []
        self.router = Namespace()
        self._hosts: list[Host] = []
        forward = "echo 1 > /proc/sys/net/ipv4/ip_forward"
        subprocess.run([*self.router.command_prefix, "sh", "-c", forward], check=True)
        self.router.run_batch("ip", [f"address add {self._address}/32 dev lo"])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for site, process in self._sites:
            process.kill()
            process.wait()
            site.__exit__()
        for namespace in [self.router, *(host.namespace for host in self._hosts)]:
            namespace.close()

    def add_host(self, megabits_per_s: float | None, link_path: Path | None = None) -> Host:
        """Add a host whose link has that rate in each direction. `link_path` becomes its alias."""
        host = Host(Namespace(), str(self._address + len(self._hosts) + 1))
        self._hosts.append(host)
        port = f"port{len(self._hosts)}"
        options = f"address {MAC_ADDRESS} mtu {self._mtu}"
        peer = f"peer name eth0 {options} netns {host.namespace.path}"
        self.router.run_batch("ip", [f"link add {port} {options} type veth {peer}"])
        host.namespace.run_batch("ip", [f"address add {host.address}/32 dev eth0"])
        for namespace, device, neighbor, route in (
            (self.router, port, host.address, f"{host.address}/32"),
            (host.namespace, "eth0", self._address, f"default via {self._address} onlink"),
        ):
            lines = [
                f"link set {device} addrgenmode none",
                f"link set {device} up",
                f"neighbour add {neighbor} lladdr {MAC_ADDRESS} dev {device} nud permanent",
                f"route add {route} dev {device}",
            ]
            namespace.run_batch("ip", lines)
            if megabits_per_s:
                namespace.limit_rate(device, megabits_per_s)
        if link_path:
            link_path.symlink_to(host.namespace.path)
        return host

    def add_site(
        self, megabits_per_s: float, delay_s: float, command_prefix: tuple[str, ...] = ()
    ) -> "Network":
        """Add a network whose router reaches this one through its interface "wan".

        That link has the rate and `delay_s` in each direction. `command_prefix` precedes the
        command of the process that delays its packets.
        """
        site = Network(self._mtu, self._address + (len(self._sites) + 2 << 16))
        ends = [
            (self.router, f"site{len(self._sites)}", f"{site._address - 1}/16"),
            (site.router, "wan", "default"),
        ]
        descriptors = [namespace.open_tun_device(device) for namespace, device, _ in ends]
        arguments = map(str, (delay_line.__file__, delay_s, *descriptors))
        process = subprocess.Popen(
            [*command_prefix, sys.executable, "-P", *arguments],
            pass_fds=descriptors,
            preexec_fn=partial(set_parent_death_signal, signal.SIGKILL, os.getpid()),
        )
        self._sites.append((site, process))
        for descriptor, (namespace, device, route) in zip(descriptors, ends, strict=True):
            os.close(descriptor)
            options = f"mtu {self._mtu} txqueuelen 10000 up"
            namespace.run_batch(
                "ip", [f"link set {device} {options}", f"route add {route} dev {device}"]
            )
            namespace.limit_rate(device, megabits_per_s)
        return site

    def limit_site_rate(self, site: "Network", megabits_per_s: float) -> None:
        """Change the rate of the link that `add_site` has created."""
        index = [other for other, _ in self._sites].index(site)
        self.router.limit_rate(f"site{index}", megabits_per_s)
        site.router.limit_rate("wan", megabits_per_s)

    def drop_inbound_connections(self) -> None:
        """Make the router of a site drop the connections that other sites open."""
        rules = """table ip site {
            chain inbound {
                type filter hook forward priority filter
                iifname wan ct state new drop
            }
        }\n"""
        command = [*self.router.command_prefix, "nft", "-f", "-"]
        subprocess.run(command, input=rules, text=True, check=True)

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
        command = [*self.router.command_prefix, "nft", "-f", "-"]
        subprocess.run(command, input=rules, text=True, check=True)
