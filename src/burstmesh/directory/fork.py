"""Writes the directory of a fork: a new run that continues from a kept step of its parent."""

import contextlib
import errno
import itertools
import logging
import os
import shlex
import shutil
import ssl
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.config.amendments import (
    find_dropped_streams,
    find_past_change,
    format_amendments,
    get_stream_locations,
    is_equivalent,
    relocate_streams,
    select_effective,
)
from burstmesh.config.corpus_root import resolve_corpus
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.locations import resolve_patterns, resolve_source
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    ForkPoint,
    Member,
    check_members,
    check_new_members,
    format_address,
    format_founders,
    format_members,
    get_listen_address,
    load_corpus_digest,
    load_fork_id,
    load_fork_point,
    load_founders_id,
    load_founding_step,
    load_members,
    load_membership_step,
    parse_address,
)
from burstmesh.config.peer import (
    PeerConfig,
    format_peer_config,
    get_source_locations,
    is_peer_directory,
    list_mesh_peers,
    load_peer_config,
)
from burstmesh.config.run import Amendments
from burstmesh.directory.amendments import (
    read_reported_amendments,
    read_shared_locations,
)
from burstmesh.directory.creation import copy_added_manifests, copy_file, save_creation_id
from burstmesh.directory.decisions import create_request_file, draw_request_id, read_decisions
from burstmesh.directory.digest_comments import format_source_comments
from burstmesh.directory.members import read_membership
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.relocation import RECEIVED_DIRECTORY_NAMES, relocate_received_files
from burstmesh.directory.startup import lock_directory
from burstmesh.directory.unconfirmed_mark import UNCONFIRMED_MARK
from burstmesh.durable_files import create_directories, replace_file, sync_path
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.lost_records import find_uncertain_step, list_member_changes
from burstmesh.mesh.consensus.membership import Members, keep_local_addresses, list_absent_members
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    Decision,
    InheritExclusion,
    RevokeAll,
)
from burstmesh.mesh.decisions.requests import LabDecisions, RequestFile
from burstmesh.mesh.decisions.state import DecisionState
from burstmesh.model.huggingface.provenance import PROVENANCE_FILE_NAME
from burstmesh.net.identity import (
    CERTIFICATE_FILE_NAME,
    get_certificate_name,
    load_member_credential,
    save_member_credential,
)
from burstmesh.storage.files import WriteError, create_directory
from burstmesh.storage.fork import derive_fork_id, derive_founding_id, write_fork_data
from burstmesh.storage.identity import claim_directory, read_founders_id
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import is_abbreviated
from burstmesh.storage.lone_member import has_other_members
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, StoredRun, find_lost_log_end
from burstmesh.storage.snapshots import CorruptSnapshotError
from burstmesh.storage.votes import StoredVoteState, read_stored_vote_state
from burstmesh.training.record import ControlEntry, StepRecord, extend_fingerprint, hash_bytes

_COPIED_FILE_NAMES = ("manifest.bin", PROVENANCE_FILE_NAME)

logger = logging.getLogger(__name__)


class _ForkMembers(NamedTuple):
    membership_step: int
    pinned: Members
    """Those that run the fork, with the keys of its step and the latest addresses."""
    fork_point: ForkPoint
    departed_names: tuple[str, ...]
    """Unlike those of `fork_point`, these are named even if the fork needs their votes."""
    lost_step: int | None
    """A lone member's lost record, after which the members are assumed to be unchanged."""


