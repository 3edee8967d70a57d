"""What a command asks of the holder of a peer directory's lock.

On the socket, each message is one line of JSON. The peer sends a Reply when it is the client's
turn, and the client sends one request. The second Reply follows once the decision is in the log,
or at least in the lab's own file. A client repeats its request if the peer ends before that.
"""

import itertools
from pathlib import Path
from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from burstmesh.config.amendments import MAX_LIST_BYTES
from burstmesh.config.members import check_members, check_new_members
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.decisions import build_revocations
from burstmesh.directory.invitations import accepts_founders, list_joined_founders
from burstmesh.directory.upgrades import load_upgrades
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import (
    ApproveMembers,
    Decision,
    Invitation,
    Invite,
    Redeem,
    Revoke,
    StageUpgrade,
    Upgrade,
)
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.net.credential import MAX_REVOKED_COUNT
from burstmesh.net.relay_protocol import MAX_GUEST_COUNT
from burstmesh.version import get_version

SOCKET_NAME = "control.sock"
MAX_REQUEST_BYTES = 3 * MAX_LIST_BYTES // 2
LOGGING_TIMEOUT_S = 30.0


class Reply(msgspec.Struct, frozen=True, kw_only=True):
    error: str | None = None
    unlogged_reason: str | None = None
    """Why only the lab's own file has the decision so far."""


class _Request(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    request_id: int
    timeout_s: float = LOGGING_TIMEOUT_S
    """How long a running peer waits for the log."""
    waits_for_majority: bool = False
    """Otherwise it does not wait while it reaches none."""


class SubmitDecision(_Request, frozen=True, kw_only=True):
    decision: Decision

    def apply_to(self, directory: Path, own: LabDecisions) -> RequestFile:
        """Return the new file, or raise InputError. These checks need more than the log."""
        decision = self.decision
        match decision:
            case _ if own.file.has_request(self.request_id):
                return own.file
            case ApproveMembers(members=members):
                check_members(members)
            case Invite(invitation=Invitation() as invitation):
                _check_invitation(directory, own, decision.name, invitation)
            case Redeem(is_for_founder=True):
                _check_founder(directory, own, decision)
            case StageUpgrade(upgrade=Upgrade() as upgrade):
                decision = replace(decision, upgrade=_bind_upgrade(directory, upgrade))
        file = own.add_decision(self.request_id, decision)
        if isinstance(decision, Revoke):
            revocations = build_revocations(LabDecisions(own.member, own.state, file).lab)
            if len(revocations.digests) > MAX_REVOKED_COUNT:
                raise InputError(f"{MAX_REVOKED_COUNT} credentials are revoked; use --revoke-all")
        return file


class Readmit(_Request, frozen=True, kw_only=True):
    host_name: str | None
    """None readmits all that unreadable records may have listed."""

    def apply_to(self, directory: Path, own: LabDecisions) -> RequestFile:
        if own.file.has_request(self.request_id):
            return own.file
        records = own.fault_records.readmit_host(self.host_name)
        return own.set_fault_records(records, itertools.count(self.request_id))


AnyRequest: TypeAlias = SubmitDecision | Readmit


def encode_line(message: AnyRequest | Reply) -> bytes:
    return msgspec.json.encode(message) + b"\n"


def _check_invitation(
    directory: Path, own: LabDecisions, name: str, invitation: Invitation
) -> None:
    if invitation.is_for_founder and not accepts_founders(directory):
        raise InputError("the run has started meanwhile; repeat this command")
    others = (other for other_name, other in own.lab.invitations.items() if other_name != name)
    if sum(not other.is_used_by(own.state.members) for other in others) >= MAX_GUEST_COUNT:
        raise InputError(
            f"{MAX_GUEST_COUNT} invitations are the most; remove one with `invite --withdraw`"
        )


def _check_founder(directory: Path, own: LabDecisions, command: Redeem) -> None:
    member = command.redemption.member
    if (invitation := own.lab.invitations.get(member.name)) and not invitation.redemption:
        if not accepts_founders(directory):
            raise InputError("the run has started without this founder; ask for a new token")
        relays = load_peer_config(directory).relays
        check_new_members([*list_joined_founders(directory), member], relays=relays)


def _bind_upgrade(directory: Path, upgrade: Upgrade) -> Upgrade:
    """The upgrade replaces the version of the running peer, or else that of the command."""
    load_upgrades(directory).check_version(version := get_version())
    if upgrade.new_version == version:
        raise InputError(
            f"{upgrade.program} has version {version}, like the running peer or this command; "
            "run `upgrade` with the installation that the peer uses now"
        )
    return replace(upgrade, old_version=version)
