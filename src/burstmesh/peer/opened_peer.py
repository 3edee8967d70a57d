"""A peer's directory as its start has read and checked it, and the later writes beside data/."""

import contextlib
import logging
import os
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    format_members,
    load_fork_id,
    load_fork_point,
    load_founding_step,
    load_members,
    load_membership_record_hash,
    load_membership_step,
)
from burstmesh.config.peer import load_peer_config, load_peer_run_config
from burstmesh.directory.amendments import (
    list_unapproved_steps,
    read_committed_amendments,
    use_peer_locations,
)
from burstmesh.directory.decisions import (
    build_revocations,
    migrate_decisions,
    read_decisions,
    save_request_file,
)
from burstmesh.directory.members import save_members
from burstmesh.directory.migration import list_admitted_fork_ids
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.directory.startup import (
    get_last_step,
    load_starting_state,
    open_run,
    retry_disk_operation,
)
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.launch.caps import enter_leaf_cgroup
from burstmesh.mesh.consensus.membership import MemberChange, Membership
from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.model.engines import create_engine
from burstmesh.peer.budget import PeerBudget
from burstmesh.peer.earlier_lone_member import check_lone_directory
from burstmesh.peer.mesh_protocol import compute_run_key
from burstmesh.peer.startup_checks import (
    explain_missing_corpus,
    find_own_member,
    load_own_credential,
    plan_worker_memory,
)
from burstmesh.peer.state_cache import StateCache
from burstmesh.peer.vote_digest import (
    MemberDigests,
)
from burstmesh.storage.identity import read_founders_id
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.storage.lone_member import LostStepError
from burstmesh.storage.votes import VoteFile
from burstmesh.training.state import TrainingState

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PeerOptions:
    workers: int | None = None
    until_step: int | None = None
    memory_bytes: int | None = None


