"""Labs behind NATs and firewalls, as network namespaces. It needs root, nftables and conntrack.

host - [inner routers] - router - provider - core - provider - router - host
                                              |
                                         public host
"""

import os
import shutil
import subprocess
from contextlib import ExitStack
from typing import NamedTuple

from benchmarks.harness.network import MAC_ADDRESS, Host, Namespace


class RouterKind(NamedTuple):
    nat_statement: str = ""
    verdict: str = "drop"
    """For a connection from outside to the lab."""
    drops_input: bool = True
    """Otherwise the router itself answers a SYN that matches no mapping, with a RST."""


ROUTER_KINDS = {
    "dropping firewall": RouterKind(),
    "resetting firewall": RouterKind(verdict="meta l4proto tcp reject with tcp reset"),
    "rejecting firewall": RouterKind(verdict="reject with icmpx type admin-prohibited"),
    "dropping NAT": RouterKind("masquerade"),
    "resetting NAT": RouterKind("masquerade", drops_input=False),
    "symmetric NAT": RouterKind("masquerade fully-random"),
}


def is_supported() -> bool:
    return os.geteuid() == 0 and all(map(shutil.which, ("nft", "conntrack")))


def run_in_namespace(namespace: Namespace, *command: str, text: str = "") -> None:
    subprocess.run([*namespace.command_prefix, *command], input=text, text=True, check=True)


def write_sysctl(namespace: Namespace, name: str, value: int) -> None:
    run_in_namespace(namespace, "sh", "-c", f"echo {value} > /proc/sys/net/{name}")


def configure_router(router: Namespace, kind_name: str) -> None:
    """Filter and translate on the interface "wan". A packet without a known connection is lost."""
    kind = ROUTER_KINDS[kind_name]
    rules = f"""table inet router {{
        chain forward {{
            type filter hook forward priority filter
            ct state invalid drop
            iifname wan ct state new {kind.verdict}
        }}
        chain input {{
            type filter hook input priority filter
            {"iifname wan ct state new,invalid drop" * kind.drops_input}
        }}
        chain postrouting {{
            type nat hook postrouting priority srcnat
            {kind.nat_statement and f"oifname wan {kind.nat_statement}"}
        }}
    }}\n"""
    run_in_namespace(router, "nft", "-f", "-", text=rules)
    write_sysctl(router, "netfilter/nf_conntrack_tcp_loose", 0)


def forget_connections(router: Namespace, *filters: str) -> None:
    """Act like a restart of `router`. `filters` are those of `conntrack`, and must match one."""
    command = [*router.command_prefix, "conntrack", "--delete", "--proto", "tcp", *filters]
    subprocess.run(command, check=True, capture_output=True)


class Internet(ExitStack):
    def __init__(self, ip_version: int = 4) -> None:
        super().__init__()
        self._ip_version, self._subnet_count = ip_version, 0
        self._uplinks: dict[Namespace, tuple[Namespace, str, str]] = {}
        """The next router toward the core, its device, and the lower end's address."""
        self._nats: set[Namespace] = set()
        self.core = self._create_namespace()

    def add_host(self, router: Namespace | None = None, megabits_per_s: float = 0) -> Host:
        """Add a host or a router, with the interface "wan", beneath `router` or the core."""
        router, namespace = router or self.core, self._create_namespace()
        self._subnet_count += 1
        index, device = self._subnet_count, f"port{self._subnet_count}"
        prefix, suffix = (f"198.18.{index}.", "/24")
        if self._ip_version == 6:
            prefix, suffix = f"2001:db8:{index}::", "/64 nodad"
        options = f"address {MAC_ADDRESS}"
        peer = f"peer name wan {options} netns {namespace.path}"
        router.run_batch("ip", [f"link add {device} {options} type veth {peer}"])
        for end, name, number in ((router, device, 1), (namespace, "wan", 2)):
            lines = [f"address add {prefix}{number}{suffix} dev {name}"]
            end.run_batch("ip", [f"link set {name} arp off up", *lines])
            if megabits_per_s:
                end.limit_rate(name, megabits_per_s)
        namespace.run_batch("ip", [f"route add default via {prefix}1"])
        self._uplinks[namespace] = router, device, f"{prefix}2"
        while router in self._uplinks and router not in self._nats:
            router, device, gateway = self._uplinks[router]
            router.run_batch("ip", [f"route add {prefix}2 via {gateway} dev {device}"])
        return Host(namespace, f"{prefix}2")

    def add_router(self, kind_name: str, megabits_per_s: float = 0) -> Namespace:
        """Add a lab's router, which is two hops from the core."""
        router = self.add_host(self.add_host().namespace, megabits_per_s).namespace
        configure_router(router, kind_name)
        if ROUTER_KINDS[kind_name].nat_statement:
            self._nats.add(router)
        return router

    def _create_namespace(self) -> Namespace:
        namespace = Namespace()
        self.callback(namespace.close)
        name = "ipv4/ip_forward" if self._ip_version == 4 else "ipv6/conf/all/forwarding"
        write_sysctl(namespace, name, 1)
        return namespace