def fork_run(
    path: Path,
    step: int,
    target: Path,
    name: str = "",
    fetches: bool = False,
    members_path: Path | None = None,
) -> list[str]:
    """Fork a peer, a reference run or a whole local mesh. `target` appears complete or not at all.

    With `fetches`, a peer's fork receives no state, and later fetches it from other members.
    `members_path` lists the fork's members, if they are not the parent's.
    Return what the operator must know about the members.
    """
    real_target = Path(os.path.realpath(target))
    if real_target.is_relative_to(path.resolve()):
        raise InputError(f"--dir {target} is inside {path}, which a fork must not change")
    if os.path.lexists(real_target) and not (target.is_dir() and not any(target.iterdir())):
        raise InputError(f"--dir {target} already exists; choose a new directory")
    if _is_mount_point(real_target):
        raise InputError(
            f"--dir {target} is a mount point, which cannot be replaced atomically; "
            f"choose a new directory inside it, such as {target / 'fork'}"
        )
    if fetches and not is_peer_directory(path):
        raise InputError(f"--fetch needs a peer's directory, but {path} has no peer.toml")
    mesh_paths = [] if is_peer_directory(path) else list_mesh_peers(path)
    stored = _open_holder(mesh_paths or [path], step)
    sources, new_members = mesh_paths or [path], None
    if members_path:
        new_members = _load_new_members(members_path, fetches)
        sources = [source for source in sources if _find_own_member(source, new_members)]
        if not sources:
            raise InputError(f"--members {members_path} lists no peer's certificate.pem of {path}")
        check_new_members(new_members, relays=load_peer_config(sources[0]).relays)
    if step < stored.identity.founding_step:
        raise InputError(
            f"--step {step} precedes step {stored.identity.founding_step}, where the members of "
            f"{path} took the run over; fork its parent instead"
        )
    with limit_command_memory(stored.path), contextlib.ExitStack() as resources:
        state = None if fetches else stored.restore_kept_state(step).state
        record = stored.store.read_snapshot_record(step)
        if fetches:
            record = stored.store.log.read_record(step)
        # A lab whose log ends earlier starts like one that has lost its data.
        is_behind = (
            fetches and step > stored.step and len(load_members(path / MEMBERS_FILE_NAME)) > 1
        )
        given_fork_id = ""
        if not record and fetches and members_path:
            given_fork_id = _load_founding_id(members_path, stored, step)
        elif not record and not is_behind:
            raise InputError(
                f"{path} has no record of step {step}; its log ends at step {stored.step}"
            )
        if record and is_abbreviated(record):
            record = _restore_amendments(stored.store.log, record)
        notes = [_describe_parent(stored, step)] if new_members else []
        if given_fork_id:
            notes.append(
                "This lab may have missed an amendment, so it approves no list. If the first step "
                "waits, use `burstmesh amend --pending` and `--approve` while its peer runs."
            )
        parent_directory = real_target.parent
        create_directories(parent_directory)
        root = resources.enter_context(_open_scratch_directory(real_target))
        for source in sources:
            directory = root / source.relative_to(path)
            create_directory(directory)
            _copy_received_files(source, directory)
            identity = stored.identity
            if is_peer_directory(source):
                if new_members:
                    fork_point = ForkPoint(step=step, founding_step=step)
                    members = _ForkMembers(0, new_members, fork_point, (), None)
                else:
                    members = _select_members(source, stored, step)
                # If the lost record did add a member, that member's fork must be another run.
                suffix = f" without step {members.lost_step}" if members.lost_step else ""
                if not record and len(members.pinned) == 1:  # It would train from step 1, alone.
                    raise InputError(
                        f"the log of {path} ends at step {stored.step}, and does not show the "
                        f"members of step {step}; run its peer until it has fetched that step"
                    )
                fork_id = derive_fork_id(identity.fork_id, members.fork_point, name + suffix)
                if new_members and record:
                    fork_id = derive_founding_id(fork_id, record, new_members)
                fork_id = given_fork_id or fork_id
                founding_step = members.fork_point.founding_step or 0
                identity = replace(identity, fork_id=fork_id, founding_step=founding_step)
                founders = new_members or load_members(source / FOUNDERS_FILE_NAME)
                if members_path and not load_fork_id(members_path):
                    founders = _revert_edited_addresses(source, founders)
                    notes += _describe_edited_addresses(founders, members.pinned)
                elif members_path:
                    members = members._replace(pinned=_apply_edited_addresses(source, founders))
                _write_peer_files(source, directory, stored, record, fork_id, founders, members)
                founders_id = read_founders_id(directory / FOUNDERS_FILE_NAME)
                identity = replace(identity, founders_id=founders_id)
                notes += _describe_departures(members, target / source.relative_to(path))
                if (config := load_peer_config(directory)).listen != load_peer_config(
                    source
                ).listen:
                    notes.append(f'The peer.toml of {config.name} has listen = "{config.listen}".')
            copy_added_manifests(stored.path, directory)
            for file_name in _COPIED_FILE_NAMES:
                if (source / file_name).exists():
                    copy_file(source / file_name, directory / file_name)
            if (directory / "manifest.bin").exists():  # The parent may be deleted later.
                manifest = os.path.abspath(target / source.relative_to(path) / "manifest.bin")
                run = replace(identity.run, data=replace(identity.run.data, manifest=manifest))
                identity = replace(identity, run=run)
            data = create_directory(directory / DATA_DIRECTORY_NAME)
            try:
                if record:
                    log, is_reference = stored.store.log, not is_peer_directory(source)
                    write_fork_data(
                        data, stored.layout, identity, log, record, state, is_reference=is_reference
                    )
                else:  # Its peer may lack the base model, which this has the hash of.
                    claim_directory(data, identity)
            except (WriteError, CorruptSnapshotError) as error:
                raise InputError(str(error)) from None
            sync_path(directory)
        # The keys come last, so that a process that is killed during the long writes leaves none.
        for source in filter(is_peer_directory, sources):
            save_member_credential(load_member_credential(source), root / source.relative_to(path))
        root.rename(real_target)
    sync_path(parent_directory)
    return notes


