"""Norm summaries, and the tasks that the leader selects from them."""

import math
import random

import msgspec
import numpy as np
import pytest

from burstmesh.data.shard_rows import NO_TARGET, ShardRow
from burstmesh.mesh.outliers import OutlierDetector, TaskKey
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.training.norm_summary import (
    MAX_NORM,
    NormSummary,
    TermNorm,
    get_shard_weight,
    merge_summaries,
    scale_norm,
)

LAYOUT = build_layout(4, is_tied=True)
SHARD_COUNT = 48
MIDDLE_INDEX = next(chunk.index for chunk in LAYOUT.gradient_chunks if chunk.stage_index == 1)
FIRST_INDICES = [chunk.index for chunk in LAYOUT.gradient_chunks if chunk.stage_index == 0]


def summarize_shard(shard, norm, weight=1):
    term = TermNorm(norm, shard, shard + 1, checksum=shard, lab_name="ab"[shard % 2])
    return NormSummary(weight, weight * math.log(norm), (term,))


def summarize_step(get_norm=lambda index, shard: 1.0):
    return {
        index: merge_summaries([summarize_shard(s, get_norm(index, s)) for s in range(SHARD_COUNT)])
        for index in range(len(LAYOUT.gradient_chunks))
    }


def create_detector():
    detector = OutlierDetector(LAYOUT)
    detector.add_committed_step(summarize_step())
    return detector


def create_row(target_count, loss_weight=1.0):
    words = np.full(1025, NO_TARGET, np.int32)
    words[1 : 1 + target_count] = 0
    return ShardRow(words, loss_weight)


def test_the_order_of_merging_does_not_change_a_summary_or_its_size():
    generator = random.Random(0)
    summaries = [summarize_shard(s, generator.lognormvariate(0, 2), 1024) for s in range(2048)]
    expected = merge_summaries(summaries)
    while len(summaries) > 1:
        generator.shuffle(summaries)
        summaries[-64:] = [merge_summaries(summaries[-64:])]
    assert summaries[0].largest_terms == expected.largest_terms
    assert summaries[0].geometric_mean == pytest.approx(expected.geometric_mean)
    assert len(msgspec.msgpack.encode(expected)) < 100


@pytest.mark.parametrize("index", [LOSS_INDEX, MIDDLE_INDEX])
@pytest.mark.parametrize(("norm", "is_outlier"), [(15.0, False), (17.0, True), (MAX_NORM, True)])
def test_one_chunk_of_one_shard_makes_an_outlier(index, norm, is_outlier):
    summaries = summarize_step(lambda *key: norm if key == (index, 7) else 1.0)
    outliers = create_detector().find_outliers(summaries)
    assert {task: list(terms) for task, terms in outliers.items()} == (
        {TaskKey("b", (7, 8)): [index]} if is_outlier else {}
    )


def test_a_sparse_chunk_of_the_embedding_has_the_limit_of_the_largest():
    def get_norm(index, shard):
        return 1e-3 if index == FIRST_INDICES[0] and shard else 1.0

    assert not create_detector().find_outliers(summarize_step(get_norm))


@pytest.mark.parametrize("growth", [100.0, 1.5])
def test_an_error_of_all_shards_is_repeated_in_each_lab_before_it_exceeds_the_factor(growth):
    detector, scale = create_detector(), growth

    def get_norm(index, shard):
        return scale * (1 + (shard < 2) / 100)

    while not (outliers := detector.find_outliers(summaries := summarize_step(get_norm))):
        assert scale < 16
        detector.add_committed_step(summaries)
        scale *= growth
    assert {task.lab_name for task in outliers} == {"a", "b"} and len(outliers) == 2
    detector.add_committed_step(summaries)
    assert not detector.find_outliers(summaries)


def test_the_limit_follows_falling_norms():
    detector = create_detector()
    detector.add_committed_step(summarize_step(lambda *_: 0.01))
    assert detector.find_outliers(summarize_step())


def test_without_earlier_norms_the_largest_loss_and_gradient_are_repeated():
    summaries = summarize_step(lambda *key: 2.0 if key in ((0, 4), (MIDDLE_INDEX, 9)) else 1.0)
    outliers = OutlierDetector(LAYOUT).find_outliers(summaries)
    assert set(outliers) == {TaskKey("a", (4, 5)), TaskKey("b", (9, 10))}


def test_the_chunks_of_a_record_have_no_outlier_and_keep_the_earlier_norms():
    detector, summaries = create_detector(), dict.fromkeys(summarize_step(), NormSummary())
    assert not detector.find_outliers(summaries)
    detector.add_committed_step(summaries)
    assert detector.find_outliers(summarize_step(lambda *_: 100.0))


def test_a_long_answer_among_learned_short_ones_is_no_outlier():
    rows = [create_row(400 if shard < 2 else 2, loss_weight=30.0) for shard in range(SHARD_COUNT)]
    summaries = []
    for shard, row in enumerate(rows):
        norm = row.loss_weight * math.sqrt(row.target_count) * (1.0 if shard < 2 else 1e-3)
        summaries.append(summarize_shard(shard, scale_norm(norm, row), get_shard_weight(row)))
    assert not create_detector().find_outliers({MIDDLE_INDEX: merge_summaries(summaries)})


@pytest.mark.parametrize("norm", [math.inf, math.nan])
def test_a_norm_that_overflows_stays_finite(norm):
    assert scale_norm(norm, create_row(0)) == MAX_NORM
