import re

import msgspec
import pytest

from burstmesh.config.run import Amendment, BatchConfig
from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine
from burstmesh.model.weights import get_weight_bytes
from burstmesh.pool.weights.relays import count_stripes
from burstmesh.worker.amended_plans import check_amended_memory
from burstmesh.worker.arena import ArenaSizes
from burstmesh.worker.planner import MIB, get_smallest_cap, plan_memory
from tests.support.tasks import create_run

SHAPES = {
    "1m": (2, 128, 4, 4096, 128),
    "30m": (8, 512, 8, 8192, 1024),
    "124m": (12, 768, 12, 50257, 1024),
    "355m": (24, 1024, 16, 50257, 1024),
}


def create_model(name, engine, precision="mixed"):
    keys = ("layers", "width", "heads", "vocab_size", "context_length")
    shape = dict(zip(keys, SHAPES[name], strict=True))
    run = create_run(precision, 128, engine=engine, ffn_width=4 * shape["width"], **shape)
    return run, create_engine(run)


def amend_batch(run, sequence_count):
    amendment = Amendment(from_step=5, batch=BatchConfig(sequences=sequence_count))
    return msgspec.structs.replace(run, amendments=(amendment,))


def test_a_larger_batch_is_refused_if_the_next_start_could_not_plan_it():
    run, engine = create_model("30m", "native")
    cap_bytes, larger = get_smallest_cap(run, engine), amend_batch(run, 4096)
    with pytest.raises(InputError, match=r"with 4096 sequences in a step, .* is too small"):
        check_amended_memory(larger, (), cap_bytes)
    check_amended_memory(larger, (), get_smallest_cap(larger, engine))
    check_amended_memory(larger, larger.amendments, cap_bytes)
    check_amended_memory(amend_batch(run, 64), (), cap_bytes)


@pytest.mark.parametrize("engine_name", ["native", "torch"])
@pytest.mark.parametrize("precision", ["mixed", "full"])
@pytest.mark.parametrize("name", SHAPES)
def test_every_cap_from_the_reported_minimum_has_a_valid_plan(name, precision, engine_name):
    run, engine = create_model(name, engine_name, precision)
    with pytest.raises(InputError, match="cap of 16MiB is too small") as refusal:
        plan_memory(run, engine, 16 * MIB)
    needed_mib = int(re.search(r"at least (\d+)MiB", str(refusal.value))[1])
    with pytest.raises(InputError):
        plan_memory(run, engine, (needed_mib - 1) * MIB)

    sizes = ArenaSizes([stage.memory for stage in engine.stages])
    stage_bytes = [
        sum(get_weight_bytes(chunk, precision) for chunk in chunks)
        for chunks in engine.layout.stage_chunks
    ]
    for cap_mib in range(needed_mib, 5000, 37):
        plan = plan_memory(run, engine, cap_mib * MIB)
        fields = msgspec.structs.asdict(plan)
        assert sum(fields[key] for key in fields if key.endswith("_bytes")) <= cap_mib * MIB
        assert plan.weight_bytes >= max(stage_bytes)
        partition = sizes.choose_partition(plan.arena_bytes, plan.max_shards)
        assert sizes.get_arena_bytes(plan.max_shards, partition) <= plan.arena_bytes
        if shard_count := plan.max_shards_without_recomputation:
            partition = sizes.choose_partition(plan.arena_bytes, shard_count)
            assert (partition.boundary_stride, partition.saved_bytes) == (1, sizes.full_saved_bytes)


@pytest.mark.parametrize(
    ("name", "engine_name", "cap_bytes", "keeps_weights", "shard_count"),
    [
        ("355m", "native", 2 * 10**9, True, 4),
        ("355m", "native", 768 * MIB, False, 1),
        ("124m", "native", 10**9, True, 4),
        ("30m", "native", 512 * MIB, True, 4),
        ("30m", "torch", 512 * MIB, False, 1),
        ("355m", "torch", 2 * 10**9, True, 2),
        ("124m", "torch", 10**9, True, 1),
        ("30m", "torch", 2**30, True, 8),
    ],
)
def test_documented_caps(name, engine_name, cap_bytes, keeps_weights, shard_count):
    plan = plan_memory(*create_model(name, engine_name), cap_bytes)
    assert plan.keeps_weights == keeps_weights
    assert plan.max_shards >= shard_count


def test_the_target_model_recomputes_nothing_at_2_gb():
    plan = plan_memory(*create_model("355m", "native"), 2 * 10**9)
    assert plan.max_shards_without_recomputation
    assert plan.max_threads >= 8


@pytest.mark.parametrize(("name", "engine_name"), [("1m", "native"), ("355m", "torch")])
def test_small_models_and_the_torch_engine_have_one_thread(name, engine_name):
    assert plan_memory(*create_model(name, engine_name), 8 * 10**9).max_threads == 1


@pytest.mark.parametrize("name", SHAPES)
def test_a_cap_slightly_above_the_smallest_has_memory_for_a_relayed_stripe(name):
    run, engine = create_model(name, "native")
    sizes = [get_weight_bytes(chunk, run.precision) for chunk in engine.layout.chunks]
    for factor in (1.05, 1.1, 1.2):
        plan = plan_memory(run, engine, round(factor * get_smallest_cap(run, engine)))
        assert count_stripes(plan, sizes)