def _copy_received_files(source: Path, directory: Path) -> None:
    for name in RECEIVED_DIRECTORY_NAMES if is_peer_directory(source) else ():
        for path in (source / name).rglob("*"):
            if path.is_file() and path.suffix != ".pyc":
                copy_file(path, directory / path.relative_to(source))


def _load_new_members(members_path: Path, fetches: bool) -> Members:
    members = tuple(sorted(load_members(members_path), key=lambda member: member.name))
    for member in members:
        if (name := get_certificate_name(member.certificate)) != member.name:
            raise InputError(
                f"{members_path}: the certificate of {member.name} belongs to {name!r}"
            )
    if fetches and len(members) == 1:
        raise InputError(f"--fetch needs another member, but {members_path} lists only one")
    # The digest of a later change of members covers the text, whose white space a paste changes.
    encodings = (ssl.PEM_cert_to_DER_cert(member.certificate.strip()) for member in members)
    texts = map(ssl.DER_cert_to_PEM_cert, encodings)
    return tuple(replace(m, certificate=text) for m, text in zip(members, texts, strict=True))


def _revert_edited_addresses(source: Path, members: Members) -> Members:
    """Return `members` with the committed address for each that is a local edit of `source`.

    Every lab may have copied its own members.toml, and all must derive the same founders.
    """
    with contextlib.suppress(InputError):
        committed = {m.name: m for m in read_membership(source)[1]}
        local = {(m.name, m.address) for m in load_members(source / MEMBERS_FILE_NAME)}
        kept = [m for m in members if m.name in committed]
        kept = [m for m in kept if m.has_certificate(committed[m.name].certificate)]
        founders = tuple(
            replace(m, address=committed[m.name].address)
            if len(kept) > 1 and m in kept and (m.name, m.address) in local
            else m
            for m in members
        )
        check_members(founders)
        return founders
    return members


def _apply_edited_addresses(source: Path, founders: Members) -> Members:
    """Return the `founders` of another lab's fork with the addresses that `source` has edited."""
    committed = load_members(source / FOUNDERS_FILE_NAME)
    with contextlib.suppress(InputError):
        committed = read_membership(source)[1]
    with contextlib.suppress(InputError):
        local = load_members(source / MEMBERS_FILE_NAME)
        check_members(members := keep_local_addresses(founders, committed, local))
        return members
    return founders


