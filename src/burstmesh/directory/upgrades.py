"""The upgrades that a peer directory has gone through, and its operator's decisions about them."""

from itertools import takewhile
from pathlib import Path

from burstmesh.config.approvals import UpgradeApproval
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_optional_toml
from burstmesh.directory.approval_files import (
    read_upgrade_approval_file,
    save_approval,
    save_withdrawal,
)
from burstmesh.durable_files import replace_file

HISTORY_FILE_NAME = "applied-upgrades.toml"


class _UpgradeHistory(Section, frozen=True, kw_only=True):
    """The applied approvals that a later approval has replaced, oldest first."""

    upgrades: tuple[UpgradeApproval, ...] = ()


def list_applied_upgrades(peer_directory: Path) -> list[UpgradeApproval]:
    """Return those that have not been withdrawn, oldest first."""
    history = load_optional_toml(peer_directory / HISTORY_FILE_NAME, _UpgradeHistory)
    upgrades = list(history.upgrades) if history else []
    latest = read_upgrade_approval_file(peer_directory)
    if latest and latest.is_applied and latest.is_withdrawn:
        # A withdrawal by commit ce3ffbc leaves the history unchanged.
        return list(takewhile(lambda approval: approval.digest != latest.digest, upgrades))
    if latest and latest.is_applied and latest not in upgrades:
        upgrades.append(latest)
    return upgrades


def approve_upgrade(peer_directory: Path, approval: UpgradeApproval) -> None:
    upgrades = list_applied_upgrades(peer_directory)
    if upgrades or (peer_directory / HISTORY_FILE_NAME).exists():
        _save_history(peer_directory, upgrades)
    save_approval(peer_directory, approval)


def withdraw_upgrade(peer_directory: Path, version: str) -> UpgradeApproval:
    """Withdraw the last upgrade from `version` and all later ones, or else the latest approval."""
    approval = read_upgrade_approval_file(peer_directory)
    upgrades = list_applied_upgrades(peer_directory)
    if not (approval and approval.is_outstanding(version)):
        approval = next((a for a in reversed(upgrades) if a.old_version == version), approval)
    if approval in upgrades:
        _save_history(peer_directory, upgrades[: upgrades.index(approval)])
    return save_withdrawal(peer_directory, approval)


def _save_history(peer_directory: Path, upgrades: list[UpgradeApproval]) -> None:
    content = format_toml(_UpgradeHistory(upgrades=tuple(upgrades)))
    replace_file(peer_directory / HISTORY_FILE_NAME, content.encode())
