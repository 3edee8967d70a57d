"""Each token of these corpora is its own index, so a row names its source and its sequence."""

from collections import Counter
from fractions import Fraction

import numpy as np
import pytest

from burstmesh.config.run import DataSource
from burstmesh.data.corpus import open_corpus
from burstmesh.data.mixture import Mixture, get_data_position
from burstmesh.data.sampler import derive_source_seed, get_sequence_index
from burstmesh.errors import InputError, UnavailableError
from tests.support.runs import create_run, run_cli, write_run
from tests.support.sources import SEQUENCE_COUNT, identify_rows, write_sources

MODEL = {"vocab_size": 20_000}


def create_mixture(*weights, numerics_version=3):
    sources = [DataSource(name=str(index), weight=w) for index, w in enumerate(weights)]
    return Mixture.from_sources(sources, numerics_version)


def open_sources(tmp_path, weights, **overrides):
    sources = write_sources(tmp_path)
    data = {
        "files": None,
        "sources": [sources[name] | {"weight": w} for name, w in weights.items()],
    }
    run = create_run(tmp_path, model=MODEL, data=data, **{"steps": 40} | overrides)
    return run, open_corpus(run, tmp_path / "manifest.bin", is_new_run=True)


def read_step(run, corpus, step):
    return identify_rows(corpus.read_shards(step, range(run.get_settings(step).batch.sequences)))


@pytest.mark.parametrize("weights", [(0.7, 0.3), (5.0, 1.0, 1e-3), (0.4, 0.25, 0.2, 0.1, 0.05)])
def test_draws_of_numerics_version_2_equal_a_sorted_list_of_due_times(weights):
    due_times = sorted(
        ((count + Fraction(1, 2)) / Fraction(str(weight)), str(index), count)
        for index, weight in enumerate(weights)
        for count in range(600)
    )
    mixture = create_mixture(*weights, numerics_version=2)
    assert list(map(mixture.locate_draw, range(600))) == [draw[1:] for draw in due_times[:600]]


@pytest.mark.parametrize("seed", range(5))
def test_draws_are_consecutive_and_within_2_of_each_share(seed):
    weights = np.random.default_rng(seed).lognormal(0, seed, 30).tolist()
    mixture, counts = create_mixture(*weights), np.zeros(30, int)
    for draw_index in range(2000):
        assert mixture.count_draws(draw_index) == counts.tolist()
        assert np.abs(counts - np.divide(weights, sum(weights)) * draw_index).max() < 2
        name, count = mixture.locate_draw(draw_index)
        assert count == counts[int(name)]
        counts[int(name)] += 1


@pytest.mark.parametrize("weight_increment", [0, 1e-6])
def test_small_sources_are_spread_over_the_batches(tmp_path, weight_increment):
    weights = [0.9] + [0.0025 + index * weight_increment for index in range(40)]
    sources = []
    for index, weight in enumerate(weights):
        np.save(tmp_path / f"{index}.npy", np.full(100, index, np.uint16))
        sources.append({"name": str(index), "files": [f"{index}.npy"], "weight": weight})
    data = {"files": None, "sources": sources}
    run = create_run(tmp_path, steps=20, data=data, batch={"sequences": 20})
    corpus = open_corpus(run, tmp_path / "manifest.bin")
    source_indices = np.array([corpus.read_shards(s, range(20))[:, 0] for s in range(1, 21)])
    assert np.abs((source_indices == 0).sum(1) - 18).max() <= 1
    assert np.unique(source_indices).size == 41


def test_sources_of_equal_length_have_independent_orders(tmp_path):
    run, corpus = open_sources(tmp_path, dict.fromkeys("abc", 1), batch={"sequences": 90})
    rows = read_step(run, corpus, 1)
    a, b, c = ({index for source, index in rows if source == name} for name in "abc")
    assert max(len(a & b), len(a & c), len(b & c)) < 12  # 30 of 300 each: 3 are expected.


