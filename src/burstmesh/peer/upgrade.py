"""Executes the program that a lab has staged, once the log has decided on its version.

The first peers that upgrade can leave the others without a majority, and so without that entry.
Refused handshakes work between any two versions, so they carry a note with the sender's version.
A peer without a majority follows one that has upgraded by the log, or a majority that runs the
staged version. Notes expire, and are never stored.
"""

import contextlib
import logging
import math
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import Future

import msgspec

from burstmesh.config.members import get_approver_id
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.decisions.commands import Position, Upgrade
from burstmesh.mesh.node import MeshNode
from burstmesh.runtime import Runtime

VERSION_TIMEOUT_S = 60.0
CHECK_INTERVAL_S = 60.0
"""An operator may update or repair the staged program at any time."""
NOTE_LIFETIME_S = 15.0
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


class _Note(msgspec.Struct, frozen=True, kw_only=True, array_like=True, tag="UpgradeReport"):
    """Every release reads it, so new fields must be optional and last."""

    run_id: str
    approver_id: str
    version: str
    offer: object = None
    step: int
    membership_step: int
    member_ids: tuple[str, ...]
    decided_until: Position = (0, 0)
    """The end of the sender's log, if that has decided on `version`."""


class Upgrader:
    def __init__(
        self,
        runtime: Runtime,
        node: MeshNode,
        run_id: str,
        start_check: Callable[[str], Future[str]] = start_version_check,
    ) -> None:
        """`run_id` tells a run from its forks, and from other meshes with the same keys."""
        self._runtime, self._node, self._start_check = runtime, node, start_check
        self._own_id, self._run_id = get_approver_id(node.membership.own_member), run_id
        self._notes: dict[str, tuple[_Note, float]] = {}
        """Each other peer's latest one, and the time at which it expires."""
        self._checked_upgrade: Upgrade | None = None
        self._was_due = False
        self._check: Future[str] | None = None
        self._checked_at = -math.inf
        self._check_error: str | None = None

    def poll_upgrade(self) -> Upgrade | None:
        """Call this about once a second. Return the upgrade if the peer must execute it now."""
        now = self._runtime.get_time()
        upgrade = self._node.decisions.own.preview.upgrades.get(self._own_id)
        if not upgrade or upgrade.old_version != self._node.settings.version:
            return (
                None  # If it has one, the peer has upgraded, or was started with another program.
            )
        is_due = self._is_due(upgrade.new_version)
        interval_s = 0.0 if is_due and not self._check_error else CHECK_INTERVAL_S
        is_changed = upgrade is not self._checked_upgrade or is_due != self._was_due
        self._checked_upgrade, self._was_due = upgrade, is_due
        if is_changed or not (self._check or now < self._checked_at + interval_s):
            self._check = self._start_check(upgrade.program)
        if not (self._check and self._check.done()):
            return None
        error = _describe_failure(upgrade, self._check)
        if error and error != self._check_error:
            logger.warning("%s; run `burstmesh upgrade` again, or with --withdraw", error)
        self._check, self._checked_at, self._check_error = None, now, error
        return upgrade if is_due and not error else None

    def create_note(self, remote_name: str) -> bytes:
        node, state = self._node, self._node.decisions.own.preview
        note = _Note(
            run_id=self._run_id,
            approver_id=self._own_id,
            version=node.settings.version,
            step=node.catch_up.known_step,
            membership_step=node.membership.step,
            member_ids=tuple(map(get_approver_id, node.membership.members)),
            decided_until=state.position
            if state.upgrade_version == node.settings.version
            else (0, 0),
        )
        return msgspec.json.encode(note)

    def handle_note(self, content: bytes) -> None:
        with contextlib.suppress(msgspec.DecodeError):
            note = msgspec.json.decode(content, type=_Note)
            if note.run_id == self._run_id and note.approver_id != self._own_id:
                self._notes[note.approver_id] = note, self._runtime.get_time() + NOTE_LIFETIME_S

    def _is_due(self, version: str) -> bool:
        node, now = self._node, self._runtime.get_time()
        has_majority = len(node.get_peers()) >= get_majority(len(node.membership.members))
        state = node.decisions.own.preview
        is_decided = state.upgrade_version == version
        # A restored log may lack a reversion until the peer has recovered.
        if node.decisions.is_current and (is_decided or has_majority):
            return is_decided
        notes = [note for note, expires_at in self._notes.values() if now < expires_at]
        member_ids = tuple(map(get_approver_id, node.membership.members))
        # A refused peer misses the changes of members.
        if newer := [note for note in notes if note.membership_step > node.membership.step]:
            member_ids = max(newer, key=lambda note: note.membership_step).member_ids
        notes = [n for n in notes if n.version == version and n.approver_id in member_ids]
        # A log that goes further than the sender's without that decision has its reversion.
        known_position = (0, 0) if is_decided else state.position
        has_decided = any(note.decided_until > known_position for note in notes)
        return has_decided or len(notes) >= get_majority(len(member_ids))


def _describe_failure(upgrade: Upgrade, check: Future[str]) -> str | None:
    if error := check.exception():
        return str(error)
    if (version := check.result()) != upgrade.new_version:
        return f"{upgrade.program} has version {version}, not the staged {upgrade.new_version}"
    return None
