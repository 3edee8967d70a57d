"""A directory's committed amendments, and the checks of other ones."""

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
from burstmesh.directory.decisions import open_log, read_decisions, replay_log
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import ApproveAmendments
from burstmesh.net.identity import CERTIFICATE_FILE_NAME
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, find_lost_log_end, open_log_view
from burstmesh.storage.votes import read_stored_vote_state

logger = logging.getLogger(__name__)


class CommittedAmendments(NamedTuple):
    step: int
    amendments: Amendments


def read_committed_amendments(path: Path, counts_vote: bool = False) -> CommittedAmendments:
    """With `counts_vote`, a record that the peer has voted for counts, since it may be chosen.

    So does a discarded record then, since its step is trained again with the same amendments.
    """
    log = open_log(path)
    if log is None:
        return CommittedAmendments(0, ())
    accepted = read_stored_vote_state(open_log_view(path)).accepted_record if counts_vote else None
    if accepted and accepted.step > log.last_reported_step:
        return CommittedAmendments(accepted.step, accepted.amendments)
    return _get_amendments(path, log, counts_discarded=counts_vote)


def read_reported_amendments(path: Path) -> CommittedAmendments:
    """Like `read_committed_amendments`, but discarded records count, and votes do not."""
    log = open_log(path)
    return _get_amendments(path, log, counts_discarded=True) if log else CommittedAmendments(0, ())


def _get_amendments(path: Path, log: RecordLog, counts_discarded: bool) -> CommittedAmendments:
    step = log.last_reported_step if counts_discarded else log.head.step
    discarded = log.find_reported_amendments(step) if step > log.head.step else None
    if discarded is not None:
        return CommittedAmendments(step, discarded)
    state = replay_log(path, log)
    is_later = state.amended_at > (log.head.step, 0)
    return CommittedAmendments(step, state.amendments if is_later else log.read_amendments())


def find_amendment_approval(peer_directory: Path) -> ApproveAmendments | None:
    """Return this lab's latest one, outstanding or not, unless it has withdrawn that."""
    approval = read_decisions(peer_directory).find_approval("amendments")
    return approval if isinstance(approval, ApproveAmendments) else None


def find_approved_list(peer_directory: Path) -> Amendments | None:
    """Return the list of this lab's outstanding approval."""
    own = read_decisions(peer_directory)
    approval = own.find_approval("amendments")
    is_outstanding = approval and own.preview.is_outstanding(approval)
    return (
        approval.amendments if is_outstanding and isinstance(approval, ApproveAmendments) else None
    )


def list_proposed_lists(path: Path) -> list[Amendments]:
    """Return each lab's latest approved list and `known_amendments`, if they are readable."""
    with contextlib.suppress(InputError):
        approvals = (own := read_decisions(path)).preview.approvals.values()
        lists = (a.amendments or () for a in approvals if isinstance(a, ApproveAmendments))
        return [*lists, own.file.known_amendments]
    return []


def check_latest_amendments(peer_directory: Path) -> None:
    """Raise InputError if the log has lost its last steps, which may have changed the list."""
    if defect := find_lost_log_end(peer_directory):
        raise InputError(
            f"{peer_directory}: {defect}; later steps may have changed the amendments, so run "
            "its peer until it has caught up"
        )


def is_fork(path: Path) -> bool:
    return _find_fork_step(path) is not None


def _find_fork_step(path: Path) -> int | None:
    founders_path = path / FOUNDERS_FILE_NAME
    fork_point = load_fork_point(founders_path) if founders_path.exists() else None
    return fork_point.step if fork_point else None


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
    approval = find_amendment_approval(peer_directory)
    known = read_committed_amendments(peer_directory).amendments
    known += (approval and approval.amendments) or ()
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
    approved = list_proposed_lists(peer_directory)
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
        lists += list_proposed_lists(peer_directory)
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


def _has_decided(peer_directory: Path) -> bool:
    requests = read_decisions(peer_directory).file.requests
    return any(request.decision.subject == "amendments" for request in requests)


def load_amended_run(source: Path, resumed_run: RunConfig | None = None) -> RunConfig:
    """Load a run config file, or a peer directory's run with the amendments of its log.

    Before the first step of a run or fork, the list that this lab has approved counts instead.
    """
    run = load_run_source(source, resumed_run)
    if not source.is_dir():
        return run
    check_latest_amendments(source)
    step, amendments = read_reported_amendments(source)
    if not (step or (source / CERTIFICATE_FILE_NAME).exists()):
        return run  # A lab without a key has made no decision.
    approved = find_approved_list(source) if step in (0, _find_fork_step(source)) else None
    if approved is not None:
        amendments = approved
    elif not (step or amendments or _has_decided(source)):
        return run  # A joining lab knows only its run.toml.
    if steps := _list_missing_steps(run.amendments, amendments):
        logger.warning(
            "%s: the amendments with from_step %s are not committed, so they are not applied",
            source / "run.toml",
            ", ".join(map(str, steps)),
        )
    return replace(run, amendments=relocate_streams(amendments, _locate_streams(source)))