def _describe_edited_addresses(founders: Members, pinned: Members) -> list[str]:
    return [
        f"The address of {founder.name} is this lab's edit, so only {MEMBERS_FILE_NAME} has it, "
        f"and {FOUNDERS_FILE_NAME} has the committed one, {founder.address or 'none'}. Give other "
        f"labs that {FOUNDERS_FILE_NAME} for --members, instead of a copy of this lab's file."
        for founder, member in zip(founders, pinned, strict=True)
        if founder != member
    ]


def _load_founding_id(members_path: Path, stored: StoredRun, step: int) -> str:
    """That id covers the record of `step`, so a lab without the record needs another lab's."""
    fork_id = load_fork_id(members_path)
    if load_founding_step(members_path) != step or fork_id == stored.identity.fork_id:
        raise InputError(
            f"{stored.path} has no record of step {step}; its log ends at step {stored.step}, so "
            f"--members must be the {FOUNDERS_FILE_NAME} of another lab's fork from step {step}"
        )
    return fork_id


def _find_own_member(source: Path, members: Members) -> Member | None:
    if not is_peer_directory(source):
        return None
    certificate = load_member_credential(source).certificate
    return next((member for member in members if member.has_certificate(certificate)), None)


def _describe_parent(stored: StoredRun, step: int) -> str:
    vote = read_stored_vote_state(stored.view)
    last_step = max(stored.store.log.last_reported_step, vote.committed_step)
    return (
        f"The last step that {stored.path} knows to be committed is {last_step}. Any other members "
        f"may hold later ones. The fork has none after step {step}, and does not stop its parent."
    )


def _is_mount_point(path: Path) -> bool:
    """`os.path.ismount` misses bind mounts. rename(2) reports EXDEV before it seeks its source."""
    absent_name = uuid.uuid4().hex
    try:
        os.rename(path / absent_name, path.parent / absent_name)
    except OSError as error:
        return error.errno == errno.EXDEV
    return False


@contextlib.contextmanager
def _open_scratch_directory(target: Path) -> Iterator[Path]:
    """Yield an unused path beside `target`. What a killed fork to `target` has left is removed."""
    scratch_directory = target.with_name(f".fork-{hash_bytes(bytes(target)).hex()[:16]}")
    create_directory(scratch_directory)
    with contextlib.ExitStack() as cleanup, lock_directory(scratch_directory):
        cleanup.callback(shutil.rmtree, scratch_directory, ignore_errors=True)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(scratch_directory / "fork")
        yield scratch_directory / "fork"


def _open_holder(paths: Sequence[Path], step: int) -> StoredRun:
    """Return the most advanced of the directories that keep `step`, or else of all of them."""
    started_paths = [path for path in paths if (path / DATA_DIRECTORY_NAME).exists()]
    runs = list(map(StoredRun, started_paths or paths))
    keys = [(stored.identity.fingerprint, stored.identity.fork_id) for stored in runs]
    for stored, key in zip(runs, keys, strict=True):
        if key != keys[0]:
            raise InputError(f"{stored.path} holds another run or fork than {runs[0].path}")
    founders_paths = [path / FOUNDERS_FILE_NAME for path in paths if is_peer_directory(path)]
    for path in founders_paths[1:]:
        if read_founders_id(path) != read_founders_id(founders_paths[0]):
            raise InputError(f"{path} belongs to another mesh than {founders_paths[0]}")
    return max(runs, key=lambda stored: (step in stored.list_kept_steps(), stored.step))


def _restore_amendments(log: RecordLog, record: StepRecord) -> StepRecord:
    """Return the abbreviated `record` with all of its step's amendments that `log` still shows."""
    changes, latest = log.list_amendment_changes(record.step), log.read_amendments()
    amendments = changes[max(changes)]
    # Earlier versions also abbreviated the records that changed the list.
    if find_past_change(latest, amendments, record.step):
        amendments = select_effective(latest, record.step)
    return replace(record, fingerprint=extend_fingerprint(record.run_fingerprint, amendments))


