"""The decisions that a log holds. `apply_entry` and `apply_step` read no clock, file or link.

A list of amendments is committed by the approval that completes its majority, and every later
record holds it. A change of members needs the votes of the new members too, so it is committed by
the first record that a leader proposes while its majority stands. Either voids all other approvals
of its subject. A record includes the entries before it, so the log orders every withdrawal and
the change that it concerns.
"""

from collections.abc import Callable, Mapping
from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from burstmesh.config.amendments import find_past_change, hash_amendments, is_equivalent
from burstmesh.config.members import Member, get_approver_id, hash_members
from burstmesh.config.run import Amendments
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import get_recovery_counts
from burstmesh.mesh.decisions.commands import (
    Approval,
    ApproveAmendments,
    ApproveMembers,
    Decision,
    ExcludeHost,
    Fence,
    InheritExclusion,
    Invitation,
    Invite,
    Position,
    ReadmitHost,
    Redeem,
    Revocation,
    Revoke,
    RevokeAll,
    StageUpgrade,
    Upgrade,
    Withdraw,
    decode_command,
    format_digest,
)
from burstmesh.pool.fault_records import FaultRecord
from burstmesh.storage.log import RecordLog
from burstmesh.training.record import ControlEntry

_Members: TypeAlias = tuple[Member, ...]


class LabState(msgspec.Struct, frozen=True):
    """What a lab decides alone. It belongs to the lab's name; only its tokens end with its key."""

    generation: int = 0
    """See `Revocations`."""
    replaced_generations: frozenset[int] = frozenset()
    revocations: dict[str, Revocation] = {}
    exclusions: tuple[FaultRecord, ...] = ()
    readmitted_names: frozenset[str] = frozenset()
    """These hosts inherit no exclusion, which a lab that starts late may still submit."""
    invitations: dict[str, Invitation] = {}


class DecisionState(msgspec.Struct, frozen=True, kw_only=True):
    members: _Members
    fork_step: int | None = None
    position: Position = (0, 0)
    """Of the last slot that has been applied."""
    membership_step: int = 0
    amendments: Amendments = ()
    amended_at: Position = (0, 0)
    committed_at: dict[str, Position] = {}
    """The latest commit of each list of amendments or members, by its digest."""
    proposed_lists: dict[bytes, Amendments] = {}
    """Those that the log has held since `amended_at`, by their hashes."""
    approvals: dict[tuple[str, str], Approval | Withdraw] = {}
    """The latest of each subject and approver id, oldest first."""
    upgrades: dict[str, Upgrade] = {}
    """The staged one of each approver id."""
    upgrade_version: str | None = None
    """The version to which the mesh has decided to upgrade, once its step is committed."""
    labs: dict[str, LabState] = {}
    results: dict[tuple[str, int], str] = {}
    """By member and request id, why the request has had no effect, or else an empty string."""

    @property
    def is_fork_undecided(self) -> bool:
        """A fork's first step needs a majority for any list, which may have ruined its parent."""
        return self.fork_step == self.position[0] and self.amended_at <= (self.fork_step, 0)

    @property
    def upgrade_quorum(self) -> int:
        """The members of a cold start, so that the new version recovers without the others."""
        return get_recovery_counts(len(self.members))[1] + 1

    def get_lab(self, name: str) -> LabState:
        return self.labs.get(name) or LabState()

    def is_outstanding(self, approval: Approval) -> bool:
        if isinstance(approval, ApproveMembers):
            return approval.base == (self.membership_step, 0)
        step, amendments = self.position[0], approval.amendments or ()
        return (
            approval.base >= self.amended_at
            and not (approval.is_default and step > approval.base[0])
            and (self.is_fork_undecided or approval.list_hash != hash_amendments(self.amendments))
            and not find_past_change(self.amendments, amendments, step)
        )

    def list_pending_changes(self) -> list[tuple[Approval, list[str]]]:
        """Return the first outstanding approval of each change, and the names of its approvers."""
        names = {get_approver_id(member): member.name for member in self.members}
        changes: dict[object, tuple[Approval, list[str]]] = {}
        for (_, approver_id), approval in self.approvals.items():
            if approver_id not in names or isinstance(approval, Withdraw):
                continue
            if self.is_outstanding(approval):
                key = (
                    approval.members if isinstance(approval, ApproveMembers) else approval.list_hash
                )
                changes.setdefault(key, (approval, []))[1].append(names[approver_id])
        return [(approval, sorted(approvers)) for approval, approvers in changes.values()]

    def list_majority_changes(self) -> list[Approval]:
        majority = get_majority(len(self.members))
        return [change for change, names in self.list_pending_changes() if len(names) >= majority]

    def list_staged_upgrades(self) -> dict[str, dict[str, Upgrade]]:
        """Return them by new version and member name."""
        upgrades: dict[str, dict[str, Upgrade]] = {}
        for member in self.members:
            if upgrade := self.upgrades.get(get_approver_id(member)):
                upgrades.setdefault(upgrade.new_version, {})[member.name] = upgrade
        return upgrades


