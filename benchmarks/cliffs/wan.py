"""Sites in network namespaces, joined by wan_switch.c. It needs root and a C compiler."""

import ctypes
import fcntl
import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from benchmarks.harness.delay_line import IFF_NO_PI, IFF_TUN, TUNSETIFF
from benchmarks.harness.network import CLONE_NEWNET, ROUTER_ADDRESS, Network
from benchmarks.machines.processes import run_child

BYTES_PER_MEGABIT = 125e3
CONDITIONS = struct.Struct("ddd")
SITE_RATES = struct.Struct("dd")


@dataclass(frozen=True, kw_only=True)
class WanSettings:
    megabits_per_s: float = 32.0
    """With the default model, this gives the exchange its share of a full-size step at 1 Gbit/s."""
    uplink_megabits_per_s: float | None = None
    round_trip_s: float = 0.018
    queue_s: float = 0.05
    mtu: int = 1500


class Wan:
    """`stack` owns the sites and the switch's process."""

    def __init__(
        self, stack: ExitStack, directory: Path, site_count: int, settings: WanSettings
    ) -> None:
        self._settings = settings
        self.sites = [
            stack.enter_context(Network(settings.mtu, ROUTER_ADDRESS + (index + 2 << 16)))
            for index in range(site_count)
        ]
        control_path, program = directory / "wan-control", directory / "wan-switch"
        self._control = os.open(control_path, os.O_RDWR | os.O_CREAT)
        devices = [_open_device(site, settings.mtu) for site in self.sites]
        for descriptor in (self._control, *devices):
            stack.callback(os.close, descriptor)
        self.set_loss(0.0)
        for index in range(site_count):
            self.set_rate_factor(index, 1.0)
        source = Path(__file__).with_name("wan_switch.c")
        subprocess.run(["cc", "-O2", "-o", program, source], check=True)
        command = list(map(str, (program, control_path, *devices)))
        stack.enter_context(run_child(command, directory / "wan.log", pass_fds=devices))

    def set_loss(self, loss_fraction: float) -> None:
        values = (self._settings.round_trip_s / 2, loss_fraction, self._settings.queue_s)
        os.pwrite(self._control, CONDITIONS.pack(*values), 0)

    def set_rate_factor(self, site_index: int, factor: float) -> None:
        """Give a site `factor` times the settings' rates."""
        down = self._settings.megabits_per_s
        up = self._settings.uplink_megabits_per_s or down
        rates = SITE_RATES.pack(*(rate * factor * BYTES_PER_MEGABIT for rate in (up, down)))
        os.pwrite(self._control, rates, CONDITIONS.size + SITE_RATES.size * site_index)


def _open_device(site: Network, mtu: int) -> int:
    """Create the site's default route. Without offloads, a loss is that of one packet."""

    def open_in_namespace() -> int:
        with open(site.router.path) as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"cannot enter the namespace {site.router.path}")
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI))
        return descriptor

    with ThreadPoolExecutor(1) as executor:
        descriptor = executor.submit(open_in_namespace).result()
    lines = [f"link set wan mtu {mtu} txqueuelen 10000 up", "route add default dev wan"]
    site.router.run_batch("ip", lines)
    return descriptor