def _select_members(source: Path, stored: StoredRun, step: int) -> _ForkMembers:
    """Exclude the keys that the parent has dropped since `step`, if a majority remains."""
    log, founders = stored.store.log, load_members(source / FOUNDERS_FILE_NAME)
    latest = pinned = load_members(source / MEMBERS_FILE_NAME)
    pinned_step = load_membership_step(source / MEMBERS_FILE_NAME)
    changes = {0: founders} | list_member_changes(log, pinned, pinned_step)
    record = stored.store.read_snapshot_record(step)
    if record and record.members and step > log.founding_step:
        changes[step] = record.members  # The log may have lost it.
    if log.head.step < pinned_step <= step:
        changes[pinned_step] = pinned
    membership_step = max(s for s in changes if s <= step)
    lost_step = find_uncertain_step(changes, log, membership_step, step - 1)
    if lost_step and not _has_stayed_lone({pinned_step: pinned} | changes, membership_step, step):
        raise InputError(
            f"the log of {stored.path} has lost step {lost_step}, which may have changed the "
            "members; run its peer until it has fetched that step again"
        )
    if max(changes) > pinned_step:
        parent_point = load_fork_point(source / FOUNDERS_FILE_NAME)
        absent = list_absent_members(parent_point, founders, changes, log.head.step)
        latest = tuple(member for member in changes[max(changes)] if member not in absent)
    addresses = {member.certificate: member.address for member in pinned}
    members = tuple(
        replace(member, address=addresses.get(member.certificate, member.address))
        for member in changes[membership_step]
    )
    if log.head.step < step < pinned_step:  # Any difference may date from before `step`.
        latest = members
    remaining = tuple(m for m in members if any(m.has_certificate(o.certificate) for o in latest))
    departed_names = tuple(sorted(member.name for member in members if member not in remaining))
    fork_point = ForkPoint(step=step, founding_step=log.founding_step or None)
    if len(remaining) < get_majority(len(members)):
        return _ForkMembers(membership_step, members, fork_point, departed_names, lost_step)
    fork_point = replace(fork_point, departed=departed_names)
    return _ForkMembers(membership_step, remaining, fork_point, departed_names, lost_step)


def _has_stayed_lone(changes: Mapping[int, Members], membership_step: int, step: int) -> bool:
    """Return whether `membership_step` left one member, and nothing shows a change up to `step`.

    A change affects one member, so the next known one must be able to follow from that member.
    """
    members = changes[membership_step]
    next_step = min((s for s in changes if s > membership_step), default=None)
    if len(members) > 1 or next_step is None:
        return len(members) == 1
    return next_step > step and len(changes[next_step]) <= 2 and changes[next_step] != members


def _describe_departures(members: _ForkMembers, directory: Path) -> list[str]:
    step = members.fork_point.step
    if members.departed_names and not members.fork_point.departed:
        return [
            f"Too many members have left or changed their keys since step {step}: "
            f"{', '.join(members.departed_names)}. The fork cannot start until they run it too, "
            "with their keys of that step. A fork with --members, or from after those changes, "
            "needs none of them."
        ]
    return [
        f"{name} has left or changed its key since step {step}, so the fork refuses that key, but "
        "counts it as a member that is down until a majority runs "
        f"`burstmesh members remove {shlex.quote(str(directory))} {name}`, or `members replace`."
        for name in members.departed_names
    ]


