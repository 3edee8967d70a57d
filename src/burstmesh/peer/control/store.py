"""What a request reads and changes, in the directory of a stopped peer."""

from pathlib import Path

from burstmesh.config.approvals import ApprovalSet
from burstmesh.config.members import MEMBERS_FILE_NAME, Member, load_members, load_membership_step
from burstmesh.config.toml import format_toml
from burstmesh.directory import fault_record_file
from burstmesh.directory.approval_files import add_stored_approvals, load_all_approvals
from burstmesh.directory.members import read_membership
from burstmesh.directory.upgrades import UPGRADE_FILE_NAME, Upgrade, UpgradeFile, load_upgrades
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError
from burstmesh.peer.token_markers import mark_staged_upgrade
from burstmesh.peer.vote_digest import find_digest_directory


class DecisionStore:
    """Its user holds the lock of `directory`. A running peer has a subclass."""

    def __init__(self, directory: Path, owner_id: int | None = None) -> None:
        """`owner_id` is that of `find_other_owner`, and only for a command."""
        self.directory, self.owner_id = directory, owner_id

    def write_file(self, path: Path, content: bytes) -> None:
        replace_shared_file(path, content)

    def get_approvals(self) -> ApprovalSet:
        return load_all_approvals(self.directory)

    def add_approvals(self, approvals: ApprovalSet) -> None:
        add_stored_approvals(self.directory, approvals)

    def has_current_approvals(self) -> bool:
        """Return False if the other members may hold a later decision of this lab."""
        return False

    def is_recovered(self) -> bool:
        """Return False unless a running peer knows that its directory is no outdated backup."""
        return False

    def get_membership(self) -> tuple[int, tuple[Member, ...]]:
        """Like `read_membership`, but return members.toml if the log lacks the latest change."""
        try:
            return read_membership(self.directory)
        except InputError:
            path = self.directory / MEMBERS_FILE_NAME
            return load_membership_step(path), load_members(path)

    def save_upgrades(self, upgrades: UpgradeFile, version: str) -> None:
        """`version` is the one that the lab has decided to run at present."""
        mark_staged_upgrade(self.directory, upgrades)
        self._write_upgrades(upgrades)

    def record_applied_upgrade(self, upgrade: Upgrade) -> None:
        """Remove the marker last, since `upgrade` stays staged if the write fails."""
        upgrades = load_upgrades(self.directory).apply_upgrade(upgrade)
        self._write_upgrades(upgrades)
        mark_staged_upgrade(self.directory, upgrades)

    def readmit_host(self, host_name: str | None) -> None:
        copy_directory = find_digest_directory(self.directory)
        fault_record_file.readmit_host(self.directory, host_name, copy_directory)

    def _write_upgrades(self, upgrades: UpgradeFile) -> None:
        self.write_file(self.directory / UPGRADE_FILE_NAME, format_toml(upgrades).encode())
