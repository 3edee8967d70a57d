"""The requests of commands. A new kind is a subclass of Request that AnyRequest lists.

On the socket, each message is one line of JSON. The peer sends a Reply when it is the client's
turn, the client sends one request, and the peer sends a second Reply once the effect is durable.
"""

import time
from functools import partial
from pathlib import Path
from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from burstmesh.config.amendments import MAX_LIST_BYTES
from burstmesh.config.approvals import ApprovalSet, MemberApproval, get_approver_id
from burstmesh.config.members import Member, check_members, check_new_members
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.approval_files import (
    JOINED_DIGEST_FILE_NAME,
    create_decision,
    load_ledger,
    load_own_member,
)
from burstmesh.directory.invitations import (
    INVITATIONS_FILE_NAME,
    Invitation,
    Redemption,
    accepts_founders,
    format_invitations,
    list_joined_founders,
    load_invitations,
)
from burstmesh.directory.upgrades import Upgrade, UpgradeFile, load_upgrades
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStatus
from burstmesh.net import revocation_file
from burstmesh.net.credential import Credential
from burstmesh.net.relay_protocol import MAX_GUEST_COUNT
from burstmesh.peer.control.store import DecisionStore
from burstmesh.peer.directory_owner import call_for_users
from burstmesh.peer.revocation_copies import RevocationCopies
from burstmesh.peer.token_markers import (
    create_marker,
    is_latest_approval,
    is_suspended,
    is_unused,
    mark_latest_approval,
    remove_marker,
    replace_marker,
)
from burstmesh.version import get_version

SOCKET_NAME = "control.sock"
MAX_REQUEST_BYTES = 3 * MAX_LIST_BYTES
"""An approval of this size still fits in one message between peers."""


class Reply(msgspec.Struct, frozen=True, kw_only=True):
    error: str | None = None
    status: PeerStatus | None = None
    """Only for ConfirmApprovals."""


class Request(msgspec.Struct, frozen=True, tag=True):
    def apply_to(self, store: DecisionStore) -> None:
        """Raise InputError before any change. Write only through `store`.

        A client repeats its request if the peer ends before the reply.
        """


class SaveApproval(Request, frozen=True):
    """The approval's sequence identifies the request, so a repetition changes nothing."""

    decision: ApprovalSet
    is_joined: bool = False
    """It is a change of members from `amend --approve`."""

    def apply_to(self, store: DecisionStore) -> None:
        for approval in self.decision.members.values():
            check_members(approval.members)
        if not store.get_approvals().merge(self.decision).contains(self.decision):
            raise InputError(
                f"{store.directory} has received a later decision of this lab since this command "
                "started; see `burstmesh amend --pending`, and decide again"
            )
        for approval in self.decision.members.values() if self.is_joined else ():
            store.write_file(store.directory / JOINED_DIGEST_FILE_NAME, approval.digest.encode())
        _save_decision(store, self.decision)


def _save_decision(store: DecisionStore, decision: ApprovalSet) -> None:
    for approval in decision.members.values():
        mark_latest_approval(store.directory, approval, store.owner_id)
    store.add_approvals(decision)


class ConfirmApprovals(Request, frozen=True):
    """The reply waits until a majority is reachable, and all of it has saved this lab's decisions.

    It has no status if the peer is stopped or, with `is_optional`, reaches no majority.
    """

    is_optional: bool
    timeout_s: float


class StageUpgrade(Request, frozen=True):
    step: int
    new_version: str
    program: str

    def apply_to(self, store: DecisionStore) -> None:
        upgrades, version = load_upgrades(store.directory), get_version()
        upgrades.check_version(version)
        if self.new_version == version:
            raise InputError(
                f"{self.program} has version {version}, like the running peer or this command; "
                "run `upgrade` with the installation that the peer uses now"
            )
        staged = Upgrade(old_version=version, **msgspec.structs.asdict(self))
        void_sequences = store.get_approvals().sequences.void_upgrades.values()
        sequence = max(time.time_ns(), 1 + max([upgrades.sequence, *void_sequences]))
        store.save_upgrades(replace(upgrades, staged=staged, sequence=sequence), version)
        if upgrades.staged:
            _record_withdrawal(store, upgrades)


class WithdrawUpgrade(Request, frozen=True):
    version: str
    """The command's, with which the lab stays."""
    is_reversion: bool
    """Whether the operator knows that the peer has upgraded."""

    def apply_to(self, store: DecisionStore) -> None:
        upgrades = load_upgrades(store.directory)
        if not self.is_reversion:
            upgrades.check_version(self.version)
        version = self.version if self.is_reversion else get_version()
        store.save_upgrades(upgrades.withdraw_upgrades(version), version)
        if upgrades.staged or upgrades.is_replaced(version):
            _record_withdrawal(store, upgrades)


def _record_withdrawal(store: DecisionStore, previous: UpgradeFile) -> None:
    approver_id = get_approver_id(load_own_member(store.directory))
    store.add_approvals(previous.create_withdrawal(approver_id))


class RevokeCredentials(Request, frozen=True):
    credential: Credential | None
    """None revokes all."""

    def apply_to(self, store: DecisionStore) -> None:
        directory, copies = store.directory, RevocationCopies(store.directory)

        def write_file(path: Path, content: bytes) -> None:
            store.write_file(path, content)
            call_for_users(partial(copies.save_copy, content), store.owner_id)

        if self.credential:
            known = copies.load_checked_copies(store.owner_id)
            revocation_file.revoke_credential(directory, self.credential, write_file, known)
        else:
            known = copies.list_copies(load_ledger(directory), store.owner_id)
            revocation_file.revoke_all_credentials(directory, write_file, known)


