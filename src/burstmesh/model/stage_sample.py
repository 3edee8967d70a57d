"""The results that a function sample has for each stage of a custom model."""

import msgspec

OUTPUT_GRADIENT_SCALES = (1.0, 0.0)
"""With 0, only the terms that a stage adds remain, such as a small auxiliary loss's gradient."""
RESULTS_PER_STAGE = 1 + len(OUTPUT_GRADIENT_SCALES)


class StageSample(msgspec.Struct, frozen=True):
    values: tuple[float, ...]
    """Projections of one result of a stage. Empty if the stage has raised an error."""
    tolerance: float = 0.0
    """The distance from `values` that rounding on another machine can explain."""
