"""What a diverged run tells its operator."""

import shlex
import statistics
import textwrap
from collections.abc import Collection, Sequence
from pathlib import Path

from msgspec.structs import asdict, replace

from burstmesh.config.amendments import format_amendments, relocate_streams
from burstmesh.config.peer import is_peer_directory
from burstmesh.config.run import Amendment, Amendments, OptimizerChange, RunConfig
from burstmesh.directory.amendments import read_committed_amendments, read_shared_locations
from burstmesh.storage.reader import StepSummary, StoredRun, read_steps

ADVICE_HEADING = "To go on:"
MEDIAN_STEP_COUNT = 9
HEALTHY_LOSS_RATIO = 1.1
LEARNING_RATE_DIVISOR = 4


def find_healthy_step(run: RunConfig, steps: Sequence[StepSummary]) -> int:
    """Return the last step at which the loss and its running median are near the lowest median."""
    healthy_step, lowest_median = 0, float("inf")
    steps = [summary for summary in steps if summary.loss]  # 0: the step has no target.
    for index, summary in enumerate(steps):
        window = steps[max(0, index + 1 - MEDIAN_STEP_COUNT) : index + 1]
        median = statistics.median(entry.loss for entry in window)
        if max(summary.loss, median) <= HEALTHY_LOSS_RATIO * lowest_median:
            healthy_step = run.get_version_step(summary.step)  # The loss is that version's.
        lowest_median = min(lowest_median, median)
    return healthy_step


def build_fork_amendments(run: RunConfig, fork_step: int, healthy_step: int) -> Amendments:
    """Return the amendments of `run` after `fork_step`, with each step's rate divided.

    Every schedule is linear in its two rates, so both are divided. An amendment after
    `healthy_step` may be the cause: it raises no rate, changes no decay or limit, and does not
    switch to int8.
    """
    amendments = {a.from_step: a for a in run.amendments if a.from_step > fork_step}
    amendments = {fork_step + 1: Amendment(from_step=fork_step + 1)} | amendments
    healthy = run.get_settings(healthy_step).optimizer
    rates, fork_amendments = asdict(run.get_settings(fork_step).optimizer), []
    for from_step, amendment in amendments.items():
        change = amendment.optimizer or OptimizerChange()
        bounds = [run.get_settings(from_step).optimizer]
        if from_step > healthy_step:
            change = replace(change, weight_decay=None, clip_norm=None)
            precision = None if amendment.precision == "int8" else amendment.precision
            amendment = replace(amendment, precision=precision, max_loss_increase=None)
            bounds.append(healthy)
        for key in ("learning_rate", "min_learning_rate"):
            rate = min(getattr(bound, key) for bound in bounds) / LEARNING_RATE_DIVISOR
            change = replace(change, **{key: None if rate == rates[key] else rate})
            rates[key] = rate
        amendment = replace(amendment, optimizer=None if change == OptimizerChange() else change)
        if amendment != Amendment(from_step=from_step):
            fork_amendments.append(amendment)
    return tuple(fork_amendments)


def format_fork_advice(
    path: Path,
    mesh_directory: Path | None = None,
    amendments: Amendments | None = None,
    other_kept_steps: Collection[int] = (),
) -> str:
    """`mesh_directory` is the directory of `burstmesh local`, if `path` is one of its peers.

    `amendments` are those of a reference run, whose log lacks the later ones.
    `other_kept_steps` are those of the other labs.
    """
    stored, steps = StoredRun(path), read_steps(path)
    last_step = stored.step
    if amendments is None:
        committed = read_committed_amendments(path).amendments
        amendments = relocate_streams(committed, read_shared_locations(path))
    run = replace(stored.identity.run, amendments=amendments)
    # The losses of different mixtures or context lengths are not comparable.
    change_steps = (a.from_step for a in amendments if a.data or a.model)
    first_step = max((s for s in change_steps if s <= last_step), default=1)
    healthy_step = find_healthy_step(run, [entry for entry in steps if entry.step >= first_step])
    healthy_step = max(healthy_step, run.get_version_step(first_step))
    own_steps = stored.list_kept_steps() if healthy_step else []
    kept_steps = [*own_steps, *other_kept_steps]
    if not (step := max((s for s in kept_steps if s <= healthy_step), default=0)):
        return (
            f"{ADVICE_HEADING} step {healthy_step} last looked healthy, and no step up to it is "
            "kept. Lower optimizer.learning_rate, and train in a new directory."
        )
    tables = format_amendments(build_fork_amendments(run, step, healthy_step)).strip()
    source = mesh_directory or path
    target = shlex.quote(f"{source.absolute()}-fork")
    if mesh_directory or not is_peer_directory(path):
        first_action, run_path = "run", "the run config, RUN.toml"
        commands = [
            f"burstmesh {'local' if mesh_directory else 'reference'} RUN.toml --dir {target}"
        ]
    else:
        first_action, run_path = "at every lab, with this same --step, run", f"{target}/run.toml"
        commands = [f"burstmesh amend {target}", f"burstmesh peer {target}"]
    lines = [
        f"{ADVICE_HEADING} step {healthy_step} last looked healthy, and step {step} is the last "
        f"kept one up to it. First, {first_action}",
        f"  burstmesh fork {shlex.quote(str(source))} --step {step} --dir {target}"
        + " --fetch" * (step not in own_steps),
        f"In {run_path}, replace any amendments after step {step} with, for example,",
        textwrap.indent(tables, "  "),
        "Then run",
        *(f"  {command}" for command in commands),
    ]
    return "\n".join(lines)
