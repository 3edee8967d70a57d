"""Tells a file system from a snapshot of it, whose files have equal inode numbers and ctimes.

A volume is unmounted before it is rolled back or used on another machine. ext4, XFS and Btrfs
create a sysfs directory for each superblock, so its inode number changes then. Unlike a mount id,
it is the same in every mount namespace, and a container's restart leaves it unchanged.
"""

import contextlib
import fcntl
import os
import uuid
from pathlib import Path

_SYSFS_PATH = Path("/sys/fs")
_BTRFS_IOC_FS_INFO = 0x8400941F
_BTRFS_FS_INFO_BYTES = 1024
_BTRFS_FSID_SLICE = slice(16, 32)


def identify_mount(path: Path) -> str:
    """Return an id of the file system of `path`. `f_fsid` tells Btrfs subvolumes apart."""
    inodes = [entry.stat().st_ino for entry in sorted(_list_superblock_paths(path))]
    return f"{os.statvfs(path).f_fsid} {inodes}"


def _find_device_name(device: int) -> str | None:
    """Containers can mask /sys/dev/block, and systemd can hide /proc/partitions."""
    numbers = [str(os.major(device)), str(os.minor(device))]
    with contextlib.suppress(OSError):
        return Path("/sys/dev/block", ":".join(numbers)).readlink().name
    with contextlib.suppress(OSError):
        rows = map(str.split, Path("/proc/partitions").read_text().splitlines())
        return next((row[-1] for row in rows if row[:2] == numbers), None)
    return None


def _list_superblock_paths(path: Path) -> list[Path]:
    if name := _find_device_name(path.stat().st_dev):
        return list(_SYSFS_PATH.glob(f"*/{name}"))
    with contextlib.suppress(OSError), open(path, "rb") as file:
        info = fcntl.ioctl(file, _BTRFS_IOC_FS_INFO, bytes(_BTRFS_FS_INFO_BYTES))
        return list(_SYSFS_PATH.glob(f"btrfs/{uuid.UUID(bytes=info[_BTRFS_FSID_SLICE])}"))
    return []
