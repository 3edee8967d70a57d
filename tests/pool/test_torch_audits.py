"""Audits of the torch engine, whose bits differ among CPU types, compare signed projections."""

import numpy as np
import pytest

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.terms import Term, TermTable
from burstmesh.pool.sources import Assignment
from burstmesh.training.codec import pack
from burstmesh.training.projections import project_packed
from burstmesh.transfer.sums import decode_terms, encode_term

CHUNKS = np.random.default_rng(0).normal(0, 2.0**30, (3, 1024)) * [[1], [1], [2.0**-8]]


def create_term(values):
    packed = pack(values.astype(np.int64))
    return Term(
        abs(hash(bytes(packed))), np.linalg.norm(values), project_packed(packed, values.size)
    )


def create_audit(original, repetition):
    assignment = Assignment(1, range(1), None, (1 << len(original)) - 1, 1)
    audit = Audit(assignment, range(1), None, 1, None, is_exact=False)
    audit.terms.columns[table := TermTable([None])] = 0
    for gradient_index, (first, second) in enumerate(zip(original, repetition, strict=True)):
        table.add_row(gradient_index, decode_terms(encode_term(0, *create_term(first))))
        audit.add_repeated_term(1, None, gradient_index, create_term(second))
    audit.original.is_complete = True
    return audit


def do_results_agree(original, repetition):
    return create_audit(original, repetition).find_verdict() is not None


@pytest.mark.parametrize("gradient_index", range(3))
@pytest.mark.parametrize("factor", [-1, 0, 0.5, 2])
def test_a_negated_or_scaled_chunk_is_a_mismatch(factor, gradient_index):
    wrong = CHUNKS.copy()
    wrong[gradient_index] *= factor
    assert not do_results_agree(CHUNKS, wrong) and not do_results_agree(wrong, CHUNKS)


def test_rounding_is_no_mismatch():
    assert do_results_agree(CHUNKS, CHUNKS * np.random.default_rng(1).normal(1, 0.03, CHUNKS.shape))


def test_a_chunk_that_holds_only_rounding_noise_is_no_mismatch():
    assert do_results_agree(CHUNKS * [[1], [1], [2.0**-8]], CHUNKS * [[1], [1], [-(2.0**-8)]])


@pytest.mark.parametrize(("scale", "has_mismatch"), [(2.0**-8, False), (1, True)])
def test_only_a_chunk_that_the_verdict_counts_begins_a_dispute(scale, has_mismatch):
    audit = create_audit(CHUNKS * [[1], [1], [scale]], CHUNKS * [[1], [1], [-scale]])
    assert audit.is_disputed == has_mismatch


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="audits cannot tell this from a fault in a small chunk",
)
def test_another_cpu_types_rounding_of_trained_weights_is_no_mismatch():
    """AVX2 and AVX-512 have differed by 0.4 in a chunk with 2^-9 of the largest norm."""
    original = CHUNKS * [[1], [1], [0.5]]
    noise = np.random.default_rng(1).normal(0, [[0.01], [0.01], [0.4]], CHUNKS.shape)
    assert do_results_agree(original, original * (1 + noise))
