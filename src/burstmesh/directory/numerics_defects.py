"""The defects that a run of an earlier numerics version keeps, since its checksums must stay."""

import logging
from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from burstmesh.config.run import NUMERICS_VERSION, RunConfig, get_default_resolution
from burstmesh.model.factory_import import has_legacy_stages
from burstmesh.training.state import get_denominator_eps, get_quantum_eps

_MAX_STABLE_PAIRED_STEPS = 5
_MIN_NOISY_BATCH_RATIO = 16
"""The gradient can then fall to a quarter, and rounding noise exceeds 1% of its norm."""

logger = logging.getLogger(__name__)


def warn_of_numerics_defects(run: RunConfig) -> None:
    if defects := list(_list_defects(run)):
        logger.warning(
            "this run keeps numerics_version = %d, in which %s. To continue in version %d, run "
            "`burstmesh export`, and start a new run with that export as model.init_from",
            *(run.numerics_version, "; ".join(defects), NUMERICS_VERSION),
        )


def _list_defects(run: RunConfig) -> Iterator[str]:
    """Describe those that can affect the settings of `run`."""
    if run.numerics_version >= 6:
        return
    new_run, all_settings = replace(run, numerics_version=NUMERICS_VERSION), run.list_settings()
    optimizer = all_settings[-1].optimizer
    if optimizer.name == "muon":
        if optimizer.ns_steps > _MAX_STABLE_PAIRED_STEPS:
            yield f"optimizer.ns_steps = {optimizer.ns_steps} can give huge or non-finite weights"
        if optimizer.gradient_resolution < (resolution := get_default_resolution(new_run)):
            yield (
                f"optimizer.gradient_resolution = {optimizer.gradient_resolution} leaves rounding "
                f"noise in Muon's update (an amendment to {resolution} removes it)"
            )
        yield "Muon only estimates the clipping factor of a step's direction"
    if len({s.model.context_length for s in all_settings}) > 1 and not run.data.document_masking:
        yield "a change of model.context_length gives false targets where sequences are joined"
    mixtures = [(s.data.list_sources(), s.model.context_length) for s in all_settings]
    if sum(old != new and len(old[0]) > 1 for old, new in pairwise(mixtures)) > 1:
        yield "each new mixture rounds the sources' shares again, which can starve a small source"
    if run.precision != "full":
        counts = (settings.batch.sequences for settings in all_settings)
        if any(new >= _MIN_NOISY_BATCH_RATIO * old for old, new in pairwise(counts)):
            yield "a much larger batch.sequences inflates gradient_norm for some steps"
        if run.numerics_version < 4:
            yield "the step after a long gradient spike has a large rounding error"
        if get_quantum_eps(run) > get_quantum_eps(new_run):
            yield f"optimizer.eps = {optimizer.eps} inflates gradient_norm"
    if get_denominator_eps(run) < get_denominator_eps(new_run):
        yield f"optimizer.eps = {optimizer.eps} can move a weight far beyond the learning rate"
    if run.model.factory and has_legacy_stages(run):
        yield "a custom model's stages can compute another function than nn.Sequential"
    if run.model.factory and run.model.init_from:
        from burstmesh.model.pytorch.custom_weights import find_narrow_parameters
        from burstmesh.model.pytorch.factory_modules import create_meta_modules

        if narrow := find_narrow_parameters(create_meta_modules(run).modules):
            yield f"model.init_from was rounded to the factory's dtype, as for {next(iter(narrow))}"
