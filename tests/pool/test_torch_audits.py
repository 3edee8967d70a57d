"""Audits of the torch engine, whose bits differ among CPU types, compare signed projections."""

import dataclasses
import itertools
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.terms import Term, TermTable
from burstmesh.pool.sources import Assignment
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.training.codec import pack
from burstmesh.training.projections import project_packed
from burstmesh.transfer.messages import CpuSet
from burstmesh.transfer.sums import decode_terms, encode_term
from burstmesh.worker.cpu_type import compute_cpu_type
from tests.simulator.test_planted_bugs import wrap_method
from tests.support import pool_simulation
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values

CHUNKS = np.random.default_rng(0).normal(0, 2.0**30, (3, 1024)) * [[1], [1], [2.0**-8]]


def create_term(values):
    packed = pack(values.astype(np.int64))
    return Term(
        abs(hash(bytes(packed))), np.linalg.norm(values), project_packed(packed, values.size)
    )


def create_audit(original, repetition, cpu_types=("", "")):
    assignment = Assignment(1, range(1), None, (1 << len(original)) - 1, 1)
    audit = Audit(assignment, range(1), None, 1, None, is_exact=False)
    attempt = Mock(lineage=[Mock(cpu_type=cpu_type) for cpu_type in cpu_types[:-1]])
    audit.terms.columns[table := TermTable([attempt])] = 0
    for gradient_index, (first, second) in enumerate(zip(original, repetition, strict=True)):
        table.add_row(gradient_index, decode_terms(encode_term(0, *create_term(first))))
        audit.add_repeated_term(1, None, gradient_index, create_term(second), cpu_types[-1])
    audit.original.is_complete = True
    return audit


def do_results_agree(original, repetition, **options):
    return create_audit(original, repetition, **options).find_verdict() is not None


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
    assert do_results_agree(original, original * (1 + noise), cpu_types=("a", "b"))


@pytest.mark.parametrize(
    "factors", [(2, 1, 1), (1, 0.5, 1), (1, -1, 1), (1, 1, 64), (1, 1, -1), (1, 1, 0), (1, 1, 2)]
)
def test_a_large_error_is_a_mismatch_between_cpu_types(factors):
    wrong = CHUNKS * np.reshape(factors, (3, 1))
    assert not do_results_agree(CHUNKS, wrong, cpu_types=("a", "b"))


def test_torch_gradient_that_is_a_tenth_too_large_is_a_mismatch():
    assert not do_results_agree(CHUNKS, 1.1 * CHUNKS, cpu_types=("a", "a"))


@pytest.mark.parametrize("cpu_types", [("a", "b"), ("", ""), ("a", ""), ("a", "b", "a")], ids=str)
def test_bits_may_differ_unless_the_whole_lineage_has_the_known_type_of_the_repetition(cpu_types):
    assert do_results_agree(CHUNKS, 1.01 * CHUNKS, cpu_types=cpu_types)


@pytest.fixture
def create_torch_pool(monkeypatch):
    """Machine i has `cpu_types[i]` and one worker."""

    def create_run(original, *arguments):
        run = original(*arguments)
        return replace(run, model=replace(run.model, engine="torch"))

    def load_engine(original, worker, setup):
        cpu_type = machine_types[worker.machine]
        return dataclasses.replace(original(worker, setup), cpu_type=cpu_type)

    def create_pool(peer_type, cpu_types, audit_fraction=1):
        simulated = PilotPool(len(cpu_types), [], audit_fraction=audit_fraction)
        machine_types[simulated.add_local_workers(0)] = peer_type
        for cpu_type in cpu_types:
            machine_types[machine := simulated.add_machine(0)] = cpu_type
            machine.cpu_set, machine.core_count = CpuSet(machine.name, 1), 1
            simulated.start_worker(machine)
        return simulated

    machine_types = {}
    wrap_method(monkeypatch, pool_simulation, "create_target_run", create_run)
    wrap_method(monkeypatch, SimulatedWorker, "_load_engine", load_engine)
    return create_pool


@pytest.mark.parametrize(
    ("peer_type", "cpu_types"), [("a", "a"), ("a", "aa"), ("b", "aaa"), ("a", "abba")]
)
def test_one_wrong_bit_convicts_a_host_if_two_others_have_its_cpu_type(
    create_torch_pool, peer_type, cpu_types
):
    simulated = create_torch_pool(peer_type, cpu_types)
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["faulty_worker"])
    assert simulated.counters["faulty_worker"] and not simulated.sums
    assert set(simulated.get_excluded_hosts()) <= {simulated.machines[0].name}


