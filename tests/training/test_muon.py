"""Muon against `torch.optim.Muon`, and in a stored run."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
import torch
from ml_dtypes import bfloat16

from burstmesh import api
from burstmesh.config.fingerprint import get_config_fields
from burstmesh.config.loader import adopt_numerics_version, format_run_config, load_run_config
from burstmesh.config.run import Amendment, OptimizerChange
from burstmesh.data.corpus import open_corpus
from burstmesh.errors import InputError
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.mesh.replication.evaluation import Evaluator
from burstmesh.mesh.replication.verified_state import VerifiedState
from burstmesh.model import layout as layout_module
from burstmesh.model.engines import get_layout
from burstmesh.net.runtime import run_process
from burstmesh.reference import trainer
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import recompute_step, verify_directory
from burstmesh.storage.reader import StoredRun, create_initial_state, read_steps
from burstmesh.training import muon
from burstmesh.training.codec import pack
from burstmesh.training.orthogonalization import (
    has_paired_iterations,
    orthogonalize,
    orthogonalize_int8,
)
from burstmesh.training.record import hash_bytes
from burstmesh.training.transition import Transition
from tests.support.custom_models import write_custom_run
from tests.support.kernels import use_isa
from tests.support.oracle import compute_loss, load_pretrained
from tests.support.pinned_products import MUON_DIGEST, compute_muon_digest
from tests.support.runs import create_run, list_checksums, write_run

ODD_LLAMA = {"family": "llama", "width": 36, "kv_heads": 1, "ffn_width": 75, "attention_bias": True}


def create_matrix(shape, decay, seed=0):
    """Return a bf16 matrix whose singular value i is proportional to i^-`decay`."""
    left, _, right = np.linalg.svd(np.random.default_rng(seed).normal(size=shape), False)
    return (1e-3 * left * np.arange(1, min(shape) + 1) ** -float(decay) @ right).astype(bfloat16)


def create_torch_muon(parameters, **settings):
    return torch.optim.Muon(parameters, adjust_lr_fn="match_rms_adamw", **settings)


@pytest.mark.parametrize("shape", [(1, 1), (1, 40), (50, 50), (70, 53), (37, 601), (300, 130)])
@pytest.mark.parametrize("step_count", [1, 4, 5])
@pytest.mark.parametrize("numerics_version", [5, 6])
def test_direction_equals_that_of_pytorch(shape, step_count, numerics_version):
    matrix, parameter = create_matrix(shape, decay=0.7), torch.zeros(shape)
    parameter.grad = torch.from_numpy(matrix.astype(np.float32))
    create_torch_muon([parameter], lr=1, ns_steps=step_count).step()
    is_paired = has_paired_iterations(shape, numerics_version)
    orthogonalize(matrix.view(np.uint16), step_count, 0.2 * max(shape) ** 0.5, is_paired)
    assert np.linalg.norm(matrix + parameter.numpy()) < 0.04 * float(parameter.norm())


@pytest.mark.parametrize("step_count", [4, 5, 99])
@pytest.mark.parametrize("shape", [(2, 3), (8, 32), (8, 8), (96, 40)])
@pytest.mark.parametrize("numerics_version", [5, 6])
def test_singular_values_stay_bounded(shape, step_count, numerics_version):
    is_paired = has_paired_iterations(shape, numerics_version)
    for seed, decay in enumerate(np.linspace(0, 8, 40)):
        matrix = create_matrix(shape, decay, seed)
        orthogonalize(matrix.view(np.uint16), step_count, 1.0, is_paired)
        assert 0.6 < np.linalg.norm(matrix.astype(float), 2) < 1.3


def test_zero_momentum_has_no_direction():
    orthogonalize(matrix := np.zeros((5, 9), np.uint16), 5, 1.0)
    assert not matrix.any()


@pytest.mark.parametrize("isa", get_supported_isas())
def test_blocked_products_give_the_pinned_digest(isa):
    with use_isa(isa):
        assert compute_muon_digest() == MUON_DIGEST


def list_matrices(name, parameter):
    """Return the views of a Hugging Face tensor that Muon treats as matrices."""
    if parameter.ndim < 2 or not (".h." in name or ".layers." in name):
        return []
    return list(parameter.chunk(3, 1)) if "c_attn" in name else [parameter]


@pytest.mark.parametrize(
    ("shape", "settings"), [({"family": "gpt2"}, {}), (ODD_LLAMA, {"momentum": 0.8, "ns_steps": 3})]
)
@pytest.mark.parametrize(
    ("numerics_version", "clip_norm", "tolerance"),
    [(5, 100.0, 0.06), (5, 0.5, 0.2), (6, 100.0, 0.06), (6, 0.5, 0.06)],
)
def test_training_equals_that_of_pytorch(
    tmp_path, monkeypatch, shape, settings, numerics_version, clip_norm, tolerance
):
    """Version 5 estimates a clipped step's factor. test_muon_clipping.py checks that rule."""
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 1500)
    optimizer = {"name": "muon", "warmup_steps": 0, "schedule": "constant", "clip_norm": clip_norm}
    optimizer |= settings | {"learning_rate": 3e-3, "weight_decay": 1.0}
    options = {"model": shape, "optimizer": optimizer, "numerics_version": numerics_version}
    run = create_run(tmp_path, steps=6, precision="full", **options)
    for step in (0, 6):
        run_reference(run, tmp_path / "run", 1, step)
        api.export_model(tmp_path / "run", tmp_path / str(step))
    model, initial, final = (load_pretrained(tmp_path / step) for step in "006")
    matrices = [m for n, p in model.named_parameters() for m in list_matrices(n, p.detach())]
    groups = [
        {"params": [parameter], "weight_decay": float(parameter.ndim > 1)}
        for name, parameter in model.named_parameters()
        if not list_matrices(name, parameter)
    ]
    adamw = torch.optim.AdamW(groups, 3e-3, (0.9, 0.95))
    torch_muon = create_torch_muon(matrices, lr=3e-3, weight_decay=1.0, **settings)
    corpus = open_corpus(run, tmp_path / "manifest.bin")
    for record in read_steps(tmp_path / "run"):
        model.zero_grad()
        loss = compute_loss(model, corpus.read_shards(record.step, range(7))) / record.tokens
        assert record.loss == pytest.approx(loss.item(), abs=2e-3)
        loss.backward()
        assert 0.5 < torch.nn.utils.clip_grad_norm_(model.parameters(), clip_norm) < 100
        gradients = [m for n, p in model.named_parameters() for m in list_matrices(n, p.grad)]
        for matrix, gradient in zip(matrices, gradients, strict=True):
            matrix.grad = gradient
        adamw.step()
        torch_muon.step()
    for name, expected in model.state_dict().items():
        start, actual = initial.state_dict()[name], final.state_dict()[name]
        assert (actual - expected).norm() < tolerance * (expected - start).norm(), name


