"""The upgrades that a peer directory has gone through, and its operator's decisions about them."""

from collections.abc import Sequence
from itertools import takewhile
from pathlib import Path

from burstmesh.config.approvals import UpgradeApproval, get_approver_id
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_optional_toml
from burstmesh.directory.approval_files import (
    load_ledger,
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
    save_withdrawal,
)
from burstmesh.durable_files import lock_file, replace_shared_file
from burstmesh.errors import InputError

HISTORY_FILE_NAME = "applied-upgrades.toml"
UPGRADE_LOCK_FILE_NAME = "upgrade.lock"
"""Commands and the peer hold its lock from reading this lab's decision until they replace it."""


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


def select_applied_upgrade(
    upgrades: Sequence[UpgradeApproval], version: str
) -> UpgradeApproval | None:
    """Return the last of `upgrades`, if they have replaced `version`."""
    if all(a.old_version != version for a in upgrades) or upgrades[-1].new_version == version:
        return None
    return upgrades[-1]


def get_decided_version(decision: UpgradeApproval) -> str:
    """Return the version that a lab runs according to its latest `decision`."""
    is_in_effect = decision.is_applied and not decision.is_withdrawn
    return decision.new_version if is_in_effect else decision.old_version


def select_remaining_upgrades(
    upgrades: Sequence[UpgradeApproval], latest: UpgradeApproval
) -> Sequence[UpgradeApproval]:
    """Omit those that the lab has gone back from, as its `latest` decision shows.

    Any decision made with a version that `upgrades` have replaced shows that, not only the
    withdrawal.
    """
    last = select_applied_upgrade(upgrades, latest.old_version)
    if not last or last.new_version == get_decided_version(latest):
        return upgrades
    return upgrades[: max(i for i, a in enumerate(upgrades) if a.old_version == latest.old_version)]


def is_version_reverted(
    upgrades: Sequence[UpgradeApproval], latest: UpgradeApproval, version: str
) -> bool:
    """Return whether `version` came from one of `upgrades` that the lab has gone back from."""
    reverted = upgrades[len(select_remaining_upgrades(upgrades, latest)) :]
    is_decided = version in (latest.old_version, get_decided_version(latest))
    return not is_decided and any(approval.new_version == version for approval in reverted)


def approve_upgrade(peer_directory: Path, approval: UpgradeApproval) -> None:
    with lock_file(peer_directory / UPGRADE_LOCK_FILE_NAME):
        upgrades = list_applied_upgrades(peer_directory)
        if last := select_applied_upgrade(upgrades, approval.old_version):
            raise InputError(
                f"{peer_directory} has already upgraded from version {approval.old_version} to "
                f"{last.new_version}; approve the next upgrade with {last.program}, "
                "or go back with --withdraw"
            )
        if upgrades or (peer_directory / HISTORY_FILE_NAME).exists():
            _save_history(peer_directory, upgrades)
        save_approval(peer_directory, approval)


def withdraw_upgrade(peer_directory: Path, version: str) -> UpgradeApproval:
    """Withdraw the last upgrade from `version` and all later ones, or else the latest approval."""
    with lock_file(peer_directory / UPGRADE_LOCK_FILE_NAME):
        approval = _load_latest_decision(peer_directory)
        upgrades = list_applied_upgrades(peer_directory)
        is_replaced = select_applied_upgrade(upgrades, version)
        if is_replaced or not (approval and approval.is_outstanding(version)):
            approval = next((a for a in reversed(upgrades) if a.old_version == version), approval)
        return _withdraw_approval(peer_directory, approval)


def reconcile_restored_files(
    peer_directory: Path, latest: UpgradeApproval
) -> UpgradeApproval | None:
    """Withdraw and return what contradicts `latest`, if that decision is newer than the files.

    That is an upgrade that the lab has gone back from, or else `latest` itself if no file names
    its program: the other labs must not count an approval that this peer cannot execute.
    """
    if (own := read_upgrade_approval_file(peer_directory)) and own.sequence >= latest.sequence:
        return None
    upgrades = list_applied_upgrades(peer_directory)
    is_open = not (latest.is_withdrawn or latest.is_applied)
    if reverted := upgrades[len(select_remaining_upgrades(upgrades, latest)) :]:
        # Unless `latest` is open, it must remain this lab's decision in every ledger.
        sequence = None if is_open else latest.sequence - 1
        return _withdraw_approval(peer_directory, reverted[0], sequence)
    has_program = own and own.digest == latest.digest and own.is_outstanding(latest.old_version)
    if has_program or not is_open:
        return None
    return _withdraw_approval(peer_directory, latest)


def _load_latest_decision(peer_directory: Path) -> UpgradeApproval | None:
    """Return this lab's latest one, which only the ledger has after a backup was restored."""
    decisions = [read_upgrade_approval_file(peer_directory)]
    if known := load_ledger(peer_directory).upgrades:
        decisions.append(known.get(get_approver_id(load_own_member(peer_directory))))
    return max(filter(None, decisions), key=lambda decision: decision.sequence, default=None)


def _withdraw_approval(
    peer_directory: Path, approval: UpgradeApproval | None, sequence: int | None = None
) -> UpgradeApproval:
    upgrades = list_applied_upgrades(peer_directory)
    if upgrades and approval and not approval.is_withdrawn:
        count = upgrades.index(approval) if approval in upgrades else len(upgrades)
        _save_history(peer_directory, upgrades[:count])
    return save_withdrawal(peer_directory, approval, sequence)


def _save_history(peer_directory: Path, upgrades: list[UpgradeApproval]) -> None:
    content = format_toml(_UpgradeHistory(upgrades=tuple(upgrades)))
    replace_shared_file(peer_directory / HISTORY_FILE_NAME, content.encode())
