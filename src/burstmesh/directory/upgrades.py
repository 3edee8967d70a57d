"""The upgrade that a lab has staged, and those that its peer has applied."""

from pathlib import Path
from typing import Literal, Self

from msgspec.structs import replace

from burstmesh.config.approvals import Approval, ApprovalSet
from burstmesh.config.run import Section
from burstmesh.config.toml import load_optional_toml
from burstmesh.errors import InputError

UPGRADE_FILE_NAME = "upgrades.toml"


class Upgrade(Section, frozen=True, kw_only=True):
    """An operator's consent that a peer with `old_version` executes `program` after `step`."""

    step: int
    old_version: str
    new_version: str
    program: str


class UpgradeFile(Section, frozen=True, kw_only=True):
    version: Literal[1] = 1
    staged: Upgrade | None = None
    sequence: int = 1
    """Orders the lab's staged upgrades, like that of an approval."""
    applied: tuple[Upgrade, ...] = ()
    """Oldest first."""

    def get_staged(self, version: str) -> Upgrade | None:
        """One of another version is void, since the operator has changed the program by hand."""
        return self.staged if self.staged and self.staged.old_version == version else None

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

    def create_withdrawal(self, approver_id: str) -> ApprovalSet:
        """Return the ledger entry that voids the staged upgrade of every backup of this file."""
        withdrawal = Approval(sequence=self.sequence, is_withdrawn=True)
        return ApprovalSet(void_upgrades={approver_id: withdrawal})

    def apply_upgrade(self, upgrade: Upgrade) -> Self:
        return replace(self, staged=None, applied=(*self.applied, upgrade))

    def withdraw_upgrades(self, version: str) -> Self:
        """Remove the staged upgrade, and all that have replaced `version`."""
        if self.is_replaced(version):
            index = max(i for i, item in enumerate(self.applied) if item.old_version == version)
            # A write that is repeated after a failed sync lists an upgrade several times.
            return replace(self, applied=self.applied[:index]).withdraw_upgrades(version)
        return replace(self, staged=None)


def load_upgrades(peer_directory: Path) -> UpgradeFile:
    return load_optional_toml(peer_directory / UPGRADE_FILE_NAME, UpgradeFile) or UpgradeFile()