def count_orthogonalizations(monkeypatch):
    """Return a list that gains an item after each one."""
    calls = []

    def call_and_record(function, *arguments):
        calls.append(result := function(*arguments))
        return result

    for function in (orthogonalize, orthogonalize_int8):
        monkeypatch.setattr(muon, function.__name__, partial(call_and_record, function))
    return calls


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_threads_compute_each_direction_once_and_the_same_state(tmp_path, monkeypatch, precision):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    run = create_run(
        tmp_path, model=ODD_LLAMA, optimizer={"name": "muon", "muon_precision": precision}
    )
    layout, random = get_layout(run), np.random.default_rng(0)
    calls = count_orthogonalizations(monkeypatch)
    serial, replayed, previewed = (create_initial_state(run, layout) for _ in range(3))
    with ThreadPoolExecutor(5) as executor:
        for _ in range(4):
            gradient = [pack(random.integers(-99, 99, c.size)) for c in layout.gradient_chunks]
            Transition(serial, gradient).apply()
            transitions = Transition(replayed, gradient), Transition(previewed, gradient)
            list(executor.map(transitions[1].preview_chunk, layout.chunks))
            for transition in transitions:
                list(executor.map(transition.apply_chunk, layout.chunks[::-1]))
                transition.advance_step()
            for state in (serial, replayed, previewed):
                assert list(map(state.hash_chunk, layout.chunks)) == transitions[1].chunk_hashes
    assert len(calls) == 4 * 3 * 7 * run.model.layers


