"""The interface that both engines implement.

A stage computes one shard at a time, and its results depend on nothing but its weights and
inputs. The caller owns all buffers, so it can plan memory before allocating.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.model.layout import Chunk, Layout
from burstmesh.model.weights import ChunkWeights

Floats: TypeAlias = NDArray[np.float32]
Memory: TypeAlias = NDArray[np.uint8]
"""Uninitialized bytes, aligned to 64."""

GetWeights: TypeAlias = Callable[[Chunk], ChunkWeights]
"""Blocks until the chunk has arrived. The views stay valid until the stage is closed."""

EmitGradient: TypeAlias = Callable[[Chunk, Callable[[], Floats]], None]
"""Receives a chunk, and a function that returns its flat gradient with zero padding.

If it needs the gradient, it calls the function and consumes the result before it returns.
"""


def get_loss_scale(settings: RunConfig) -> float:
    """Return 1 / the number of training positions of a step, masked ones included."""
    return 1 / (settings.batch.sequences * settings.model.context_length)


@dataclass(frozen=True)
class StageMemory:
    output_size: int
    """The number of fp32 values that one shard passes to the next stage; 0 for the last stage."""
    saved_bytes: int
    """The size of one shard's inner activations, which `backward` needs."""
    scratch_bytes: int
    """The size of the workspace of an open stage."""
    unplanned_bytes: int = 0
    """An upper bound on what an open stage allocates by itself."""
    helper_bytes: int = 0
    """The workspace of each helper thread (kernels/threads.py); 0 if the stage uses none."""


class OpenStage(Protocol):
    """A stage with its weights and workspace, used for each shard of a pass in turn.

    `tokens` is the shard's row (data/shard_rows.py). The first stage has empty `inputs` and
    `input_gradient`; the last has empty `outputs` and `output_gradient`.
    """

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        """Fill `outputs` and `saved`. Return the summed token loss in the last stage, else 0."""

    def backward(
        self,
        tokens: NDArray[np.int32],
        inputs: Floats,
        saved: Memory,
        output_gradient: Floats,
        input_gradient: Floats,
        emit_gradient: EmitGradient,
    ) -> None:
        """Fill `input_gradient`, and emit the gradient of each of the stage's chunks once.

        The gradient is that of the summed token loss and z-loss, times `get_loss_scale(settings)`
        and the row's loss weight.
        """


class Stage(Protocol):
    @property
    def memory(self) -> StageMemory: ...

    def open(self, get_weights: GetWeights, scratch: Memory, settings: RunConfig) -> OpenStage:
        """Bind weights, workspace and a step's `settings`. Dropping the result closes the stage.

        `memory` holds for all settings that amendments can give the engine's run.
        """


class Engine(Protocol):
    @property
    def layout(self) -> Layout: ...

    @property
    def stages(self) -> Sequence[Stage]: ...

    @property
    def base_bytes(self) -> int:
        """The memory of an idle worker process that has loaded this engine."""
