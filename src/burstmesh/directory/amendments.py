"""A directory's committed amendments, and its operator's approval of other ones."""

import contextlib
import logging
from collections.abc import Callable
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.config.amendments import (
    AddedStream,
    check_list_size,
    find_past_change,
    get_stream_locations,
    hash_amendments,
    is_equivalent,
    list_added_streams,
    list_phases,
    merge_added_sources,
    relocate_streams,
    remove_digests,
    select_effective,
)
from burstmesh.config.approvals import AmendmentApproval, AmendmentHistory, find_ending_list
from burstmesh.config.corpus_root import CorpusMove
from burstmesh.config.fingerprint import describe_differences, get_config_fields
from burstmesh.config.loader import load_run_config
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_point
from burstmesh.config.peer import (
    get_source_locations,
    is_peer_directory,
    load_peer_config,
    load_run_source,
)
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.config.settings_checks import find_elapsed_warmup
from burstmesh.data.added_streams import AddedStreams
from burstmesh.data.corpus import Corpus
from burstmesh.directory.approval_files import (
    load_all_approvals,
    load_amendment_approval,
    save_approval,
)
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, find_lost_log_end, merge_lone_vote, open_log_view
from burstmesh.storage.votes import read_stored_vote_state

logger = logging.getLogger(__name__)


class CommittedAmendments(NamedTuple):
    step: int
    amendments: Amendments


def read_committed_amendments(path: Path, counts_vote: bool = False) -> CommittedAmendments:
    """With `counts_vote`, a record that the peer has voted for counts, since it may be chosen.

    So does a discarded record then, since its step is trained again with the same amendments.
    """
    if not (found := find_data(path)):
        return CommittedAmendments(0, ())
    view = open_log_view(path)
    log = RecordLog(view, found[1].fingerprint, found[1].founding_step)
    merge_lone_vote(view, log)
    accepted = read_stored_vote_state(view).accepted_record if counts_vote else None
    step = log.last_reported_step
    if accepted and accepted.step > step:
        return CommittedAmendments(accepted.step, accepted.amendments)
    if counts_vote and step > log.head.step:
        return CommittedAmendments(step, read_reported_amendments(log))
    return CommittedAmendments(log.head.step, log.read_amendments())


def read_reported_amendments(log: RecordLog) -> Amendments:
    """Return the list of the last reported step, which a lone member may have to train again."""
    is_discarded = log.last_reported_step > log.head.step
    discarded = log.find_reported_amendments(log.last_reported_step) if is_discarded else None
    return log.read_amendments() if discarded is None else discarded


def read_amendment_history(path: Path) -> AmendmentHistory:
    """Discarded steps count. Their list is taken to date from the first of them."""
    fork_step = _find_fork_step(path)
    if not (found := find_data(path)):
        return AmendmentHistory(0, (), {0: ()}, fork_step)
    log = RecordLog(view := open_log_view(path), found[1].fingerprint, found[1].founding_step)
    merge_lone_vote(view, log)
    changes, amendments = log.list_amendment_changes(log.head.step), read_reported_amendments(log)
    if amendments != log.read_amendments():
        changes[log.head.step + 1] = amendments
    return AmendmentHistory(log.last_reported_step, amendments, changes, fork_step)


def check_latest_amendments(peer_directory: Path) -> None:
    """Raise InputError if the log has lost its last steps, which may have changed the list."""
    if defect := find_lost_log_end(peer_directory):
        raise InputError(
            f"{peer_directory}: {defect}; later steps may have changed the amendments, so run "
            "its peer until it has caught up"
        )


def read_ending_list(path: Path, history: AmendmentHistory) -> Amendments | None:
    """Return the list that replaces the log's if a majority has revoked the next step."""
    may_extend = any(a.steps and a.from_step == history.step + 1 for a in history.amendments)
    if not (may_extend and is_peer_directory(path) and (found := find_data(path))):
        return None
    members = read_membership(path)[1]
    return find_ending_list(found[1].run, history, load_all_approvals(path), members)


def is_fork(path: Path) -> bool:
    return _find_fork_step(path) is not None


def _find_fork_step(path: Path) -> int | None:
    founders_path = path / FOUNDERS_FILE_NAME
    fork_point = load_fork_point(founders_path) if founders_path.exists() else None
    return fork_point.step if fork_point else None


