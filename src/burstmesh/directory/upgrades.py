"""The upgrades that a peer has applied. The replaced program may be unable to read the log."""

from pathlib import Path
from typing import Literal

import msgspec

from burstmesh.config.toml import format_toml, load_optional_toml
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Upgrade

UPGRADE_FILE_NAME = "upgrades.toml"


class UpgradeFile(msgspec.Struct, frozen=True):
    applied: tuple[Upgrade, ...] = ()
    """Oldest first."""
    version: Literal[1] = 1

    def is_replaced(self, version: str) -> bool:
        has_run = any(upgrade.old_version == version for upgrade in self.applied)
        return has_run and self.applied[-1].new_version != version

    def check_version(self, version: str) -> None:
        """Raise InputError if an upgrade has replaced `version`."""
        if self.is_replaced(version):
            latest = self.applied[-1]
            raise InputError(
                f"this peer has already upgraded from version {version} to {latest.new_version}; "
                f"use {latest.program}, or go back with `burstmesh upgrade --withdraw`"
            )


def load_upgrades(peer_directory: Path) -> UpgradeFile:
    return load_optional_toml(peer_directory / UPGRADE_FILE_NAME, UpgradeFile) or UpgradeFile()


def record_upgrade(peer_directory: Path, upgrade: Upgrade) -> None:
    _save_upgrades(peer_directory, (*load_upgrades(peer_directory).applied, upgrade))


def revert_upgrades(peer_directory: Path, version: str) -> None:
    """Remove all that have replaced `version`."""
    upgrades = load_upgrades(peer_directory)
    while upgrades.is_replaced(version):
        upgrades = UpgradeFile(upgrades.applied[:-1])
    _save_upgrades(peer_directory, upgrades.applied)


def _save_upgrades(peer_directory: Path, applied: tuple[Upgrade, ...]) -> None:
    content = format_toml(UpgradeFile(applied)).encode()
    replace_shared_file(peer_directory / UPGRADE_FILE_NAME, content)