def _write_peer_files(
    source: Path,
    directory: Path,
    stored: StoredRun,
    record: StepRecord | None,
    fork_id: str,
    founders: Members,
    members: _ForkMembers,
) -> None:
    config = load_peer_config(source)
    if not (own_member := _find_own_member(source, members.pinned)):
        raise InputError(
            f"the key of {source} was not a member's at step {members.fork_point.step}, or is no "
            "longer one; it can join the fork as a new member"
        )
    if own_member.address:
        config = replace(config, listen=_select_listen_address(source, config, own_member.address))
    # The parent's later amendments are approved again, so that the fork repeats its steps.
    run = relocate_received_files(load_run_config(source / "run.toml"), source, directory)
    locations = read_shared_locations(source)
    unlogged_step = 0 if record else members.fork_point.step
    approved, is_uncertain = _select_amendments(stored, unlogged_step)
    # Labs without the record can be the majority of a fork with other members.
    is_uncertain |= not record and members.fork_point.founding_step == members.fork_point.step
    amendments = relocate_streams(approved, locations)
    # Their files may be deleted, and a founder's `init` must approve the list without them.
    dropped = find_dropped_streams(replace(run, amendments=amendments), members.fork_point.step)
    mark = UNCONFIRMED_MARK if is_uncertain else ""
    run_text = mark + format_source_comments(amendments, get_stream_locations(amendments))
    run_text += format_run_config(replace(run, amendments=()))
    corpus_digest = load_corpus_digest(source / FOUNDERS_FILE_NAME)
    texts = {
        "run.toml": run_text + format_amendments(amendments, dropped),
        CERTIFICATE_FILE_NAME: load_member_credential(source).certificate,
        "peer.toml": format_peer_config(_resolve_locations(config, source), run),
        FOUNDERS_FILE_NAME: format_founders(
            founders,
            fork_id,
            run.numerics_version,
            members.fork_point,
            corpus_digest,
            founders_id=load_founders_id(source / FOUNDERS_FILE_NAME),
        ),
        MEMBERS_FILE_NAME: format_members(members.pinned, members.membership_step or None),
    }
    for file_name, text in texts.items():
        replace_file(directory / file_name, text.encode())
    save_creation_id(directory)
    # The parent's revocations never reach the fork, so none of its credentials is valid there.
    decisions: list[Decision] = [RevokeAll.draw_generation()]
    parent = read_decisions(source, revokes_all=True)
    decisions += [
        InheritExclusion(lab_name=name, record=record)
        for name, lab in parent.preview.labs.items()
        if name != parent.member.name
        for record in lab.exclusions
    ]
    if not is_uncertain:
        decisions.append(ApproveAmendments.from_list((members.fork_point.step, 0), approved, True))
    empty = LabDecisions(own_member, DecisionState(members=()), RequestFile())
    file = empty.set_fault_records(parent.fault_records, itertools.count(draw_request_id()))
    create_request_file(directory, decisions, file)


def _select_amendments(stored: StoredRun, unlogged_step: int = 0) -> tuple[Amendments, bool]:
    """Return the latest list known to be committed, and whether a later step may have another.

    `unlogged_step` is the fork's step, if the log lacks its record.
    """
    votes = read_stored_vote_state(stored.view)  # Before the log, which a running peer extends.
    step, amendments = read_reported_amendments(stored.path)
    accepted = votes.accepted_record
    vote = accepted if accepted and accepted.step > step else None
    log, member_count = stored.store.log, len(load_members(stored.path / MEMBERS_FILE_NAME))
    is_lone = not has_other_members(log, member_count)
    # A catch-up leaves a losing vote, and a corrupt tail may have had that step's chosen record.
    has_dropped_tail = not is_lone and log.has_dropped_tail()
    may_have_lost = has_dropped_tail or (not is_lone and log.has_corrupt_tail())
    if vote and is_lone:  # That vote is a commit.
        step, amendments = vote.step, vote.amendments
    fork_point = load_fork_point(stored.path / FOUNDERS_FILE_NAME)
    is_unstarted_fork = fork_point is not None and step <= fork_point.step
    defect = find_lost_log_end(stored.path)
    if has_dropped_tail and not defect:
        defect = f"a start has dropped the corrupt end of the log, after step {log.head.step}"
    if defect:
        logger.warning(
            "%s: %s. The fork has the amendments of step %d, and lacks any of a later step, so "
            "compare its run.toml with the parent's",
            stored.path,
            defect,
            step,
        )
    if vote and not is_equivalent(vote.amendments, amendments):
        cause = (
            f"this lab has voted for step {vote.step} with another list, which may or may not "
            f"have been committed:\n{format_amendments(vote.amendments).strip() or '(empty)'}"
        )
    elif unlogged_step > (vote.step if vote else step):  # Restored labs can be a majority.
        cause = f"this lab has neither logged nor voted for step {unlogged_step}"
    elif is_unstarted_fork and (difference := _describe_first_approval(stored.path, amendments)):
        cause = f"this directory is a fork that has logged no step of its own, and {difference}"
    elif (
        (defect and (not vote or vote.step <= votes.committed_step or may_have_lost))
        or _has_unlogged_entry(votes, log)
    ) and _has_pending_list(stored.path):
        cause = "a lost or unlogged entry may have committed another list that a lab has approved"
    else:
        return amendments, False
    logger.warning(
        "%s: this lab approves no list of amendments for the fork, whose first step may "
        "wait. Its run.toml has the list of step %d. Compare that with another member's "
        "`burstmesh amend --list`, edit it if necessary, and run `burstmesh amend` on the fork. "
        "Until then, a new lab's `init` with that run.toml approves no list either. "
        "Cause: %s",
        stored.path,
        step,
        cause,
    )
    return amendments, True


