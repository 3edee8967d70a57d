"""The length of a run, and what it costs in all."""

import re
from collections.abc import Sequence

import msgspec

from burstmesh.config.amendments import Phase
from burstmesh.errors import InputError
from burstmesh.planning.roofline import Prediction

_TOKEN_COUNT_PATTERN = re.compile(r"(\d{1,15}(?:\.\d+)?(?:e\d{1,2})?) *([kmbt]?)", re.IGNORECASE)
_MAX_STEP_COUNT = 2**31 - 1


class RunTotals(msgspec.Struct, frozen=True, kw_only=True):
    steps: int
    tokens: int
    days: float
    core_hours: float
    """Of the cores that all pools hold."""
    sent_bytes: list[int]
    received_bytes: list[int]
    """For each peer, to and from the other labs."""


def fit_phases(phases: Sequence[Phase], tokens_text: str) -> list[Phase]:
    """Cut `phases`, or extend the last one, to the first step that reaches a count such as 300B."""
    match = _TOKEN_COUNT_PATTERN.fullmatch(tokens_text.strip())
    remaining = round(float(match[1]) * 1000 ** " kmbt".index(match[2].lower())) if match else 0
    if remaining < 1:
        raise InputError(f"--tokens {tokens_text}: expected a positive count, such as 300B or 1.5T")
    fitted = []
    for steps, settings in phases:
        count = -(-remaining // _count_step_tokens(Phase(steps, settings)))
        count = count if steps == phases[-1].steps else min(count, len(steps))
        if steps.start + count > _MAX_STEP_COUNT:
            raise InputError(f"--tokens {tokens_text} needs over {_MAX_STEP_COUNT:,} steps")
        fitted.append(Phase(range(steps.start, steps.start + count), settings))
        if (remaining := remaining - count * _count_step_tokens(fitted[-1])) <= 0:
            break
    return fitted


def sum_phases(phases: Sequence[Phase], predictions: Sequence[Prediction]) -> RunTotals:
    items = [(len(phase.steps), p) for phase, p in zip(phases, predictions, strict=True)]
    run_s = sum(count * prediction.step_s for count, prediction in items)
    sent, received = [], []
    for index in range(len(predictions[0].shard_counts)):
        links = [(count, prediction.links[index]) for count, prediction in items]
        sent.append(sum(count * link.sent_gradient_bytes for count, link in links))
        received.append(
            sum(n * (link.received_gradient_bytes - link.pool_gradient_bytes) for n, link in links)
        )
    return RunTotals(
        steps=phases[-1].steps[-1],
        tokens=sum(len(phase.steps) * _count_step_tokens(phase) for phase in phases),
        days=run_s / 86_400,
        core_hours=predictions[-1].core_count * run_s / 3600,
        sent_bytes=sent,
        received_bytes=received,
    )


def _count_step_tokens(phase: Phase) -> int:
    return phase.settings.batch.sequences * phase.settings.model.context_length
