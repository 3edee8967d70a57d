"""The native engine's list of stages."""

from dataclasses import replace
from typing import NoReturn

from burstmesh.config.run import RunConfig
from burstmesh.model.architecture import build_layout
from burstmesh.model.layout import Chunk
from burstmesh.model.native.block import Block
from burstmesh.model.native.embedding import Embedding
from burstmesh.model.native.head import Head
from burstmesh.model.native.rotary import compute_rotations
from burstmesh.model.native.stage import ModelContext
from burstmesh.model.native.workspace import (
    Allocator,
    get_attention_bytes,
    get_thread_product_bytes,
)
from burstmesh.model.stage import GetWeights, Memory, OpenStage, StageMemory

_IDLE_PROCESS_BYTES = 50 << 20


class NativeStage:
    def __init__(
        self, stage_type: type[Embedding | Block | Head], context: ModelContext, index: int
    ) -> None:
        self._stage_type = stage_type
        self._context = context
        self._index = index
        scratch, saved = Allocator(), Allocator()
        stage_type(context, index, _refuse_weights, scratch).take_saved(saved)
        model = context.run.model
        output_size = 0 if stage_type is Head else model.context_length * model.width
        helper_bytes = max(
            get_thread_product_bytes(model.width),
            get_attention_bytes(model.context_length, model.head_size),
        )
        self.memory = StageMemory(
            output_size, saved.used_bytes, scratch.used_bytes, helper_bytes=helper_bytes
        )

    def open(self, get_weights: GetWeights, scratch: Memory, settings: RunConfig) -> OpenStage:
        context = replace(self._context, run=settings)
        return self._stage_type(context, self._index, get_weights, Allocator(scratch))


class NativeEngine:
    def __init__(self, run: RunConfig) -> None:
        model = run.model
        self.layout = build_layout(model)
        rotations = compute_rotations(model) if model.family == "llama" else None
        self.base_bytes = _IDLE_PROCESS_BYTES + sum(table.nbytes for table in rotations or ())
        context = ModelContext(run, self.layout, rotations)
        stage_types: list[type[Embedding | Block | Head]] = [
            Embedding,
            *[Block] * model.layers,
            Head,
        ]
        self.stages = [
            NativeStage(stage_type, context, index) for index, stage_type in enumerate(stage_types)
        ]


def _refuse_weights(chunk: Chunk) -> NoReturn:
    raise AssertionError(f"a stage read chunk {chunk.index} while its memory was being measured")