class ReadmitHost(Request, frozen=True):
    host_name: str | None
    """None readmits all that an unreadable hosts.json may have listed."""

    def apply_to(self, store: DecisionStore) -> None:
        store.readmit_host(self.host_name)


class SaveInvitation(Request, frozen=True):
    name: str
    invitation: Invitation | None
    """None withdraws it. Either way, this lab's approval of a new member `name` ends."""

    def apply_to(self, store: DecisionStore) -> None:
        invitations = load_invitations(store.directory)
        is_founding = accepts_founders(store.directory)
        previous = invitations.pop(self.name, None)
        step, members = (0, ()) if is_founding else store.get_membership()
        if any(member.name == self.name for member in members) and (
            self.invitation or not previous or previous.is_used_by(members)
        ):
            raise InputError(describe_late_withdrawal(self.name))
        approval = store.get_approvals().get_decisions(load_own_member(store.directory))[1]
        may_lack_approval = not (is_founding or store.has_current_approvals()) and (
            not is_unused(previous, store.owner_id) if previous else self.invitation
        )
        withdrawal = None
        if approval and not approval.is_withdrawn and approval.membership_step >= step:
            # Only a withdrawal can supersede: the approval in a backup may have ended since.
            is_latest = store.is_recovered() or is_latest_approval(
                store.directory, approval, store.owner_id
            )
            if adds_member(approval, members, self.name) or (may_lack_approval and not is_latest):
                withdrawal = replace(approval, is_withdrawn=True)
        elif may_lack_approval:
            # This supersedes an approval that a restored directory lacks, and the members hold.
            withdrawal = MemberApproval(membership_step=step, members=members, is_withdrawn=True)
        if self.invitation:
            if self.invitation.is_for_founder and not is_founding:
                raise InputError("the run has started meanwhile; repeat this command")
            if len(invitations) >= MAX_GUEST_COUNT:
                invitations = {n: i for n, i in invitations.items() if not i.is_used_by(members)}
            if len(invitations) >= MAX_GUEST_COUNT:
                raise InputError(
                    f"{MAX_GUEST_COUNT} invitations are the most; remove one with "
                    "`invite --withdraw`"
                )
            invitations[self.name] = self.invitation
        elif not (previous or withdrawal):
            raise InputError(f"{store.directory} has no invitation for {self.name!r}")
        if previous:
            call_for_users(partial(remove_marker, previous), store.owner_id)
        replace_marker(store.directory, self.name, self.invitation, store.owner_id)
        if withdrawal:
            _save_decision(store, create_decision(store.directory, withdrawal))
        store.write_file(store.directory / INVITATIONS_FILE_NAME, format_invitations(invitations))


class ResumeInvitations(Request, frozen=True):
    name: str | None
    """None resumes all."""

    def apply_to(self, store: DecisionStore) -> None:
        items = load_invitations(store.directory).items()
        named = [invitation for name, invitation in items if self.name in (name, None)]
        suspended = [
            i for i in named if any(call_for_users(partial(is_suspended, i), store.owner_id))
        ]
        if not suspended:
            suffix = f" for {self.name!r}" if self.name else ""
            raise InputError(f"{store.directory} has no suspended token{suffix}")
        for invitation in suspended:
            call_for_users(partial(remove_marker, invitation), store.owner_id)
            call_for_users(partial(create_marker, invitation), store.owner_id)


class RedeemInvitation(Request, frozen=True):
    guest_certificate: str
    redemption: Redemption
    decision: ApprovalSet | None
    """This lab's approval of the new member. It never replaces an outstanding one."""

    def apply_to(self, store: DecisionStore) -> None:
        directory, member = store.directory, self.redemption.member
        invitation = (invitations := load_invitations(directory)).get(member.name)
        if not invitation or invitation.guest_certificate != self.guest_certificate:
            raise InputError("the token has been withdrawn or replaced")
        invitation.check_redemption(self.redemption)
        if invitation.redemption:
            return
        if invitation.is_for_founder:
            if not accepts_founders(directory):
                raise InputError("the run has started without this founder; ask for a new token")
            relays = load_peer_config(directory).relays
            check_new_members([*list_joined_founders(directory), member], relays=relays)
        invitations[member.name] = replace(invitation, redemption=self.redemption)
        call_for_users(partial(create_marker, invitations[member.name]), store.owner_id)
        store.write_file(directory / INVITATIONS_FILE_NAME, format_invitations(invitations))
        known = store.get_approvals().members
        if self.decision and not any(
            key in known and known[key].is_outstanding(approval.membership_step)
            for key, approval in self.decision.members.items()
        ):
            _save_decision(store, self.decision)


AnyRequest: TypeAlias = (
    SaveApproval
    | ConfirmApprovals
    | StageUpgrade
    | WithdrawUpgrade
    | RevokeCredentials
    | ReadmitHost
    | SaveInvitation
    | ResumeInvitations
    | RedeemInvitation
)


def adds_member(approval: MemberApproval, members: tuple[Member, ...], name: str) -> bool:
    """Return whether `approval` adds `name` to `members`, with any key and any address."""
    return name in {m.name for m in approval.members} - {m.name for m in members}


def describe_late_withdrawal(name: str) -> str:
    return (
        f"too late to withdraw: {name!r} is a member, or is proposed as one; a majority can "
        f"approve `burstmesh members remove PEER_DIR {name}`"
    )


def encode_line(message: Request | Reply) -> bytes:
    return msgspec.json.encode(message) + b"\n"
