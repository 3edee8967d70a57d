"""Decides when a peer executes the program that its lab has staged.

Peers report the version that they run and the one that they have staged, over their links and in
refused handshakes, which work between any two versions. Reports expire, and are never stored.

Once a majority has passed its step, each peer checks its program again, and is then *ready*. A
ready peer refuses a withdrawal, and executes its program when a majority is ready too. A member
that runs the new version counts as ready.

A backup may have an upgrade that its lab has since withdrawn. The members' ledgers record that,
but may be restored too. So an upgrade without its marker in /dev/shm is *suspended*: the peer does
not offer it, and only follows a majority that already runs the new version.
"""

import contextlib
import logging
import math
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import Future

import msgspec

from burstmesh.config.approvals import get_approver_id
from burstmesh.config.members import Member
from burstmesh.directory.upgrades import Upgrade
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.messages import UpgradeOffer, UpgradeReport, UpgradeState
from burstmesh.mesh.node import MeshNode
from burstmesh.runtime import Runtime

VERSION_TIMEOUT_S = 60.0
CHECK_INTERVAL_S = 60.0
"""An operator may update or repair the staged program at any time."""
ANNOUNCEMENT_S = 1.0
"""The interval of checks while an upgrade is due. The others learn of one before the next ends."""
REPORT_LIFETIME_S = 15.0
"""A ready member still counts while it starts its new program, so that all change together."""
_WATCHDOG_COMMAND = ("/bin/sh", "-c", "read line; kill -s KILL 0")
"""Kills its process group at the end of its input. A parent-death signal would need a full fork."""

logger = logging.getLogger(__name__)


def get_program_version(program: str) -> str:
    try:
        with subprocess.Popen(
            _WATCHDOG_COMMAND, stdin=subprocess.PIPE, process_group=0
        ) as watchdog:
            result = subprocess.run(
                [program, "--version"],
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=VERSION_TIMEOUT_S,
                process_group=watchdog.pid,
            )
    except (OSError, ValueError, subprocess.TimeoutExpired) as error:
        raise InputError(f"cannot run {program}: {error}") from None
    name, _, version = result.stdout.strip().partition(" ")
    if result.returncode or name != "burstmesh" or not version:
        output = (result.stdout + result.stderr).strip()[-200:]
        raise InputError(f"`{program} --version` does not print a burstmesh version: {output!r}")
    return version


def start_version_check(program: str) -> Future[str]:
    """Use a daemon thread, so that a hung program delays neither later checks nor the exit."""

    def run_check() -> None:
        try:
            check.set_result(get_program_version(program))
        except InputError as error:
            check.set_exception(error)

    check: Future[str] = Future()
    threading.Thread(target=run_check, name="upgrade-check", daemon=True).start()
    return check