@pytest.mark.parametrize(
    ("change", "delay", "numerics_version", "precision", "repeated_count"),
    [
        (None, 0, 6, "bf16", 0),
        (None, 1, 6, "bf16", 0),
        (None, 0, 5, "bf16", 0),
        ("clipped", 0, 5, "bf16", 0),
        ("chunk", 0, 5, "bf16", 1),
        ("clipped", 1, 5, "bf16", 0),
        ("clipped", 1, 6, "bf16", 14),
        ("clipped", 0, 6, "bf16", 14),
        ("chunk", 0, 6, "bf16", 1),
        ("clipped", 1, 6, "int8", 0),
        ("chunk", 1, 6, "int8", 1),
        ("amended", 1, 6, "bf16", 14),
        ("amended", 1, 6, "int8", 14),
    ],
)
def test_peer_repeats_only_the_early_directions_whose_inputs_change(
    tmp_path, monkeypatch, change, delay, numerics_version, precision, repeated_count
):
    monkeypatch.setattr(layout_module, "CHUNK_SIZE", 500)
    optimizer = {"name": "muon", "gradient_delay": delay, "gradient_resolution": 16}
    optimizer["muon_precision"] = precision
    run = create_run(
        tmp_path, model=ODD_LLAMA, optimizer=optimizer, numerics_version=numerics_version
    )
    layout, random = get_layout(run), np.random.default_rng(0)
    early = [pack(random.integers(-99, 99, chunk.size)) for chunk in layout.gradient_chunks]
    state, expected, final = (
        create_initial_state(run, layout),
        create_initial_state(run, layout),
        early.copy(),
    )
    if change == "clipped":
        final[-1] = pack(np.full(layout.gradient_chunks[-1].size, 1 << 30))
    if change == "chunk":
        chunk = state.muon_matrices[0].pieces[0].chunk
        final[layout.get_gradient_index(1, chunk.index)] = b""
    other = OptimizerChange(muon_precision="bf16" if precision == "int8" else "int8")
    amendments = (Amendment(from_step=1, optimizer=other),) if change == "amended" else ()
    expected.set_amendments(amendments)
    Transition(expected, final).apply()
    calls = count_orthogonalizations(monkeypatch)

    async def evaluate_gradient(runtime):
        packed_chunks = {hash_bytes(packed): packed for packed in early + final}
        evaluator = Evaluator(VerifiedState(runtime, state, pytest.fail), packed_chunks)
        for chunk in layout.chunks[::-1]:
            uses = [early[index] for index in layout.chunk_gradient_indices[chunk.index]]
            evaluator.measure_chunk(chunk, tuple(map(hash_bytes, uses)))
        async with asyncio.timeout(60):
            while len(calls) < 14:
                await asyncio.sleep(0.01)
        state.set_amendments(amendments)
        result = asyncio.get_running_loop().create_future()
        evaluator.evaluate_gradient(
            tuple(map(hash_bytes, final)), lambda *_: None, result.set_result
        )
        (await result).apply()

    run_process(evaluate_gradient)
    assert len(calls) == 14 + repeated_count
    assert all(state.hash_chunk(chunk) == expected.hash_chunk(chunk) for chunk in layout.chunks)


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_every_snapshot_resumes_forks_and_recomputes(tmp_path, monkeypatch, precision):
    changes = {"gradient_resolution": 4, "clip_norm": 9.0, "muon_precision": precision}
    amendments = [
        {"from_step": 2, "optimizer": {"gradient_delay": 1}, "batch": {"sequences": 29}},
        {"from_step": 3, "optimizer": changes},
    ]
    settings = {"model": ODD_LLAMA, "optimizer": {"name": "muon"}, "amendments": amendments}
    run = create_run(tmp_path, **settings)
    run_reference(run, tmp_path / "expected", 2)
    monkeypatch.setattr(trainer, "DEFAULT_SNAPSHOT_INTERVAL_STEPS", 2)
    for step in range(1, 5):
        run_reference(run, tmp_path / "resumed", 1, step)
        stored, restored_step, defects = verify_directory(tmp_path / "resumed")
        assert (restored_step, defects, recompute_step([stored], step)) == (step, [], [])
        api.fork_directory(tmp_path / "resumed", tmp_path / f"fork-{step}", step=step)
        run_reference(run, tmp_path / f"fork-{step}", 1)
        assert list_checksums(tmp_path / f"fork-{step}") == list_checksums(tmp_path / "expected")