class OpenedPeer:
    """Construction restores the state. It raises InputError for a directory that cannot be used."""

    def __init__(
        self, directory: Path, options: PeerOptions, resources: contextlib.ExitStack | None = None
    ) -> None:
        """The memory budget and the state cache apply until `resources` is closed."""
        self.directory, self.until_step = directory, options.until_step
        config = load_peer_config(directory)
        if options.workers is not None:
            config = replace(config, pool=replace(config.pool, workers=options.workers))
        self.config = config
        self._directory_status = directory.stat()
        self.run = run = load_peer_run_config(directory, config)
        if options.until_step is not None:
            committed = replace(run, amendments=read_committed_amendments(directory).amendments)
            get_last_step(max(run, committed, key=lambda r: r.last_step), options.until_step)
        self.credential = load_own_credential(directory, config)
        self.founders = load_members(directory / FOUNDERS_FILE_NAME)
        members = load_members(directory / MEMBERS_FILE_NAME)
        self.own_member = find_own_member(directory, self.credential, members)
        check_lone_directory(directory)
        decisions = retry_disk_operation(partial(read_decisions, directory))
        engine = create_engine(run)
        self.layout = engine.layout
        self.memory_plan = plan_worker_memory(
            directory, run, engine, config.launcher, config.pool.workers
        )
        self.budget = PeerBudget(
            directory, config, run, engine, self.memory_plan, len(members), options.memory_bytes
        )
        self.budget.claim_spill_space()
        self.state_cache = StateCache(directory, self.layout, self.budget.allocator)
        if resources:
            enter_leaf_cgroup(config.launcher)
            resources.enter_context(self.budget.allocator)
            resources.enter_context(self.state_cache)
        with explain_missing_corpus(directory, run):
            self.stored = open_run(
                run,
                self.layout,
                directory,
                member_count=len(members),
                keep_interval_steps=config.storage.keep_interval_steps,
                keep_last=config.storage.keep_last,
                fork_id=load_fork_id(directory / FOUNDERS_FILE_NAME),
                founding_step=load_founding_step(directory / FOUNDERS_FILE_NAME),
                founders_id=read_founders_id(directory / FOUNDERS_FILE_NAME),
                load_cached_state=partial(self.state_cache.load_state, run),
            )
        self.request_file = retry_disk_operation(
            partial(migrate_decisions, directory, decisions.file)
        )
        fork_ids = list_admitted_fork_ids(directory, self.stored.identity.fork_id)
        self.revocations = build_revocations(decisions.lab, fork_ids)
        use_peer_locations(self.stored.corpus, directory)
        self.run_key = compute_run_key(self.stored.identity, self.founders)
        self.digests = MemberDigests(directory, self.run_key)
        self.membership = self._load_membership()
        self.digests.remove_replaced_digest()
        self.digests.remove_other_digests()
        self.vote_file = VoteFile(self.stored.directory, self.digests.open_directory())
        if run.amendments and (steps := list_unapproved_steps(directory, run)):
            logger.warning(
                "run.toml has amendments with from_step %s that this lab has not approved; "
                "`burstmesh amend` does so",
                ", ".join(map(str, steps)),
            )

    def create_initial_state(self) -> TrainingState:
        weights_hash = self.stored.identity.fields["initial_weights"]
        return load_starting_state(self.run, self.layout, self.directory, weights_hash)

    def save_members(self, change: MemberChange) -> None:
        with convert_write_errors(self.directory):
            save_members(self.directory, change, self.membership.pinned_members)
        self.digests.copy_latest_members()

    def save_request_file(self, file: RequestFile) -> None:
        with convert_write_errors(self.directory):
            save_request_file(self.directory, file)

    def restore_vote_digest(self) -> None:
        self.vote_file.restore_digest()
        self.digests.repeat_failed_copies()

    def mark_old_copy(self, membership_step: int) -> InputError:
        """Return the error that stops a lone member which has missed a change of members.

        The step in members.toml keeps later starts from leading, even without a notice.
        """
        path = self.directory / MEMBERS_FILE_NAME
        content = format_members(self.membership.pinned_members, membership_step).encode()
        with contextlib.suppress(InputError):
            replace_file(path, content)
        return InputError(
            f"{path} lists only {self.config.name}, but another member has the change of members "
            f"in step {membership_step}, so this directory is an old copy; replace that file with "
            f"a member's, delete {self.stored.directory}, and start the peer again"
        )

    def check_directory_path(self) -> None:
        """Raise InputError if the path no longer names the directory that this process locked."""
        try:
            is_moved = not os.path.samestat(self.directory.stat(), self._directory_status)
        except OSError as error:
            is_moved = isinstance(error, FileNotFoundError | NotADirectoryError)
        if is_moved:
            raise InputError(
                f"{self.directory} has been moved, replaced or deleted while its peer was "
                "running; start the peer again with the directory's current path"
            )

    def _load_membership(self) -> Membership:
        """Refuse a log of another history, whose records the pinned members would fetch."""
        path, own_path = self.digests.find_latest_members(), self.directory / MEMBERS_FILE_NAME
        members, step = load_members(path), load_membership_step(path)
        record_hash = load_membership_record_hash(path)
        if not path.samefile(own_path):
            logger.warning(
                "%s lacks the change of members in step %d, so the peer uses %s; delete that file "
                "only if all labs have abandoned the change",
                *(own_path, step, path),
            )
        record = self.stored.store.log.read_record(step) if len(members) > 1 else None
        if record and not (record.members and record_hash in (b"", get_record_hash(record))):
            raise InputError(
                f"{path} names a change of members in step {record.step}, but the log has "
                "another record of that step, so this directory has trained apart from those "
                f"members; delete {self.stored.directory}, and start the peer again"
            )
        # The pinned hash lets a lone member recompute only the step of the change itself.
        is_lone = len(members) == len(self.founders) == 1
        if is_lone and record_hash and step > self.stored.store.log.head.step + 1:
            cause = f"{path} names a change in step {step}, but the log ends before that step"
            raise LostStepError(cause, self.stored.restored.head.step, has_pinned_change=True)
        return Membership(
            self.own_member,
            self.founders,
            members,
            step,
            load_fork_point(self.directory / FOUNDERS_FILE_NAME),
            record_hash,
            load_membership_step(own_path),
        )
