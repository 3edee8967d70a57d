"""A model whose logits depend on earlier calls is refused, however small or rare the effect is."""

import random

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.pytorch import custom_history
from burstmesh.model.pytorch.custom_check import _create_tokens
from tests.model.test_custom_stages import CONTEXT_LENGTH, VOCAB_SIZE, WIDTH, Function
from tests.support.tasks import create_run

SEPARATOR_ID = CONTEXT_LENGTH - 1
"""The last id of the first sequence of consecutive ones."""


def count_documents(ids):
    is_end = (ids == SEPARATOR_ID).long()
    return (is_end.cumsum(1) - is_end)[..., None]


def count_call(state, hidden):
    state["count"] = state.get("count", 0) + 1
    return hidden * (1 + state["count"] * 1e-6)


def add_rare_private_noise(state, hidden):
    generator = state.setdefault("generator", torch.Generator().manual_seed(1))
    return hidden * (1 + 1e-6 * (torch.rand([], generator=generator) < 0.05))


def scale_gradient(hidden, factor):
    (hidden := hidden.clone()).register_hook(lambda gradient: gradient * factor)
    return hidden


def write_mask_data(state, ids):
    state.setdefault("mask", count_documents(ids)).data.copy_(count_documents(ids))


CASES = {
    "backward_mask": (
        lambda s, ids: s.update(mask=count_documents(ids)),
        lambda s, h: scale_gradient(h, 1 + s["mask"]),
    ),
    "backward_noise": (None, lambda _, h: scale_gradient(h, 1 + 1e-6 * torch.rand_like(h))),
    "data_mask": (write_mask_data, lambda s, h: h + s["mask"]),
    "mask": (lambda s, ids: s.update(mask=count_documents(ids)), lambda s, h: h + s["mask"]),
    "ids": (lambda s, ids: s.update(ids=ids), lambda s, h: h + count_documents(s["ids"])),
    "mask_in_place": (
        lambda s, ids: s.setdefault("mask", count_documents(ids)).copy_(count_documents(ids)),
        lambda s, h: h + s["mask"],
    ),
    "optional_mask": (
        lambda s, ids: s.update(mask=count_documents(ids) if SEPARATOR_ID in ids else 0),
        lambda s, h: h + s["mask"],
    ),
    "list_mask": (
        lambda s, ids: s.update(mask=count_documents(ids).tolist()),
        lambda s, h: h + torch.tensor(s["mask"]),
    ),
    "jitter": (None, lambda _, h: h * torch.empty_like(h).uniform_(1 - 1e-6, 1 + 1e-6)),
    "rare_noise": (None, lambda _, h: h * (1 + 1e-6 * (random.random() < 0.05))),
    "rare_private_noise": (None, add_rare_private_noise),
    "counter": (None, count_call),
    "late_counter": (None, lambda s, h: (count_call(s, h), h * (1 + (s["count"] > 1000)))[1]),
    "plain": (None, lambda _, h: h),
    "unused_draw": (None, lambda _, h: h if torch.rand([]) < 1 else 0 * h),
    "unused_counter": (None, lambda s, h: (count_call(s, h), h)[1]),
    "unused_ids": (lambda s, ids: s.update(ids=ids), lambda _, h: h),
    "constant_mask": (
        lambda s, ids: s.update(mask=torch.ones_like(ids)[..., None]),
        lambda s, h: h + s["mask"],
    ),
}


def build_factory(store_state, use_state):
    def create_stages(_):
        def embed_ids(stage, ids):
            if store_state:
                store_state(state, ids)
            return stage.embedding(ids)

        state = {}
        first_stage = Function(embed_ids, embedding=nn.Embedding(VOCAB_SIZE, WIDTH))
        second_stage = Function(lambda _, hidden: use_state(state, hidden))
        return [first_stage, second_stage, nn.Linear(WIDTH, VOCAB_SIZE)]

    return create_stages


FACTORIES = type("Factories", (), {name: build_factory(*case) for name, case in CASES.items()})