def save_amendment_approval(
    path: Path,
    committed: CommittedAmendments,
    approved: Amendments,
    save: Callable[[Path, AmendmentApproval], None] = save_approval,
) -> None:
    """Approve that `approved` replaces `committed`.

    A run without amendments gets none, unless it is a fork, whose first step needs an approval.
    """
    # `committed` may be that of a vote, which need not be chosen.
    bases = [committed.amendments, read_committed_amendments(path).amendments]
    if any(bases) or approved or load_amendment_approval(path) or is_fork(path):
        save(path, AmendmentApproval.from_lists(committed.step, bases, approved))


def prepare_amendments(
    run: RunConfig, path: Path, committed: CommittedAmendments, get_corpus: Callable[[], Corpus]
) -> Amendments:
    """Return the amendments of `run` with their digests, or refuse a change of a committed step.

    Other labs receive the locations in `run`. The corpus has this lab's own.
    """
    if committed.step and (found := find_data(path)):
        stored_fields = get_config_fields(found[1].run)
        if differences := describe_differences(stored_fields, get_config_fields(run)):
            raise InputError(
                f"{path} holds another run: {differences}; only [[amendments]] can change a run"
            )
    if not is_equivalent(*map(remove_digests, (run.amendments, committed.amendments))):
        check_list_size(run.amendments)
    effective = select_effective(committed.amendments, committed.step)
    # Scanning can take hours, so whatever needs no digest is checked first.
    _check_past(path, remove_digests(effective), remove_digests(run.amendments), committed.step)
    amendments = run.amendments
    for amendment in amendments[len(effective) :]:
        if problem := find_elapsed_warmup(run, amendment):
            logger.warning("%s", problem)
    if list_added_streams(amendments) or any(amendment.model for amendment in amendments):
        fork_step = _find_fork_step(path) or 0  # A fork's log may end earlier.
        amendments = get_corpus().pin_amendments(
            amendments, committed.amendments, committed.step, fork_step
        )
        _check_past(path, effective, amendments, committed.step)
    return amendments


def refresh_committed_amendments(
    path: Path, committed: CommittedAmendments, approved: Amendments
) -> CommittedAmendments:
    """Read `committed` again after a scan, and refuse `approved` if it has lapsed meanwhile."""
    latest = read_committed_amendments(path, counts_vote=True)
    if not any(is_equivalent(latest.amendments, a) for a in (committed.amendments, approved)):
        raise InputError(
            f"{path}: another list of amendments has been committed, or voted for, since step "
            f"{committed.step}; compare run.toml with `burstmesh amend --list`, and repeat this"
        )
    _check_past(path, latest.amendments, approved, latest.step)
    return latest


def _check_past(path: Path, committed: Amendments, proposed: Amendments, step: int) -> None:
    if problem := find_past_change(committed, proposed, step):
        raise InputError(f"{path}: {problem}")


def list_unapproved_steps(peer_directory: Path, run: RunConfig) -> list[int]:
    """Return `from_step` of each amendment of `run` that is neither approved here nor committed."""
    approval = load_amendment_approval(peer_directory)
    known = read_committed_amendments(peer_directory).amendments
    known += approval.amendments if approval and not approval.is_withdrawn else ()
    return _list_missing_steps(run.amendments, known)


def _list_missing_steps(amendments: Amendments, known: Amendments) -> list[int]:
    digests = {hash_amendments((amendment,)) for amendment in remove_digests(known)}
    return [a.from_step for a in remove_digests(amendments) if hash_amendments((a,)) not in digests]


def read_stream_locations(peer_directory: Path) -> dict[str, tuple[str, ...]]:
    """Return the files that run.toml and peer.toml give for added streams at present.

    A table in run.toml does not count if it is a proposal that lost to other files of its name.
    """
    locations = get_source_locations(peer_directory, load_peer_config(peer_directory))
    run = load_run_source(peer_directory)
    if not (tables := [s for s in list_added_streams(run.amendments) if s.name not in locations]):
        return locations
    approved = []
    with contextlib.suppress(InputError):  # The peer reports an invalid approval, and goes on.
        approvals = load_all_approvals(peer_directory).amendments.values()
        approved = [a.amendments for a in approvals if not a.is_withdrawn]
    committed = list_added_streams(read_committed_amendments(peer_directory).amendments)
    proposed = [stream for amendments in approved for stream in list_added_streams(amendments)]
    for table in tables:
        known = [s for s in committed if s.name == table.name]
        known = known or [s for s in proposed if s.name == table.name]
        if not _has_other_tokens(AddedStreams(run, peer_directory), table, known):
            locations[table.name] = table.files
    return locations