@pytest.mark.parametrize(("clip_norm", "gradient_ratio"), [(100.0, 0.97), (1.0, 0.91)])
def test_gradient_has_the_bits_of_adamw_and_the_state_is_smaller(
    tmp_path, clip_norm, gradient_ratio
):
    """Only Muon's quantum follows the clipping factor, so its clipped gradients are smaller."""
    sizes = []
    for name in ("adamw", "muon"):
        optimizer = {"name": name, "learning_rate": 1e-6, "clip_norm": clip_norm}
        optimizer["gradient_resolution"] = 16
        run = create_run(tmp_path, steps=16, optimizer=optimizer)
        run_reference(run, tmp_path / name, 1)
        paths = (tmp_path / name / "data" / f"{prefix}-16" for prefix in ("gradient", "snapshot"))
        sizes.append([path.stat().st_size for path in paths])
    assert np.divide(sizes[1], sizes[0]) == pytest.approx([gradient_ratio, 0.72], abs=0.04)


_CUSTOM_SOURCE = """
activate = lambda x: x.tanh()

def create_inner_stages(model):
    embedding, block, head = create_stages(model)
    return [embedding, nn.Linear(8, 8), block, head]
"""


def test_custom_model_needs_and_orthogonalizes_inner_matrices(tmp_path, monkeypatch):
    optimizer = {"name": "muon", "warmup_steps": 0, "weight_decay": 0.0}
    path = write_custom_run(tmp_path, monkeypatch, _CUSTOM_SOURCE, optimizer=optimizer)
    with pytest.raises(InputError, match="return each block as its own stage"):
        run_reference(api.load_config(path), tmp_path / "refused", 1)
    path.write_text(path.read_text().replace("create_stages", "create_inner_stages"))
    run_reference(api.load_config(path), tmp_path / "run", 1, 1)
    stored = StoredRun(tmp_path / "run")
    initial, final = (stored.restore_state(step).state for step in (0, 1))
    chunk = stored.layout.chunks[1]
    direction = (initial.get_arrays(chunk)[0] - final.get_arrays(chunk)[0]) / 1e-2
    singular_values = np.linalg.svd(direction[:64].reshape(8, 8))[1] / (0.2 * 8**0.5)
    assert singular_values == pytest.approx([0.95] * 8, abs=0.3)
    assert np.abs(direction[64:72]) == pytest.approx([1] * 8, abs=1e-3)


@pytest.mark.parametrize(
    "optimizer",
    [
        {"name": "sgd"},
        {"momentum": 0.9},
        {"ns_steps": 3},
        {"muon_precision": "int8"},
        {"muon_precision": "mixed", "name": "muon"},
        {"momentum": 1.0, "name": "muon"},
        {"ns_steps": 0, "name": "muon"},
        {"ns_steps": 100, "name": "muon"},
    ],
)
def test_invalid_values_are_refused(tmp_path, optimizer):
    with pytest.raises(InputError, match=f"optimizer.{next(iter(optimizer))}"):
        create_run(tmp_path, optimizer=optimizer)


@pytest.mark.parametrize(
    ("settings", "optimizer", "expected_resolution"),
    [
        ({}, {"name": "muon"}, 1024),
        ({"precision": "int8"}, {"name": "muon"}, 1024),
        ({"precision": "full"}, {"name": "muon"}, 16),
        ({"numerics_version": 5}, {"name": "muon"}, 16),
        ({}, {"name": "muon", "gradient_resolution": 16}, 16),
        ({}, {}, 16),
    ],
)
def test_default_resolution(tmp_path, settings, optimizer, expected_resolution):
    run = create_run(tmp_path, optimizer=optimizer, **settings)
    assert run.optimizer.gradient_resolution == expected_resolution
    (tmp_path / "formatted.toml").write_text(format_run_config(run))
    assert load_run_config(tmp_path / "formatted.toml") == run


@pytest.mark.parametrize("stated", [{}, {"gradient_resolution": 1024}])
def test_stored_run_keeps_the_default_resolution_of_its_version(tmp_path, stated):
    stored_run = create_run(tmp_path, numerics_version=5, optimizer={"name": "muon"} | stated)
    path = write_run(tmp_path, optimizer={"name": "muon"} | stated)
    assert load_run_config(path, stored_run) == stored_run
    assert adopt_numerics_version(load_run_config(path), stored_run) == stored_run


def test_optimizer_is_fingerprinted_and_cannot_be_amended(tmp_path):
    assert "optimizer.name" not in get_config_fields(create_run(tmp_path))
    assert "optimizer.name" in get_config_fields(create_run(tmp_path, optimizer={"name": "muon"}))
    with pytest.raises(InputError, match="name"):
        create_run(tmp_path, amendments=[{"from_step": 2, "optimizer": {"name": "muon"}}])
