"""Issues tokens, and decides on their holders' requests. These functions block."""

import hashlib
import secrets
import time
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.approvals import get_members_digest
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
from burstmesh.directory.approval_files import (
    create_decision,
    load_ledger,
    load_member_approval,
    load_own_member,
)
from burstmesh.directory.invitations import (
    Invitation,
    Redemption,
    accepts_founders,
    list_joined_founders,
    load_invitations,
)
from burstmesh.directory.members import create_member_approval, is_removed_member, read_membership
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.net.identity import (
    create_guest_credential,
    get_certificate_digest,
    get_certificate_name,
)
from burstmesh.net.invitation import Token
from burstmesh.peer.control.client import submit_request
from burstmesh.peer.control.requests import RedeemInvitation, SaveInvitation
from burstmesh.peer.joining.messages import JoinRequest, Offer
from burstmesh.peer.joining.run_files import collect_run_files
from burstmesh.peer.revocation_copies import get_ledger_key
from burstmesh.peer.token_markers import is_suspended, remove_marker

_SUSPENSION_ADVICE = (
    "suspended, since the inviter has rebooted, moved or been restored; unless one was used, "
    "replaced or withdrawn after the restored backup, the inviter runs `burstmesh invite PEER_DIR "
    "--resume` on its peer's host"
)


def issue_token(peer_directory: Path, name: str, lifetime_s: float) -> Token:
    """Replace any earlier invitation for `name`."""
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
    submit_request(peer_directory, SaveInvitation(name, invitation))
    return Token(secret, name, get_certificate_digest(own.certificate), addresses)


def admit_guest(
    peer_directory: Path, guest_certificate: str, request: JoinRequest
) -> tuple[Offer, list[Path]]:
    """Return the offer and its files once the token's use is durable, or raise InputError."""
    member = request.member
    invitation = load_invitations(peer_directory).get(member.name)
    if not invitation or invitation.guest_certificate != guest_certificate:
        raise InputError(f"the token is not the current one for {member.name!r}")
    _check_certificate(member)
    proof_digest = hashlib.sha256(request.key_proof).hexdigest()
    invitation.check_redemption(redemption := Redemption(member=member, proof_digest=proof_digest))
    if is_removed_member(peer_directory, member.certificate):
        raise InputError(f"the members have removed this key of {member.name}; join with a new one")
    is_member = invitation.is_used_by(load_members(peer_directory / MEMBERS_FILE_NAME))
    needs_run = request.needs_run or not invitation.is_for_founder
    if needs_run and invitation.is_expired and not is_member:
        raise InputError("the token has expired; ask for a new one")
    if is_suspended(invitation) and not is_member:
        if needs_run:
            raise InputError(f"the tokens are {_SUSPENSION_ADVICE}")
        return Offer(True, None, (member,), 0, describe_founding(peer_directory), None), []
    run = None
    if needs_run:
        run, paths = collect_run_files(peer_directory)
        run.file_names = [name for name in run.file_names if name not in request.present_names]
        copy = load_ledger(peer_directory).hosts.get(get_ledger_key(member))
        run.revocations, run.is_new_member = copy.content if copy else b"", not is_member
    if not invitation.redemption:
        _redeem_invitation(peer_directory, invitation, redemption)
    remove_marker(replace(invitation, redemption=redemption), keeps_current=True)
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
    names = [
        f"{name} (used by certificate {get_certificate_digest(item.redemption.member.certificate)})"
        if item.redemption
        else name
        for name, item in sorted(invitations.items())
        if is_suspended(item)
    ]
    if names:
        return (
            f"The tokens of {', '.join(names)} are {_SUSPENSION_ADVICE}. If the run has started, "
            "the inviter instead needs a member's founders.toml and members.toml."
        )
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


def _redeem_invitation(
    peer_directory: Path, invitation: Invitation, redemption: Redemption
) -> None:
    decision = None
    if not invitation.is_for_founder:
        step, members = read_membership(peer_directory)
        new_members = _add_member(members, redemption.member)
        approval = create_member_approval(peer_directory, step, members, new_members)
        decision = create_decision(peer_directory, approval)
    request = RedeemInvitation(invitation.guest_certificate, redemption, decision)
    submit_request(peer_directory, request)


def _add_member(members: tuple[Member, ...], member: Member) -> tuple[Member, ...]:
    return tuple(sorted((*members, member), key=lambda item: item.name))


def _describe_admission(peer_directory: Path, member: Member) -> str:
    step, members = read_membership(peer_directory)
    if member in members:
        return f"{member.name} is a member."
    new_members, approval = _add_member(members, member), load_member_approval(peer_directory)
    inviter_name = load_own_member(peer_directory).name
    first_step, digest = f"{inviter_name} has approved.", get_members_digest(new_members)
    if not (approval and approval.is_outstanding(step) and approval.members == new_members):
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
