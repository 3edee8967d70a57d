"""The choice of an instruction set (ISA) at run time."""

import importlib.util
import logging
import os
from types import ModuleType

from burstmesh.errors import InputError, InvariantError
from burstmesh.kernels import _scalar, known_answer

X86_ISAS = ("scalar", "avx2", "avx512", "avx512vnni", "avx512bf16")
ARM_ISAS = ("scalar", "neon")


def get_supported_isas() -> tuple[str, ...]:
    """Return the instruction sets that this CPU runs, from slowest to fastest."""
    isas = X86_ISAS if os.uname().machine == "x86_64" else ARM_ISAS
    return isas[: int(_scalar.count_supported_isas())]


def get_allowed_isas() -> tuple[str, ...]:
    """Return the supported instruction sets up to BURSTMESH_MAX_ISA."""
    isas = get_supported_isas()
    limit = os.environ.get("BURSTMESH_MAX_ISA")
    if limit and limit not in X86_ISAS + ARM_ISAS:
        choices = ", ".join(X86_ISAS + ARM_ISAS[1:])
        raise InputError(f"BURSTMESH_MAX_ISA is {limit!r}, but must be one of {choices}")
    return isas[: isas.index(limit) + 1] if limit in isas else isas


def load_kernels(isa: str) -> ModuleType:
    return importlib.import_module(f"burstmesh.kernels._{isa}")


def select_isa() -> str:
    """Return the fastest allowed instruction set that passes the known-answer test."""
    for isa in reversed(get_allowed_isas()):
        if not importlib.util.find_spec(f"burstmesh.kernels._{isa}"):
            logging.getLogger(__name__).warning(
                "this CPU has %s, but those kernels were not built, so slower ones are used; "
                "reinstall with binutils 2.33 or later",
                isa,
            )
            continue
        if known_answer.compute_digest(load_kernels(isa)) == known_answer.EXPECTED_DIGEST:
            return isa
        logging.getLogger(__name__).warning("the %s kernels fail the known-answer test", isa)
    raise InvariantError("no instruction set passes the known-answer test; check the C compiler")