class Upgrader:
    def __init__(
        self,
        runtime: Runtime,
        node: MeshNode,
        own_member: Member,
        run_id: str,
        start_check: Callable[[str], Future[str]] = start_version_check,
    ) -> None:
        """`run_id` tells a run from its forks, and from other meshes with the same keys."""
        self.reported_version = node.settings.version
        """That of the peer's next start, if its lab has gone back from the running one."""
        self._runtime, self._node, self._start_check = runtime, node, start_check
        self._own_id, self._run_id = get_approver_id(own_member), run_id
        self._reports: dict[str, tuple[UpgradeReport, float]] = {}
        """Each other peer's latest one, and the time at which it expires."""
        self._staged: Upgrade | None = None
        self._sequence = 0
        self._is_confirmed = False
        """A majority has known of no withdrawal, or a member already runs the staged version."""
        self._check: Future[str] | None = None
        self._checked_at = -math.inf
        self._check_error: str | None = None
        self._is_due = self._is_ready = self._is_suspended = False
        node.on_upgrade_report = self._handle_report

    def stage_upgrade(
        self, upgrade: Upgrade | None, sequence: int, is_suspended: bool = False
    ) -> None:
        """None withdraws the staged one. Raise InputError if the others may rely on that."""
        if self._is_ready and upgrade != self._staged:
            raise InputError(
                "too late: a majority has reached the step, and the peer has told the members "
                "that it upgrades now; `burstmesh upgrade --withdraw` can go back afterwards"
            )
        self._staged, self._check, self._checked_at = upgrade, None, -math.inf
        self._sequence, self._check_error = sequence, None
        self._is_suspended = is_suspended
        if upgrade and is_suspended:
            logger.warning(
                "the staged upgrade to version %s counts toward no majority, since this machine "
                "has rebooted or upgrades.toml is from a backup; run `burstmesh upgrade` again",
                upgrade.new_version,
            )
        if self._node.neighbors.received:
            self._node.neighbors.broadcast(self._create_report())

    def poll_upgrade(self) -> Upgrade | None:
        """Call this about once a second. Return the upgrade if the peer must execute it now."""
        now = self._runtime.get_time()
        self._reports = {key: entry for key, entry in self._reports.items() if entry[1] > now}
        if self._staged and not self._is_ready:
            self._check_withdrawal(self._staged)
        if self._staged and self._is_suspended:
            self._is_suspended = not self._has_majority(self._staged, ())
        is_executable = (
            self._staged and not self._is_suspended and self._advance_checks(self._staged, now)
        )
        if self._staged or any(report.offer for report in self._list_reports()):
            self._node.neighbors.broadcast(self._create_report())
        return self._staged if is_executable else None

    def get_offers(self) -> dict[str, UpgradeOffer]:
        """Return the staged upgrades by member name."""
        offers = {r.approver_id: r.offer for r in (*self._list_reports(), self._create_report())}
        members = self._node.membership.members
        return {m.name: offer for m in members if (offer := offers.get(get_approver_id(m)))}

    def create_note(self, remote_name: str) -> bytes:
        return msgspec.json.encode(self._create_report())

    def handle_note(self, note: bytes) -> None:
        with contextlib.suppress(msgspec.DecodeError):
            self._handle_report(msgspec.json.decode(note, type=UpgradeReport))

    def _handle_report(self, report: UpgradeReport) -> None:
        if report.run_id == self._run_id and report.approver_id != self._own_id:
            self._reports[report.approver_id] = report, self._runtime.get_time() + REPORT_LIFETIME_S

    def _list_reports(self) -> list[UpgradeReport]:
        return [report for report, _ in self._reports.values()]

    def _check_withdrawal(self, upgrade: Upgrade) -> None:
        ledger, versions = self._node.ledger, [report.version for report in self._list_reports()]
        self._is_confirmed |= ledger.is_current or upgrade.new_version in versions
        if ledger.sequences.void_upgrades.get(self._own_id, 0) >= self._sequence:
            logger.warning(
                "ignoring the upgrade to version %s in upgrades.toml: this lab has withdrawn it",
                upgrade.new_version,
            )
            self.stage_upgrade(None, self._sequence)

    def _advance_checks(self, upgrade: Upgrade, now: float) -> bool:
        """Return whether a check has just passed while this peer and a majority were ready."""
        is_due = self._has_passed_step(upgrade) and self._has_majority(upgrade, ("due", "ready"))
        if is_due and not self._is_due:  # Only a check that starts from now on makes it ready.
            self._check, self._checked_at = None, -math.inf
        self._is_due = is_due
        was_ready = self._is_ready = self._is_ready and is_due
        if not self._check:
            interval_s = ANNOUNCEMENT_S if is_due and not self._check_error else CHECK_INTERVAL_S
            if now - self._checked_at >= interval_s:
                self._check = self._start_check(upgrade.program)
            return False
        if not self._check.done():
            return False
        error = _describe_failure(upgrade, self._check)
        if error and error != self._check_error:
            logger.warning("%s; run `burstmesh upgrade` again, or with --withdraw", error)
        self._check, self._checked_at, self._check_error = None, now, error
        self._is_ready = is_due and not error
        return was_ready and not error and self._has_majority(upgrade, ("ready",))

    def _has_passed_step(self, upgrade: Upgrade) -> bool:
        steps = [self._node.catch_up.known_step, *(r.step for r in self._list_reports())]
        return self._is_confirmed and (
            max(steps) >= upgrade.step or self._has_majority(upgrade, ())
        )

    def _has_majority(self, upgrade: Upgrade, states: tuple[UpgradeState, ...]) -> bool:
        """Count the members that run the new version, or offer it in one of `states`.

        This peer counts unless `states` is empty.
        """
        node, reports, version = self._node, self._list_reports(), upgrade.new_version
        member_ids = tuple(map(get_approver_id, node.membership.members))
        # A refused peer misses the changes of members.
        if newer := [report for report in reports if report.membership_step > node.membership.step]:
            member_ids = max(newer, key=lambda report: report.membership_step).member_ids
        elif not node.members.has_latest_members or node.membership.is_outdated:
            return False
        supporter_ids = {self._own_id} if states else set()
        supporter_ids |= {
            report.approver_id
            for report in reports
            if report.version == version
            or (report.offer and report.offer.version == version and report.offer.state in states)
        }
        return len(supporter_ids.intersection(member_ids)) >= get_majority(len(member_ids))

    def _get_state(self, upgrade: Upgrade) -> UpgradeState:
        if self._check_error:
            return "failed"
        return "ready" if self._is_ready else "due" if self._has_passed_step(upgrade) else "staged"

    def _create_report(self) -> UpgradeReport:
        node, offer = self._node, None
        if (staged := self._staged) and not self._is_suspended:
            offer = UpgradeOffer(staged.step, staged.new_version, self._get_state(staged))
        return UpgradeReport(
            run_id=self._run_id,
            approver_id=self._own_id,
            version=self.reported_version,
            offer=offer,
            step=node.catch_up.known_step,
            membership_step=node.membership.step,
            member_ids=tuple(map(get_approver_id, node.membership.members)),
        )


def _describe_failure(upgrade: Upgrade, check: Future[str]) -> str | None:
    if error := check.exception():
        return str(error)
    if (version := check.result()) != upgrade.new_version:
        return f"{upgrade.program} has version {version}, not the staged {upgrade.new_version}"
    return None