def apply_step(
    state: DecisionState, step: int, amendments: Amendments, members: _Members | None
) -> DecisionState:
    """Apply the record of `step`. Records that change neither list may be skipped."""
    position = (step, 0)
    state = _decide_upgrade(replace(state, position=position))
    if not is_equivalent(amendments, state.amendments):  # The log has no entries of this change.
        state = _commit_amendments(state, amendments)
    if members:
        committed_at = state.committed_at | {format_digest(hash_members(members)): position}
        approver_ids = set(map(get_approver_id, members))
        labs = state.labs | {
            member.name: replace(state.labs[member.name], invitations={})
            for member in state.members
            if member.name in state.labs and get_approver_id(member) not in approver_ids
        }
        state = replace(state, members=members, membership_step=step, committed_at=committed_at)
        state = replace(state, labs=labs)
    return _decide_upgrade(state)


def apply_entry(state: DecisionState, entry: ControlEntry) -> DecisionState:
    """Apply the entry after `state.position`. A refused one changes only `results`."""
    key, position = (entry.member, entry.request_id), (entry.step, entry.index)
    try:
        command = decode_command(entry.command)
    except msgspec.DecodeError:
        results = {key: "this version of burstmesh does not know that command"} | state.results
        return replace(state, position=position, results=results)
    if isinstance(command, Fence):
        return replace(state, position=position)
    state = replace(record_decision(state, *key, command), position=position)
    for change in state.list_majority_changes():
        if isinstance(change, ApproveAmendments):
            state = _commit_amendments(state, state.proposed_lists[change.list_hash])
    return _decide_upgrade(state)


def record_decision(
    state: DecisionState, name: str, request_id: int, decision: Decision
) -> DecisionState:
    """The part of `apply_entry` that counts no majority. It previews an unlogged request."""
    if (name, request_id) in state.results:
        return state
    results = {(name, i): "a later decision has replaced it" for i in decision.replaced_ids}
    results |= state.results
    try:
        state, results[name, request_id] = _record_effect(state, name, decision), ""
    except InputError as error:
        results[name, request_id] = str(error)
    return replace(state, results=results)


