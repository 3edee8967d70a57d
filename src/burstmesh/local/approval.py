"""Keeps `local` from approving a list of amendments that `fork` has marked as unconfirmed."""

import shlex
from collections.abc import Mapping
from pathlib import Path

from burstmesh.config.amendments import is_equivalent, remove_digests
from burstmesh.config.loader import load_run_config
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_point
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.directory.amendments import CommittedAmendments, read_committed_amendments
from burstmesh.directory.unconfirmed_mark import has_unconfirmed_mark
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority


def check_list_is_confirmed(run: RunConfig, logs: Mapping[Path, CommittedAmendments]) -> None:
    """Refuse the list of a marked peer in `logs`, unless a majority has it without the mark.

    Any other list in `run` is the operator's decision. The list of a step that the fork itself
    has committed needs no confirmation.
    """

    def is_run_list(amendments: Amendments) -> bool:
        return is_equivalent(remove_digests(amendments), remove_digests(run.amendments))

    def has_run_list(path: Path) -> bool:
        return is_run_list(load_run_config(path / "run.toml").amendments)

    marked_paths = [path for path in logs if has_unconfirmed_mark(path / "run.toml")]
    # For a marked peer's directory, `api.load_config` returns the list of its log.
    paths = [p for p in marked_paths if has_run_list(p) or is_run_list(logs[p].amendments)]
    confirmed_paths = (path for path in logs if path not in marked_paths)
    if paths and sum(map(has_run_list, confirmed_paths)) < get_majority(len(logs)):
        if _keeps_list_of_own_step(run, max(logs, key=lambda path: logs[path].step)):
            return
        commands = "; ".join(f"burstmesh amend {shlex.quote(str(path))}" for path in paths)
        raise InputError(
            "`fork` has marked this list of amendments as unconfirmed, since the parent may have "
            f"committed another one. Correct [[amendments]] in {next(iter(logs)) / 'run.toml'} if "
            f"necessary, run `{commands}`, and load the run config again"
        )


def _keeps_list_of_own_step(run: RunConfig, path: Path) -> bool:
    """Return whether `path` has logged a step after its fork point, with the list of `run`.

    A marked run.toml can differ from the list that its lab approved with `amend --approve`.
    """
    fork_point = load_fork_point(path / FOUNDERS_FILE_NAME)
    step, amendments = read_committed_amendments(path)
    if not fork_point or step <= fork_point.step:
        return False
    return is_equivalent(remove_digests(amendments), remove_digests(run.amendments))
