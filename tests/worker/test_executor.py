"""A task's sums depend on neither the memory plan, the task size nor the checkpoint."""

import random
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from burstmesh.config.run import EvaluationConfig
from burstmesh.model import layout as layout_module
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.training.codec import add_packed
from burstmesh.training.fixed_point import get_losses
from burstmesh.worker.arena import ArenaPartition, ArenaSizes
from tests.support.tasks import RecordingIO, TaskRunner, create_run

SHARDS = [3, 0, 2]
ENGINES = ["torch", "native"]


@pytest.fixture(
    scope="module",
    params=[
        (engine, *variant)
        for engine in ENGINES
        for variant in [("gpt2", "mixed", True), ("llama", "full", False), ("llama", "mixed", True)]
    ],
    ids=str,
)
def runner(request):
    engine, family, precision, is_tied = request.param
    run = create_run(precision, engine=engine, family=family, tie_embeddings=is_tied)
    run = msgspec.structs.replace(run, evaluation=EvaluationConfig(files=(), sequences=2))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(layout_module, "CHUNK_SIZE", 1024)
        return TaskRunner(run)


@pytest.fixture(scope="module")
def expected(runner):
    return runner.run_task(SHARDS)


def list_arena_bytes(runner):
    """Return arena sizes that cover each boundary stride and partly kept inner activations."""
    sizes = ArenaSizes([stage.memory for stage in runner.engine.stages])
    partitions = [ArenaPartition(stride, 0) for stride in (1, 2, 3, sizes.smallest_stride)]
    partitions += [ArenaPartition(1, sizes.full_saved_bytes * share // 4) for share in (1, 2, 4)]
    return sorted({sizes.get_arena_bytes(len(SHARDS), partition) for partition in partitions})


def test_task_sum_equals_sum_of_single_shard_tasks_on_other_threads(runner, expected):
    with ThreadPoolExecutor(3) as threads:
        singles = list(threads.map(lambda shard: runner.run_task([shard]), SHARDS))
    for chunk in runner.layout.gradient_chunks:
        total = add_packed([io.sums[chunk.index] for io in singles], chunk.size)
        assert bytes(total) == expected.sums[chunk.index] != b""


def test_loss_comes_first_and_stages_follow_in_backward_order(runner, expected):
    stages = [runner.layout.gradient_chunks[index].stage_index for index in expected.sums]
    assert next(iter(expected.sums)) == LOSS_INDEX
    assert stages == sorted(stages, reverse=True)
    assert expected.fractions == sorted(expected.fractions)
    assert expected.fractions[-1] == pytest.approx(1)


def test_a_chunk_is_not_read_after_its_gradient_is_emitted(runner, expected, monkeypatch):
    """Its hash is checked then. A stage's last chunk is emitted when the stage is complete."""
    buffers, emit_gradient = [bytearray(b) for b in runner.buffers], RecordingIO.emit_gradient

    def emit_and_overwrite(io, gradient_index, packed):
        emit_gradient(io, gradient_index, packed)
        if chunk := runner.layout.gradient_chunks[gradient_index].chunk:
            buffers[chunk.index][: chunk.matrix_size] = bytes(chunk.matrix_size)

    monkeypatch.setattr(runner, "buffers", buffers)
    monkeypatch.setattr(RecordingIO, "emit_gradient", emit_and_overwrite)
    assert runner.run_task(SHARDS).sums == expected.sums


def test_arena_size_does_not_change_sums(runner, expected):
    results = [runner.run_task(SHARDS, arena_bytes=size) for size in list_arena_bytes(runner)]
    assert all(io.sums == expected.sums for io in results)
    assert results[0].read_count > results[-1].read_count == expected.read_count


def test_sums_wider_than_the_accumulation_budget_are_recomputed(runner, expected):
    io = runner.run_task(SHARDS, accumulation_bytes=1)
    assert io.sums == expected.sums
    assert len(io.fractions) > len(expected.fractions)


def test_any_checkpoint_subset_resumes_with_equal_sums(runner, expected):
    generator = random.Random(1)
    for _ in range(25):
        keys = generator.sample(sorted(expected.boundaries), generator.randrange(20))
        remaining = list(expected.sums)[generator.randrange(len(expected.sums)) :]
        indices = generator.sample(remaining, generator.randint(1, len(remaining)))
        io = runner.run_task(
            SHARDS,
            indices,
            {key: expected.boundaries[key] for key in keys},
            arena_bytes=generator.choice(list_arena_bytes(runner)),
        )
        assert io.sums == {index: expected.sums[index] for index in indices}


def test_resumption_reads_only_the_stages_that_remain(runner, expected):
    chunks = runner.layout.stage_chunks[2]
    indices = [runner.layout.get_gradient_index(2, chunk.index) for chunk in chunks]
    io = runner.run_task(SHARDS, indices, expected.boundaries)
    assert io.read_count == len(chunks)
    assert io.sums == {index: expected.sums[index] for index in indices}


def test_held_out_shards_add_only_to_the_held_out_loss(runner, expected):
    held_out = runner.run_task([4, 5])
    mixed = runner.run_task([3, 0, 4, 2, 5])
    assert not any(kind == "gradient" for _, kind, _ in held_out.boundaries)
    training_loss, held_out_loss = get_losses(runner.run, held_out.sums.pop(LOSS_INDEX))
    assert training_loss == 0 < held_out_loss
    assert set(held_out.sums.values()) == {b""}
    assert get_losses(runner.run, mixed.sums[LOSS_INDEX]) == (
        get_losses(runner.run, expected.sums[LOSS_INDEX])[0],
        held_out_loss,
    )
    assert mixed.sums | {LOSS_INDEX: b""} == expected.sums | {LOSS_INDEX: b""}


def test_loss_alone_needs_no_backward_pass(runner, expected):
    io = runner.run_task(SHARDS, [LOSS_INDEX])
    assert io.sums[LOSS_INDEX] == expected.sums[LOSS_INDEX]
    assert not any(kind == "gradient" for _, kind, _ in io.boundaries)