def _has_unlogged_entry(votes: StoredVoteState, log: RecordLog) -> bool:
    entry = votes.accepted[1] if votes.accepted else None
    return isinstance(entry, ControlEntry) and entry.slot_id > log.get_last_slot(log.head.step)


def _has_pending_list(path: Path) -> bool:
    """Any majority includes an approver of a committed list, whose own file has that approval."""
    own = read_decisions(path, revokes_all=True)
    changes = own.preview.list_pending_changes()
    return own.file.is_incomplete or any(
        isinstance(change, ApproveAmendments) for change, _ in changes
    )


def _describe_first_approval(path: Path, amendments: Amendments) -> str | None:
    """Return None if this lab approves `amendments` for the first step of the fork at `path`.

    The log of that fork ends at its step, so it lacks the parent's later amendments.
    """
    own = read_decisions(path, revokes_all=True)
    approval = own.find_approval("amendments")
    if own.state.amended_at > (own.state.fork_step or 0, 0):  # A majority has approved one.
        return None
    if not isinstance(approval, ApproveAmendments):
        return "this lab approves no list for its first step"
    if is_equivalent(approved := approval.amendments or (), amendments):
        return None
    list_text = format_amendments(approved).strip() or "(empty)"
    return f"this lab approves another list for its first step:\n{list_text}"


def _select_listen_address(source: Path, config: PeerConfig, address: str) -> str:
    """Follow a new `address`, but keep a chosen interface, and the port behind a forwarder."""
    addresses = {m.name: m.address for m in load_members(source / MEMBERS_FILE_NAME)}
    old_address = addresses.get(config.name)
    if config.listen and old_address == address:
        return config.listen
    if not (config.listen and old_address) or config.listen == get_listen_address(old_address):
        return get_listen_address(address)
    if (port := parse_address(address)[1]) == parse_address(old_address)[1]:
        return config.listen
    return format_address(parse_address(config.listen)[0], port)


def _resolve_locations(config: PeerConfig, peer_directory: Path) -> PeerConfig:
    data = config.data
    data = replace(
        data,
        files=data.files and resolve_patterns(data.files, peer_directory),
        held_out_files=data.held_out_files
        and resolve_patterns(data.held_out_files, peer_directory),
        sources=get_source_locations(peer_directory, config) or None,
        init_from=data.init_from and resolve_source(data.init_from, peer_directory),
        tokenizer=data.tokenizer and resolve_source(data.tokenizer, peer_directory),
    )
    if config.corpus:
        config = replace(config, corpus=resolve_corpus(config.corpus, peer_directory))
    return replace(config, data=data, launcher=config.launcher.resolve_paths(peer_directory))
