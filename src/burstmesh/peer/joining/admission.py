"""Issues tokens, and decides on their holders' requests. These functions block."""

import hashlib
import secrets
import time
from pathlib import Path

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    Member,
    check_lone_status,
    check_member_name,
    check_members,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.decisions import draw_request_id, load_own_member, read_decisions
from burstmesh.directory.invitations import (
    accepts_founders,
    list_joined_founders,
    load_invitations,
)
from burstmesh.directory.members import create_member_approval, is_removed_member, read_membership
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.decisions.commands import ApproveMembers, Invitation, Invite, Redeem, Redemption
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.net.identity import (
    create_guest_credential,
    get_certificate_digest,
    get_certificate_name,
)
from burstmesh.net.invitation import Token
from burstmesh.peer.control.client import submit_request
from burstmesh.peer.control.requests import SubmitDecision
from burstmesh.peer.joining.messages import JoinRequest, Offer
from burstmesh.peer.joining.run_files import collect_run_files

REDEMPTION_TIMEOUT_S = 10.0


def create_token(peer_directory: Path, name: str, lifetime_s: float) -> tuple[Token, Invite]:
    """Also return the decision that makes the token valid, instead of any earlier one."""
    check_member_name(name)
    members = read_membership(peer_directory)[1]
    if any(member.name == name for member in members):
        raise InputError(f"{name!r} is already a member; for a new key use `members replace`")
    if not (is_for_founder := accepts_founders(peer_directory)):
        try:
            check_lone_status(members, [*members, name])
        except InputError as error:
            raise InputError(
                f"{error}; or begin a new run with `burstmesh init --invite` and another --dir"
            ) from None
    own = load_own_member(peer_directory)
    pinned = sorted(
        load_members(peer_directory / MEMBERS_FILE_NAME), key=lambda m: m.name != own.name
    )
    addresses = (
        *(m.address for m in pinned if m.address),
        *load_peer_config(peer_directory).relays,
    )
    if not addresses:
        raise InputError(
            f"{name} could not reach {own.name}, which has no address and no relay; repeat `init` "
            f"with --peer {own.name}=HOST:PORT or --relay NAME=HOST:PORT"
        )
    collect_run_files(peer_directory, may_search=True)  # A missing file is for this lab to repair.
    secret = secrets.token_bytes(32)
    invitation = Invitation(
        guest_certificate=create_guest_credential(secret).certificate,
        expiry_time=time.time() + lifetime_s,
        is_for_founder=is_for_founder,
    )
    token = Token(secret, name, get_certificate_digest(own.certificate), addresses)
    return token, Invite(name=name, invitation=invitation)


def admit_guest(
    peer_directory: Path, guest_certificate: str, request: JoinRequest
) -> tuple[Offer, list[Path]]:
    """Return the offer and its files once the token's use is logged, or raise InputError."""
    member = request.member
    invitation = (own := read_decisions(peer_directory)).lab.invitations.get(member.name)
    if not invitation or invitation.guest_certificate != guest_certificate:
        raise InputError(f"the token is not the current one for {member.name!r}")
    _check_certificate(member)
    proof_digest = hashlib.sha256(request.key_proof).hexdigest()
    command = Redeem(
        guest_certificate=guest_certificate,
        redemption=Redemption(member=member, proof_digest=proof_digest),
        is_for_founder=invitation.is_for_founder,
    )
    # A repetition must not replace the first request, which may not be logged yet.
    LabDecisions(own.member, own.preview, RequestFile()).add_decision(draw_request_id(), command)
    if is_removed_member(peer_directory, member.certificate):
        raise InputError(f"the members have removed this key of {member.name}; join with a new one")
    is_member = invitation.is_used_by(load_members(peer_directory / MEMBERS_FILE_NAME))
    needs_run = request.needs_run or not invitation.is_for_founder
    if (needs_run or not invitation.redemption) and invitation.is_expired and not is_member:
        raise InputError("the token has expired; ask for a new one")
    run = None
    if needs_run:
        run, paths = collect_run_files(peer_directory)
        run.file_names = [name for name in run.file_names if name not in request.present_names]
        run.generation = own.state.get_lab(member.name).generation if is_member else 0
    if not (is_member or (invitation.is_for_founder and invitation.redemption)):
        _redeem_token(peer_directory, command, is_first=not invitation.redemption)
    members_path, founders_text = peer_directory / MEMBERS_FILE_NAME, None
    membership_step = load_membership_step(members_path)
    if accepts_founders(peer_directory):
        members = list_joined_founders(peer_directory)
        admission = describe_founding(peer_directory)
    else:
        members = [*(m for m in load_members(members_path) if m.name != member.name), member]
        founders_text = (peer_directory / FOUNDERS_FILE_NAME).read_text()
        admission = "" if invitation.is_for_founder else _describe_admission(peer_directory, member)
    offer = Offer(
        invitation.is_for_founder, founders_text, tuple(members), membership_step, admission, run
    )
    return offer, [paths[name] for name in run.file_names] if run else []