@pytest.mark.parametrize("faulty_index", [0, 1])
def test_a_verifier_of_another_cpu_type_confirms_neither_of_two_differing_hosts(
    create_torch_pool, faulty_index
):
    simulated = create_torch_pool("b", "aa")
    simulated.run_step()
    faulty = simulated.machines[faulty_index]
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["assignment_restart"])
    assert not simulated.sums and len(simulated.pool.get_status().suspect_hosts) == 2
    simulated.corruptions[faulty] = simulated.list_workers(faulty)[0].compute.corrupt_values = None
    simulated.finish_step()
    assert not simulated.get_excluded_hosts()


@pytest.mark.parametrize(("peer_type", "cpu_types"), [("a", "a"), ("a", "aaa"), ("b", "aa")])
def test_a_model_whose_low_bits_are_random_is_compared_with_the_tolerance(
    create_torch_pool, peer_type, cpu_types
):
    simulated, generator = create_torch_pool(peer_type, cpu_types), np.random.default_rng(0)
    context = simulated.pool.context
    context.model = replace(context.model, family="custom")
    context.run = replace(context.run, model=context.model)

    def add_noise(values):
        values[0] += generator.integers(7)

    machines = [*simulated.machines, simulated.add_local_workers(0)]
    simulated.corruptions |= dict.fromkeys(machines, add_noise)
    simulated.allows_wrong_sum = lambda _: True
    for _ in range(2):
        simulated.run_step()
    assert simulated.counters["audit_mismatch"] and not simulated.counters["faulty_worker"]
    assert not (simulated.failures or simulated.pool.get_status().suspect_hosts)


@pytest.mark.parametrize("cpu_types", ["a", "aa"])
def test_three_differing_results_of_a_built_in_model_confirm_no_wrong_sum(
    create_torch_pool, cpu_types
):
    simulated, offsets = create_torch_pool("a", cpu_types), itertools.count(1)

    def add_offset(values):
        values[0] += next(offsets)

    simulated.corruptions |= dict.fromkeys(
        [simulated.machines[0], simulated.add_local_workers(0)], add_offset
    )
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["verification"] > 3)
    assert not simulated.sums


@pytest.mark.parametrize("cpu_types", ["aaa", "abb"])
def test_a_verifier_of_another_cpu_type_finds_a_doubled_small_chunk(create_torch_pool, cpu_types):
    simulated = create_torch_pool("b", cpu_types, audit_fraction=0.2)
    model, suspect = simulated.scaled_model, simulated.machines[0]
    compute_sum, small_chunk = model.compute_sum, simulated.pool.context.chunks[5]
    model.compute_sum = lambda run, step, chunk, *arguments: (
        compute_sum(run, step, chunk, *arguments) * (1 if chunk.index == small_chunk.index else 256)
    )
    simulated.run_step()
    simulated.corruptions[suspect] = lambda values: (values % 256).any() and scale_values(2)(values)
    simulated.allows_wrong_sum = lambda _: True
    for _ in range(12):
        simulated.run_step()
    assert simulated.counters["verification"]
    assert simulated.get_excluded_hosts() == [suspect.name]


def write_processor(directory, models, cache_sizes):
    (directory / "proc").mkdir(parents=True)
    text = "".join(f"model name\t: {name}\ncpu MHz\t: {i}\n\n" for i, name in enumerate(models))
    (directory / "proc/cpuinfo").write_text(text)
    for index, size in enumerate(cache_sizes):
        (path := directory / f"sys/devices/system/cpu/cpu{index}/cache/index2").mkdir(parents=True)
        (path / "size").write_text(size)
    return directory


def test_a_cpu_type_covers_the_processor_the_kernel_variables_and_the_libraries(
    tmp_path, monkeypatch
):
    root = write_processor(tmp_path / "first", "aa", "11")
    cpu_types = [compute_cpu_type(root)]
    monkeypatch.setenv("MKL_NUM_THREADS", "3")
    monkeypatch.setenv("TORCH_HOME", "other")
    assert cpu_types[0] == compute_cpu_type(write_processor(tmp_path / "larger", "aaa", "111"))
    cpu_types.append(compute_cpu_type(write_processor(tmp_path / "model", "bb", "11")))
    cpu_types.append(compute_cpu_type(write_processor(tmp_path / "cache", "aa", "22")))
    monkeypatch.setenv("ATEN_CPU_CAPABILITY", "other")
    cpu_types.append(compute_cpu_type(root))
    monkeypatch.setattr(np, "__version__", "other")
    cpu_types.append(compute_cpu_type(root))
    assert all(cpu_types) and len(set(cpu_types)) == 5


@pytest.mark.parametrize(("models", "cache_sizes"), [("ab", "11"), ("aa", "12"), ("", "")])
def test_unequal_or_unknown_cores_have_no_cpu_type(tmp_path, models, cache_sizes):
    assert not compute_cpu_type(write_processor(tmp_path, models, cache_sizes))