def _record_effect(state: DecisionState, name: str, decision: Decision) -> DecisionState:
    """Raise InputError for a decision that is refused."""
    lab = state.get_lab(name)
    match decision:
        case ApproveAmendments():
            return _approve_amendments(state, decision)
        case ApproveMembers():
            if not state.is_outstanding(decision) and decision.members != state.members:
                raise InputError(
                    f"step {state.membership_step} has changed the members since the command read "
                    "them; see `burstmesh members list`, and repeat it"
                )
            guest_certificates = (item.guest_certificate for item in lab.invitations.values())
            if decision.guest_certificate not in ("", *guest_certificates):
                raise InputError("the new member's token has been withdrawn or replaced")
            return _set_approval(state, decision)
        case Withdraw():
            if state.committed_at.get(decision.digest, decision.base) > decision.base:
                raise InputError(
                    f"too late to withdraw: change {decision.digest} has been committed; a "
                    "majority can approve its reversal"
                )
            return _set_approval(state, decision)
        case StageUpgrade():
            return _stage_upgrade(state, decision)
        case Invite():
            state, lab = _replace_invitation(state, lab, decision)
        case Redeem():
            state, lab = _redeem_invitation(state, lab, decision)
        case Revoke():
            lab = replace(lab, revocations=lab.revocations | decision.revocations)
        case RevokeAll(is_default=True) if lab.generation:
            pass
        case RevokeAll(generation=generation) if generation not in lab.replaced_generations:
            replaced = {*lab.replaced_generations, *decision.replaced_generations, lab.generation}
            replaced.discard(generation)
            kept = {d: r for d, r in lab.revocations.items() if r.generation not in replaced}
            lab = replace(lab, generation=generation, revocations=kept)
            lab = replace(lab, replaced_generations=frozenset(replaced))
        case ExcludeHost():
            lab = replace(lab, exclusions=tuple(dict.fromkeys(lab.exclusions + decision.records)))
        case ReadmitHost():
            others = (record for record in lab.exclusions if record.host.name != decision.host_name)
            names = lab.readmitted_names | {decision.host_name}
            lab = replace(lab, exclusions=tuple(others), readmitted_names=names)
        case InheritExclusion(lab_name=name, record=record):
            lab = state.get_lab(name)
            if record.host.name not in lab.readmitted_names and record not in lab.exclusions:
                lab = replace(lab, exclusions=(*lab.exclusions, record))
    return replace(state, labs=state.labs | {name: lab})


def _set_approval(state: DecisionState, approval: Approval | Withdraw) -> DecisionState:
    key = approval.subject, approval.approver_id
    others = {k: other for k, other in state.approvals.items() if k != key}
    return replace(state, approvals=others | {key: approval})


def _approve_amendments(state: DecisionState, approval: ApproveAmendments) -> DecisionState:
    if approval.is_default and (approval.subject, approval.approver_id) in state.approvals:
        return state
    lists = {hash_amendments(state.amendments): state.amendments} | state.proposed_lists
    amendments = lists.get(approval.list_hash, approval.amendments)
    if amendments is None:
        raise InputError(
            "the next record has no room for another list of this size; repeat this command after "
            "the next step, or use patterns instead of listing files"
        )
    if not (is_equivalent(amendments, state.amendments) or approval.is_default):
        if approval.base < state.amended_at:
            raise InputError(
                f"another list of amendments has been committed since step {approval.base[0]}; "
                "compare run.toml with `burstmesh amend --list`, and repeat this command"
            )
        if problem := find_past_change(state.amendments, amendments, state.position[0]):
            raise InputError(problem)
    # A command can have read a longer log, but every later change voids its approval.
    base = min(approval.base, max(state.position, (state.fork_step or 0, 0)))
    state = replace(state, proposed_lists=state.proposed_lists | {approval.list_hash: amendments})
    return _set_approval(state, replace(approval, amendments=amendments, base=base))


def _commit_amendments(state: DecisionState, amendments: Amendments) -> DecisionState:
    digest = format_digest(hash_amendments(amendments))
    return replace(
        state,
        amendments=amendments,
        amended_at=state.position,
        committed_at=state.committed_at | {digest: state.position},
        proposed_lists={},
    )


def _stage_upgrade(state: DecisionState, command: StageUpgrade) -> DecisionState:
    upgrades, upgrade, version = dict(state.upgrades), command.upgrade, state.upgrade_version
    previous = upgrades.pop(command.approver_id, None)
    versions = (upgrade.old_version, upgrade.new_version) if upgrade else ()
    if command.is_reversion:
        version = None
    elif previous and previous.new_version == version not in versions:
        raise InputError(
            f"too late: the mesh has decided to upgrade to version {version}; "
            "repeat this command to go back from it"
        )
    if upgrade:
        upgrades[command.approver_id] = upgrade
    return replace(state, upgrades=upgrades, upgrade_version=version)


def _decide_upgrade(state: DecisionState) -> DecisionState:
    for version, upgrades in state.list_staged_upgrades().items():
        if sum(u.step <= state.position[0] for u in upgrades.values()) >= state.upgrade_quorum:
            return replace(state, upgrade_version=version)
    return state


