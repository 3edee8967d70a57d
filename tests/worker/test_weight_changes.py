"""Weights that change during a task, against the executor's and `WeightVerifier`'s checks."""

import itertools
from types import SimpleNamespace

import msgspec
import pytest

from burstmesh.transfer.sums import encode_term
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.transfer.weight_verifier import WeightVerifier
from burstmesh.worker.arena import ArenaPartition, ArenaSizes
from burstmesh.worker.compute import CorruptWeightsError
from burstmesh.worker.executor import Executor
from tests.support.tasks import RecordingIO, TaskRunner, create_run


class ChangingIO(RecordingIO):
    """Flips the signs of one chunk's first weights at the progress report `report_index`.

    A sum is recorded only if the checks of a worker would let it leave the host.
    """

    def __init__(self, executor, buffers, chunk_index, report_index):
        super().__init__([bytearray(buffer) for buffer in buffers])
        self._executor, self._chunk_index, self._report_index = executor, chunk_index, report_index
        self._digests = dict(enumerate(map(compute_digest, buffers)))
        resident = dict(enumerate(self.buffers))
        store = SimpleNamespace(
            generation=1, entry_count=1, buffers=resident, digests=self._digests
        )
        runtime = SimpleNamespace(call_later=lambda _, callback: callback())
        layout = executor.engine.layout
        self._verifier = WeightVerifier(runtime, layout, store, self._raise_error, len(buffers))

    def report_progress(self, fraction):
        if len(self.fractions) == self._report_index:
            buffer = self.buffers[self._chunk_index]
            buffer[1:64:2] = bytes(value ^ 0x80 for value in buffer[1:64:2])
        super().report_progress(fraction)

    def emit_gradient(self, gradient_index, packed):
        if self._executor.plan.keeps_weights:
            self._verifier.verify_sums({gradient_index: encode_term(1, 0, 0.0)}, lambda: None)
        super().emit_gradient(gradient_index, packed)

    def verify_weights(self, chunk_index, buffer):
        if compute_digest(buffer) != self._digests[chunk_index]:
            self._raise_error(chunk_index)

    def _raise_error(self, chunk_index):
        raise CorruptWeightsError(chunk_index)


@pytest.fixture(scope="module", params=["native", "torch"])
def runner(request):
    if request.param == "torch":
        pytest.importorskip("torch")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr("burstmesh.model.layout.CHUNK_SIZE", 1024)
        return TaskRunner(create_run(layers=2, engine=request.param))


@pytest.mark.parametrize(
    ("case", "shards"),
    [
        ("ample_memory", [0]),
        ("ample_memory", [0, 1]),
        ("recomputed_activations", [0]),
        ("recomputed_sums", [0, 1]),
        ("weight_window", [0]),
    ],
)
def test_no_sum_from_changed_weights_passes_the_checks(runner, case, shards):
    sizes = ArenaSizes([stage.memory for stage in runner.engine.stages])
    smallest_bytes = sizes.get_arena_bytes(1, ArenaPartition(sizes.smallest_stride, 0))
    changes = {
        "recomputed_activations": {"arena_bytes": smallest_bytes},
        "recomputed_sums": {"accumulation_bytes": 1},
        "weight_window": {"keeps_weights": False},
    }.get(case, {})
    executor = Executor(runner.run, runner.engine, msgspec.structs.replace(runner.plan, **changes))
    expected, detected_count = runner.run_task(shards, **changes), 0
    chunks, report_count = runner.layout.stage_chunks[1], len(expected.fractions)
    assert len(chunks) > 2
    for chunk, report_index in itertools.product(
        chunks, range(0, report_count, 1 + report_count // 12)
    ):
        io = ChangingIO(executor, runner.buffers, chunk.index, report_index)
        try:
            executor.run_task(
                1,
                shards,
                runner.tokens[shards],
                expected.sums,
                io,
                verify_weights=io.verify_weights,
            )
        except CorruptWeightsError as error:
            assert error.chunk_index == chunk.index
            detected_count += 1
        assert io.sums.items() <= expected.sums.items(), (chunk.index, report_index)
    assert detected_count
