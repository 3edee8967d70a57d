"""A change of the context length repeats no token before its source's epoch ends."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.config.amendments import count_tokens
from burstmesh.data import length_changes
from burstmesh.data.corpus import open_corpus
from burstmesh.data.length_changes import LengthPhase, get_sequence_order
from burstmesh.data.shard_rows import decode_row
from burstmesh.errors import InputError
from tests.support.runs import create_run

PHASES = st.builds(LengthPhase, st.integers(1, 24), st.integers(1, 60))


@settings(deadline=None, max_examples=300)
@given(st.integers(0, 9), st.integers(400, 900), st.lists(PHASES, min_size=2, max_size=4))
def test_each_epoch_uses_nearly_every_token_once(seed, token_count, phases):
    used = set()
    for index, (length, draw_count) in enumerate(phases):
        arguments = seed, token_count, tuple(phases[:index]), length
        draws = [get_sequence_order(*arguments).locate_draw(i) for i in range(draw_count)]
        get_sequence_order.cache_clear()
        assert get_sequence_order(*arguments).locate_draw(draw_count - 1) == draws[-1]
        for pieces in draws:
            tokens = {token for piece in pieces for token in piece}
            assert len(tokens) == sum(map(len, pieces)) == length
            assert max(tokens) < token_count - 1
            # An epoch omits the stream's tail, and too few remaining tokens for a sequence.
            if len(set(range((token_count - 1) // length * length)) - used) < length:
                used = set()
            assert not tokens & used
            used |= tokens


@pytest.mark.parametrize("masks_documents", [False, True])
def test_rows_are_contiguous_while_possible_and_repeat_no_input(tmp_path, masks_documents):
    np.save(tmp_path / "tokens.npy", np.arange(1, 2000, dtype=np.uint16))
    data = {"document_masking": True, "separator_token_id": 0} if masks_documents else {}
    run = create_run(
        tmp_path,
        steps=9,
        model={"family": "llama", "vocab_size": 2000},
        data=data | {"files": "tokens.npy"},
        amendments=[{"from_step": 5, "model": {"context_length": 40}}],
    )
    corpus = open_corpus(run, tmp_path / "manifest.bin")
    rows = [
        decode_row(row, 16 if step < 5 else 40)
        for step in range(1, 10)
        for row in corpus.read_shards(step, range(7))
    ]
    inputs = np.concatenate([row.ids[:-1] for row in rows])
    assert len(set(inputs)) == len(inputs) == 7 * (4 * 16 + 5 * 40)
    is_joined = [(np.diff(row.ids) != 1).any() for row in rows]
    assert not any(is_joined[:42]) and is_joined[-1]
    for row in rows:
        assert not row.loss_mask[1:][np.diff(row.ids) != 1].any()
        assert masks_documents or row.loss_mask[1:][np.diff(row.ids) == 1].all()
    for start in range(0, len(rows), 7):
        batch = rows[start : start + 7]
        weighted_count = sum(row.loss_weight * row.target_count for row in batch)
        assert weighted_count == pytest.approx(7 * batch[0].targets.size)


@pytest.mark.parametrize(
    ("family", "length", "expected_message"),
    [("gpt2", 32, "only in a rotary model"), ("llama", 5000, "evaluation.files hold no sequence")],
)
def test_impossible_length_is_refused(tmp_path, family, length, expected_message):
    amendments = [{"from_step": 2, "model": {"context_length": length}}]
    with pytest.raises(InputError, match=expected_message):
        run = create_run(tmp_path, model={"family": family}, evaluation={}, amendments=amendments)
        open_corpus(run, tmp_path / "manifest.bin").pin_amendments(run.amendments)


def test_paused_sources_and_skipped_batches_repeat_no_input(tmp_path):
    sources = [{"name": name, "files": f"{name}.npy", "weight": 1} for name in "ab"]
    for name, tokens in zip("ab", np.arange(4000, dtype=np.uint16).reshape(2, -1), strict=True):
        np.save(tmp_path / f"{name}.npy", tokens)
    amendments = [
        {"from_step": 3, "model": {"context_length": 32}, "data": {"sources": sources[:1]}},
        {"from_step": 5, "model": {"context_length": 16}, "data": {"sources": sources}},
        {"from_step": 7, "model": {"context_length": 25}, "skip_batches": 1},
        {"from_step": 9, "batch": {"sequences": 9}},
    ]
    model, data = {"family": "llama", "vocab_size": 4000}, {"files": None, "sources": sources}
    run = create_run(tmp_path, steps=12, model=model, data=data, amendments=amendments)
    corpus = open_corpus(run, tmp_path / "manifest.bin")
    batches = [corpus.read_shards(step, range(run.get_shard_count(step))) for step in range(1, 13)]
    inputs = np.concatenate([batch[:, :-1].ravel() for batch in batches])
    assert len(set(inputs)) == len(inputs) == count_tokens(run, 12)


def test_ramp_of_lengths_computes_each_rank_once(monkeypatch):
    """Each phase asks the earlier ones, which would repeat their work exponentially often."""
    calls, get_rank = [], length_changes.get_sequence_rank
    monkeypatch.setattr(
        length_changes, "get_sequence_rank", lambda *key: calls.append(key) or get_rank(*key)
    )
    phases = tuple(LengthPhase(128 * (index + 1), 8) for index in range(9))
    get_sequence_order.cache_clear()
    order = get_sequence_order(0, 10**7, phases, 1280)
    calls.clear()
    order.locate_draw(0)
    assert len(calls) == len(set(calls)) > len(phases)
