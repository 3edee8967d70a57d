"""The kernels of the fastest allowed instruction set, chosen when this module is imported."""

from typing import TYPE_CHECKING

from burstmesh.kernels.isa import load_kernels, select_isa

__all__ = ["ISA", "kernels"]

ISA = select_isa()

if TYPE_CHECKING:
    from burstmesh.kernels import _scalar as kernels
else:
    kernels = load_kernels(ISA)