def describe_founding(peer_directory: Path) -> str:
    if not (invitations := load_invitations(peer_directory)):
        return "The run starts once another founder has joined; run `burstmesh invite` for each."
    missing_names = [
        name + " (its token has expired)" * invitation.is_expired
        for name, invitation in sorted(invitations.items())
        if not invitation.redemption
    ]
    if not missing_names:
        return "All invited founders have joined."
    return f"The run starts once these founders have joined: {', '.join(missing_names)}."


def _check_certificate(member: Member) -> None:
    check_members([member])
    try:
        name = get_certificate_name(member.certificate)
    except ValueError as error:
        raise InputError(f"the certificate of {member.name} is invalid: {error}") from None
    if name != member.name:
        raise InputError(f"the certificate belongs to {name!r}, not to {member.name!r}")


def _redeem_token(peer_directory: Path, command: Redeem, is_first: bool) -> None:
    """A repetition is logged too, since a restored inviter may have forgotten a withdrawal."""
    if is_first and not command.is_for_founder:
        step, members = read_membership(peer_directory)
        new_members = _add_member(members, command.redemption.member)
        create_member_approval(peer_directory, step, members, new_members)
    request = SubmitDecision(
        request_id=draw_request_id(),
        decision=command,
        timeout_s=REDEMPTION_TIMEOUT_S,
        waits_for_majority=True,
    )
    if (
        reason := submit_request(peer_directory, request).unlogged_reason
    ) and not command.is_for_founder:
        raise InputError(f"it cannot log the use of the token yet, since {reason}; repeat `join`")


def _add_member(members: tuple[Member, ...], member: Member) -> tuple[Member, ...]:
    return tuple(sorted((*members, member), key=lambda item: item.name))


def _describe_admission(peer_directory: Path, member: Member) -> str:
    step, members = read_membership(peer_directory)
    if member in members:
        return f"{member.name} is a member."
    change = ApproveMembers(base=(step, 0), members=_add_member(members, member))
    own = read_decisions(peer_directory)
    approval, inviter_name = own.find_approval("members"), own.member.name
    first_step, digest = f"{inviter_name} has approved.", change.digest
    if not (approval and (approval.base, approval.digest) == (change.base, digest)):
        first_step = (
            f"One change commits at a time, so when no other is pending, {inviter_name} first runs "
            f"`burstmesh members add PEER_DIR {member.name}`, which prints DIGEST."
        )
        digest = "DIGEST"  # It covers the members after the pending change.
    return (
        f"{member.name} trains once {get_majority(len(members))} of the {len(members)} members "
        f"have approved it. {first_step} Start this peer, and then ask the others to run "
        f"`burstmesh amend PEER_DIR --approve {digest}`."
    )
