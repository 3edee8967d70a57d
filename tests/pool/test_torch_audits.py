"""Audits of the torch engine, whose bits differ among CPU types."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.worker.cpu_type import compute_cpu_type
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def create_torch_pool(monkeypatch, cpu_types, family="gpt2", audit_fraction=1):
    """Machine i has one worker, whose type is `cpu_types[i]`."""
    remaining_types = list(cpu_types)

    def load_engine(original, worker, setup):
        return dataclasses.replace(original(worker, setup), cpu_type=remaining_types.pop(0))

    wrap_method(monkeypatch, SimulatedWorker, "_load_engine", load_engine)
    simulated = PilotPool(len(cpu_types), [], audit_fraction=audit_fraction)
    context = simulated.pool.context
    context.model = replace(context.model, engine="torch", family=family)
    context.run = replace(context.run, model=context.model)
    for _ in cpu_types:
        simulated.add_machine(1)
    return simulated


@pytest.mark.parametrize("cpu_types", ["aab", "abab", "abc"])
def test_hosts_of_different_cpu_types_are_never_compared(monkeypatch, cpu_types):
    simulated = create_torch_pool(monkeypatch, cpu_types)
    for machine, cpu_type in zip(simulated.machines, cpu_types, strict=True):
        simulated.corruptions[machine] = flip_low_bit if cpu_type == "b" else None
    assert simulated.run_unchecked_step()
    assert simulated.counters["audit_match"] == len(cpu_types)
    assert not simulated.counters["audit_mismatch"]


@pytest.mark.parametrize("family", ["gpt2", "custom"])
def test_one_wrong_bit_within_a_cpu_type_is_a_mismatch(monkeypatch, family):
    simulated = create_torch_pool(monkeypatch, "aaab", family)
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.run_step()
    status = simulated.pool.get_status()
    assert simulated.machines[0].name in status.quarantined_hosts | status.excluded_hosts


@pytest.mark.parametrize("audit_fraction", [0.5, 1])
@pytest.mark.parametrize(("family", "cpu_types"), [("custom", "aa"), ("gpt2", ["", ""])])
def test_no_host_is_quarantined_if_its_own_repetitions_differ(
    monkeypatch, family, cpu_types, audit_fraction
):
    simulated = create_torch_pool(monkeypatch, cpu_types, family, audit_fraction)
    numbers = itertools.count()
    for machine in simulated.machines:
        simulated.corruptions[machine] = lambda values: values.put(0, next(numbers))
    for _ in range(4):
        simulated.run_unchecked_step(commit_s=2 * SHARD_S)
    assert simulated.counters["audit_mismatch"] and not simulated.counters["quarantine"]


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
