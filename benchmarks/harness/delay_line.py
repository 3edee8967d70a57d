"""A link with a propagation delay between two TUN devices. It needs no netem in the kernel.

python delay_line.py DELAY_S DESCRIPTOR DESCRIPTOR
"""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

# From linux/if_tun.h.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
MAX_PACKET_BYTES = 70_000


def open_device(name: str) -> int:
    """Create a TUN device in the calling thread's namespace. It passes unsegmented TCP packets."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return descriptor


def forward_packets(delay_s: float, first: int, second: int) -> None:
    destinations = {first: second, second: first}
    packets: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout_s = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        for source in select.select(destinations, (), (), timeout_s)[0]:
            packet = os.read(source, MAX_PACKET_BYTES)
            packets.append((time.monotonic() + delay_s, destinations[source], packet))
        while packets and packets[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):  # The device is not up yet.
                os.write(*packets.popleft()[1:])


if __name__ == "__main__":
    forward_packets(float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