def test_renamed_source_keeps_its_order(tmp_path):
    sources = [{"name": "a", "weight": 1}, {"name": "new", "continues": "b", "weight": 1}]
    amendments = [{"from_step": 2, "data": {"sources": sources}}]
    renaming = open_sources(tmp_path, {"a": 1, "b": 1}, amendments=amendments)
    assert read_step(*renaming, 3) == read_step(*open_sources(tmp_path, {"a": 1, "b": 1}), 3)


@pytest.mark.parametrize("numerics_version", [2, 3])
def test_proportions_are_exact_at_any_position(numerics_version):
    mixture = create_mixture(0.7, 0.2, 0.1, 0.0, numerics_version=numerics_version)
    assert mixture.count_draws(10**15) == [7 * 10**14, 2 * 10**14, 10**14]
    for draw_count in range(10**12, 10**12 + 30):
        for count, weight in zip(mixture.count_draws(draw_count), (7, 2, 1), strict=True):
            assert abs(10 * count - weight * draw_count) < 10


def test_one_source_has_the_order_of_data_files(tmp_path):
    run, corpus = open_sources(tmp_path, {"a": 3})
    plain_run = create_run(tmp_path, model=MODEL, data={"files": ["a.npy"], "dtype": None})
    plain_corpus = open_corpus(plain_run, tmp_path / "plain.bin")
    assert read_step(run, corpus, 4) == read_step(plain_run, plain_corpus, 4)


def test_no_sequence_is_repeated_or_skipped_across_amendments(tmp_path):
    new_source = write_sources(tmp_path)["c"]
    mixtures = [
        [{"name": "b", "weight": 1}, new_source | {"weight": 2}],
        [{"name": name, "weight": 1} for name in "abc"],
    ]
    amendments = [
        {"from_step": 4, "batch": {"sequences": 3}},
        {"from_step": 9, "data": {"sources": mixtures[0]}},
        {"from_step": 10, "batch": {"sequences": 11}},
        {"from_step": 20, "data": {"sources": mixtures[1]}, "batch": {"sequences": 6}},
    ]
    run, corpus = open_sources(tmp_path, {"a": 0.7, "b": 0.3}, amendments=amendments)
    steps = {step: read_step(run, corpus, step) for step in range(1, 41)}
    for name in "abc":
        indices = [index for rows in steps.values() for source, index in rows if source == name]
        assert len(indices) > 40
        seed = derive_source_seed(run, name)
        assert indices == [get_sequence_index(seed, i, SEQUENCE_COUNT) for i in range(len(indices))]
    assert Counter(name for step in range(1, 7) for name, _ in steps[step]) == {"a": 21, "b": 9}
    assert Counter(name for name, _ in steps[25]) == {"a": 2, "b": 2, "c": 2}


def create_amended_run(tmp_path, weights, batch_size, **overrides):
    """Row i of `weights` is the mixture of step i + 1."""
    mixtures = [[{"name": str(i), "weight": w} for i, w in enumerate(row)] for row in weights]
    data = {"files": None, "sources": [s | {"files": [f"{s['name']}.npy"]} for s in mixtures[0]]}
    amendments = [
        {"from_step": step, "data": {"sources": sources}}
        for step, sources in enumerate(mixtures[1:], 2)
    ]
    settings = {"steps": len(weights), "batch": {"sequences": batch_size}} | overrides
    return create_run(tmp_path, data=data, amendments=amendments, **settings)


RAMP = [[900 - 10 * step, 97 + 10 * step, 3] for step in range(20)]


@pytest.mark.parametrize(
    ("weights", "batch_size"),
    [
        (RAMP, 128),
        (RAMP, 180),
        ([[100, step % 2] for step in range(60)], 40),
        (np.random.default_rng(0).lognormal(0, 2, (40, 12)).tolist(), 7),
        ([[9966] + [33 * (index == step) for index in range(12)] for step in range(12)], 1024),
    ],
    ids=["share below a half", "share above a half", "pauses", "random", "replacements"],
)
def test_sources_keep_their_shares_across_amendments(tmp_path, weights, batch_size):
    run, counts = create_amended_run(tmp_path, weights, batch_size), np.zeros(len(weights[0]), int)
    shares = np.cumsum(weights / np.sum(weights, 1, keepdims=True) * batch_size, 0)
    for step, share in enumerate(shares, 1):
        for name, index in map(get_data_position(run, step).locate_shard, range(batch_size)):
            assert index == counts[int(name)] and weights[step - 1][int(name)]
            counts[int(name)] += 1
        assert np.abs(counts - share).max() < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no order of draws keeps the limit")