def check_model(name, precision="full", numerics_version=None):
    run = create_run(precision, family="custom", factory=f"{__name__}:FACTORIES.{name}")
    run = replace(run, numerics_version=numerics_version or run.numerics_version)
    assert all(SEPARATOR_ID not in _create_tokens(run, seed) for seed in (0, 1))
    create_initial_weights(run, get_layout(run))


def expect_acceptance(name, reason):
    mark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)
    return pytest.param(name, marks=mark)


LIST_MASK = expect_acceptance("list_mask", "the stage keeps no tensor")
DATA_MASK = expect_acceptance("data_mask", "the write changes no version counter")
LATE_COUNTER = expect_acceptance("late_counter", "the check makes too few calls")
PRIVATE_NOISE = expect_acceptance("rare_private_noise", "only global generators cause more passes")


@pytest.mark.parametrize(
    "name", ["mask", "ids", "mask_in_place", "optional_mask", "backward_mask", LIST_MASK, DATA_MASK]
)
def test_bypass_that_only_one_token_shows_is_refused(name):
    with pytest.raises(InputError, match="a later stage reads a tensor that stage 0 keeps"):
        check_model(name)


@pytest.mark.parametrize(
    "name", ["jitter", "rare_noise", "counter", "backward_noise", LATE_COUNTER, PRIVATE_NOISE]
)
def test_noise_or_a_counter_within_the_tolerances_is_refused(name):
    with pytest.raises(InputError, match="two passes of one sequence give different logits"):
        check_model(name)


def test_rare_private_noise_changes_some_of_the_first_64_passes():
    state = {}
    assert len({add_rare_private_noise(state, torch.ones(())).item() for _ in range(64)}) == 2


@pytest.mark.parametrize("precision", ["full", "mixed"])
@pytest.mark.parametrize("name", ["unused_draw", "unused_counter", "unused_ids", "constant_mask"])
def test_state_without_an_effect_is_accepted(name, precision):
    check_model(name, precision)


@pytest.mark.parametrize(("name", "expected_count"), [("plain", 4), ("constant_mask", 5)])
def test_later_stages_do_not_run_for_the_whole_vocabulary(monkeypatch, name, expected_count):
    hash_results, calls = custom_history._hash_results, []
    monkeypatch.setattr(
        custom_history, "_hash_results", lambda *a: calls.append(None) or hash_results(*a)
    )
    check_model(name)
    assert len(calls) == expected_count


@pytest.mark.parametrize("keeps_ids", [False, True])
@pytest.mark.parametrize(
    "separator_id", [1, 29_990, expect_acceptance(15_000, "the scan ends before that id")]
)
def test_expensive_scan_covers_only_the_lowest_and_highest_ids(
    monkeypatch, separator_id, keeps_ids
):
    vocab_size, state, calls = 30_000, {}, []

    def embed_ids(stage, ids):
        calls.append(None)
        if len(calls) > 200:
            raise SystemExit("the scan of 2,500 sequences has no limit")
        state["ids"] = ids if keeps_ids else ids == separator_id
        return stage.layers(ids)

    def apply_mask(_, hidden):
        return hidden + (state["ids"] == separator_id if keeps_ids else state["ids"])[..., None]

    hidden_layers = [] if keeps_ids else [nn.Linear(WIDTH, 1024), nn.Linear(1024, WIDTH)]
    layers = nn.Sequential(nn.Embedding(vocab_size, WIDTH), *hidden_layers)
    modules = nn.Sequential(
        Function(embed_ids, layers=layers), Function(apply_mask), nn.Linear(WIDTH, 4)
    )
    run = create_run("full", family="custom", factory="unused:unused", vocab_size=vocab_size)
    monkeypatch.setattr(custom_history, "_MIN_SCAN_PRODUCT_COUNT", 0)
    if not custom_history.find_history_problem(run, modules, torch.full((1, CONTEXT_LENGTH), 500)):
        pytest.fail("the bypass is accepted")


def test_run_of_an_earlier_release_only_warns(caplog):
    check_model("mask", numerics_version=5)
    assert "stage 0 keeps" in caplog.text