def _find_member_approval(state: DecisionState, approver_id: str) -> ApproveMembers | None:
    approval = state.approvals.get(("members", approver_id))
    if isinstance(approval, ApproveMembers) and state.is_outstanding(approval):
        return approval
    return None


def _replace_invitation(
    state: DecisionState, lab: LabState, command: Invite
) -> tuple[DecisionState, LabState]:
    invitations, name, invitation = dict(lab.invitations), command.name, command.invitation
    previous = invitations.pop(name, None)
    approval = _find_member_approval(state, command.approver_id)
    if any(member.name == name for member in state.members):
        is_unused = previous and not (invitation or previous.is_used_by(state.members))
        if not (is_unused or (invitation and invitation.is_for_founder)):
            raise InputError(
                f"too late to withdraw: {name!r} is a member; a majority can approve "
                f"`burstmesh members remove PEER_DIR {name}`"
            )
    elif approval and any(member.name == name for member in approval.members):
        withdrawal = Withdraw(subject="members", base=approval.base, digest=approval.digest)
        state = _set_approval(state, replace(withdrawal, approver_id=command.approver_id))
    if invitation:
        invitations[name] = invitation
    return state, replace(lab, invitations=invitations)


def _redeem_invitation(
    state: DecisionState, lab: LabState, command: Redeem
) -> tuple[DecisionState, LabState]:
    member = command.redemption.member
    invitation = lab.invitations.get(member.name)
    if not invitation or invitation.guest_certificate != command.guest_certificate:
        raise InputError("the token has been withdrawn or replaced")
    if first := invitation.redemption:
        if first.proof_digest != command.redemption.proof_digest:
            raise InputError(
                "the token has been used with another key; if that was not this lab, tell the "
                "inviter, and otherwise repeat `join` with the same --dir"
            )
        if first != command.redemption:
            option = f"--address {first.member.address}" if first.member.address else "no --address"
            raise InputError(f"the token has been used with {option}, which a repetition must keep")
        return state, lab
    is_new = all(
        other.name != member.name and (not other.address or other.address != member.address)
        for other in state.members
    )
    if is_new and not (command.is_for_founder or _find_member_approval(state, command.approver_id)):
        members = tuple(sorted((*state.members, member), key=lambda other: other.name))
        approval = ApproveMembers(base=(state.membership_step, 0), members=members)
        state = _set_approval(state, replace(approval, approver_id=command.approver_id))
    used = replace(invitation, redemption=command.redemption)
    return state, replace(lab, invitations=lab.invitations | {member.name: used})


class LogReplay:
    """Computes the state at the end of a log that may grow. A fork inherits no control entry."""

    def __init__(self, log: RecordLog, founders: _Members, fork_step: int | None) -> None:
        self._log = log
        self._initial_state = DecisionState(members=founders, fork_step=fork_step)
        self._state = self._initial_state
        """After the last entry that has been applied."""
        self._lost_steps: list[int] = []

    def read_state(self, list_changes: Callable[[], Mapping[int, _Members]]) -> DecisionState:
        """`list_changes` returns the members by the step that named them."""
        log, lost_steps = self._log, self._log.list_lost_steps()
        last_step, fork_step = log.head.step, self._initial_state.fork_step or 0
        if lost_steps != self._lost_steps:
            self._state, self._lost_steps = self._initial_state, lost_steps
        lists, member_changes = log.list_amendment_changes(last_step), list_changes()
        if last_step == fork_step:  # That record can be abbreviated.
            lists[last_step] = log.read_amendments()

        def apply_steps(state: DecisionState, step: int) -> DecisionState:
            steps = sorted({*lists, *member_changes, step})
            for s in (s for s in steps if state.position[0] < s <= step):
                amendments = lists[max(first_step for first_step in lists if first_step <= s)]
                state = apply_step(state, s, amendments, member_changes.get(s))
            return state

        for entry in log.list_control_entries(max(fork_step, self._state.position[0]), last_step):
            if (entry.step, entry.index) > self._state.position:
                self._state = apply_entry(apply_steps(self._state, entry.step), entry)
        return apply_steps(self._state, last_step)