def test_source_keeps_its_share_if_each_drawn_source_is_paused(tmp_path):
    weights = [[1] * 12]
    while sum(weights[-1]) > 1:
        position = get_data_position(create_amended_run(tmp_path, weights, 1), len(weights))
        drawn_index = int(position.locate_shard(0)[0])
        weights.append(
            [weight * (index != drawn_index) for index, weight in enumerate(weights[-1])]
        )
    assert sum(1 / sum(row) for row in weights[:-1]) < 2  # The last source has had no draw.


def test_numerics_version_5_discards_the_remainders_at_an_amendment(tmp_path):
    run = create_amended_run(tmp_path, RAMP, 128, numerics_version=5)
    assert get_data_position(run, 21).count_sequences()["2"] == 0


def test_skipped_batches_advance_the_position(tmp_path):
    plain = open_sources(tmp_path, {"a": 2, "b": 1})
    amendments = [{"from_step": 5, "skip_batches": 3}]
    skipping = open_sources(tmp_path, {"a": 2, "b": 1}, amendments=amendments)
    expected = [read_step(*plain, step) for step in (4, 8, 9)]
    assert [read_step(*skipping, step) for step in (4, 5, 6)] == expected


def test_added_files_are_identified_by_their_tokens(tmp_path):
    source = write_sources(tmp_path)["c"] | {"weight": 1}
    amendments = [{"from_step": 2, "data": {"sources": [source]}}]
    run, corpus = open_sources(tmp_path, {"a": 1}, amendments=amendments)
    pinned = corpus.pin_amendments(run.amendments)
    expected = corpus.read_shards(2, [0], pinned)

    other_lab = open_corpus(run, tmp_path / "other/manifest.bin")
    np.save(tmp_path / "copy.npy", np.load(tmp_path / "c.npy"))
    np.save(tmp_path / "c.npy", np.load(tmp_path / "c.npy")[::-1])
    with pytest.raises(UnavailableError, match=r"other tokens .* set data\.sources\.c in peer"):
        other_lab.read_shards(2, [0], pinned)
    other_lab.added_streams.get_locations = lambda: {"c": (str(tmp_path / "copy.npy"),)}
    np.testing.assert_array_equal(other_lab.read_shards(2, [0], pinned), expected)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"data": {"sources": [{"name": "x", "files": "copy.npy", "weight": 1}]}}, "file once"),
        ({"evaluation": {"files": "copy.npy"}}, "must not be trained on"),
    ],
)
def test_added_copy_of_a_training_file_is_refused(tmp_path, change, expected_message):
    run, corpus = open_sources(tmp_path, {"a": 1}, amendments=[{"from_step": 2} | change])
    np.save(tmp_path / "copy.npy", np.load(tmp_path / "a.npy"))
    with pytest.raises(InputError, match=expected_message):
        corpus.pin_amendments(run.amendments)


def test_added_source_may_not_have_the_name_of_held_out_files(tmp_path):
    write_sources(tmp_path)
    path = write_run(tmp_path, model=MODEL, data={"files": ["a.npy"], "dtype": None})
    amendment = (
        '\n[[amendments]]\nfrom_step = 2\nevaluation.files = ["c.npy"]\n'
        'data.sources = [{name = "evaluation-2", files = ["b.npy"], weight = 1}]\n'
    )
    path.write_text(path.read_text() + amendment)
    options = ("--dir", tmp_path / "run", "--processes", 1, "--until-step", 2)
    result = run_cli("reference", path, *options, expected_status=2)
    assert "'evaluation-2' is also the name of an amendment's held-out files" in result.stderr