def read_shared_locations(peer_directory: Path) -> dict[str, tuple[str, ...]]:
    """Like `read_stream_locations`, but with no path from peer.toml, which stays private."""
    private_names = load_peer_config(peer_directory).data.sources or {}
    names = read_stream_locations(peer_directory).keys() - private_names.keys()
    tables = get_stream_locations(load_run_config(peer_directory / "run.toml").amendments)
    return {name: files for name, files in tables.items() if name in names}


def _has_other_tokens(streams: AddedStreams, table: AddedStream, known: list[AddedStream]) -> bool:
    """`table` is hashed only if this lab also has files at the location of one of `known`."""
    with contextlib.suppress(InputError):
        if all(s.files != table.files for s in known) and any(map(streams.has_files, known)):
            return streams.scan_stream(table).digest not in {stream.digest for stream in known}
    return False


def use_peer_locations(corpus: Corpus, peer_directory: Path) -> None:
    """Make `corpus` find added streams where the directory's files say at that time."""
    corpus.added_streams.get_locations = lambda: _locate_streams(peer_directory)


def _locate_streams(peer_directory: Path) -> dict[str, tuple[str, ...]]:
    """The `corpus` key also applies to the streams of other labs' amendments."""
    locations = read_stream_locations(peer_directory)
    if corpus := load_peer_config(peer_directory).corpus:
        move = CorpusMove(load_run_config(peer_directory / "run.toml"), corpus, peer_directory)
        lists = [read_committed_amendments(peer_directory).amendments]
        with contextlib.suppress(InputError):
            approvals = load_all_approvals(peer_directory).amendments.values()
            lists += [approval.amendments for approval in approvals if not approval.is_withdrawn]
        for stream in chain.from_iterable(map(list_added_streams, lists)):
            locations.setdefault(stream.name, move.relocate_added_files(stream.files))
    return locations


def get_trained_run(path: Path, run: RunConfig, step: int) -> RunConfig:
    """Return the `run` stored under `path` with all sources up to `step`, at local locations.

    A source has the weight 1 if any of those steps has drawn from it, and otherwise 0.
    """
    amendments = select_effective(run.amendments, step)
    if amendments and is_peer_directory(path):
        amendments = relocate_streams(amendments, _locate_streams(path))
    phases = list_phases(run, max(step, 1))
    names = {s.stream_name for _, config in phases for s in config.data.list_sources() if s.weight}
    run = merge_added_sources(replace(run, amendments=amendments))
    sources = tuple(replace(s, weight=float(s.name in names)) for s in run.data.list_sources())
    return replace(run, data=replace(run.data, sources=sources))


def load_amended_run(source: Path, resumed_run: RunConfig | None = None) -> RunConfig:
    """Load a run config file, or a peer directory's run with the amendments of its log.

    Before the first step of a run or fork, the list that this lab has approved counts instead.
    """
    run = load_run_source(source, resumed_run)
    if not source.is_dir():
        return run
    check_latest_amendments(source)
    history, approval = read_amendment_history(source), load_amendment_approval(source)
    if not (history.step or approval):  # A joining lab knows only its run.toml.
        return run
    ending_list = read_ending_list(source, history)
    amendments = history.amendments if ending_list is None else ending_list
    if history.step in (0, history.fork_step) and approval and approval.is_outstanding(history):
        amendments = approval.amendments
    if steps := _list_missing_steps(run.amendments, amendments):
        logger.warning(
            "%s: the amendments with from_step %s are not committed, so they are not applied",
            source / "run.toml",
            ", ".join(map(str, steps)),
        )
    return replace(run, amendments=relocate_streams(amendments, _locate_streams(source)))
