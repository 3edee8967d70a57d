"""Damage to the data directory of a stopped peer."""

import random
import shutil
from pathlib import Path

from burstmesh.directory.volatile_files import get_vote_digest_path
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.testbed.schedule import Kill

BACKUP_NAME = "data-backup"


def back_up_disk(peer_directory: Path) -> None:
    _replace_tree(peer_directory / DATA_DIRECTORY_NAME, peer_directory / BACKUP_NAME)


def damage_disk(peer_directory: Path, fault: Kill, generator: random.Random) -> None:
    data_directory = peer_directory / DATA_DIRECTORY_NAME
    if fault.disk == "wipe":
        shutil.rmtree(data_directory, ignore_errors=True)
    elif fault.disk == "restore":
        _replace_tree(peer_directory / BACKUP_NAME, data_directory)
    elif fault.disk == "corrupt":
        paths = [path for path in sorted(data_directory.rglob("*")) if path.is_file()]
        paths = [path for path in paths if path.stat().st_size]
        for path in generator.sample(paths, (len(paths) + 1) // 2):
            _corrupt_file(path, generator)
    if fault.reboot:
        shutil.rmtree(get_vote_digest_path(peer_directory), ignore_errors=True)


def _replace_tree(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    if source.exists():
        shutil.copytree(source, destination)


def _corrupt_file(path: Path, generator: random.Random) -> None:
    """Truncate the file, or invert one of its bytes."""
    offset = generator.randrange(path.stat().st_size)
    with path.open("r+b") as file:
        if generator.random() < 0.25:
            file.truncate(offset)
        else:
            file.seek(offset)
            inverted = bytes([file.read(1)[0] ^ 0xFF])
            file.seek(offset)
            file.write(inverted)
