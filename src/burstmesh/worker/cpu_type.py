"""Identifies what selects PyTorch's kernels. Processes of one CPU type compute equal bits.

One differing bit within a type quarantines a host, so any difference in the setup is another type.
"""

import os
import platform
import sys
from pathlib import Path

from burstmesh.training.record import hash_bytes

_PROCESSOR_KEYS = (
    *("vendor_id", "cpu family", "model", "model name", "stepping", "cache size", "flags"),
    *("CPU implementer", "CPU variant", "CPU part", "Features"),
)
_VARIABLE_PREFIXES = (
    *("ATEN_", "ONEDNN_", "DNNL_", "MKL_", "OPENBLAS_", "NPY_"),
    *("TORCH_MKLDNN_", "TORCH_BLAS_", "LD_PRELOAD", "GLIBC_TUNABLES"),
)


def compute_cpu_type(root_directory: Path = Path("/")) -> str:
    """Return a digest, or "" if the cores are unknown or unequal. Call it with the model loaded."""
    if not (processor := _read_processor(root_directory)):
        return ""
    variables = [
        item
        for item in os.environ.items()
        if item[0].startswith(_VARIABLE_PREFIXES) and not item[0].endswith("_NUM_THREADS")
    ]
    versions = [
        (name, version)
        for name, module in list(sys.modules.items())
        if "." not in name
        and isinstance(version := getattr(module, "__dict__", {}).get("__version__"), str)
    ]
    runtime = (platform.python_version(), platform.libc_ver())
    fields = (sorted(processor.items()), sorted(variables), sorted(versions), runtime)
    return hash_bytes(repr(fields).encode()).hex()[:16]


def _read_processor(root_directory: Path) -> dict[str, str] | None:
    """Matrix kernels choose their blocks, and so the order of additions, by the caches' sizes."""
    try:
        lines = (root_directory / "proc/cpuinfo").read_text(errors="replace").splitlines()
        paths = root_directory.glob("sys/devices/system/cpu/cpu[0-9]*/cache/index*/size")
        sizes = {(path.parent.name, path.read_text()) for path in paths}
    except OSError:
        return None
    pairs = {(key.strip(), value) for key, _, value in (line.partition(":") for line in lines)}
    pairs = {pair for pair in pairs if pair[0] in _PROCESSOR_KEYS}
    processor = dict(pairs | sizes)
    return processor if pairs and len(processor) == len(pairs | sizes) else None
