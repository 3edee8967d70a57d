"""The keys that declare a custom model's inputs, and the variables that stay a machine's own."""

import re
from fnmatch import fnmatchcase

from burstmesh.config.run import ModelConfig, RunConfig

DECLARATION_KEYS = ("source_files", "requirements", "environment")

MACHINE_PATTERNS = """
    PATH HOME USER LOGNAME TMPDIR TZ LANG LC_ALL LC_CTYPE XDG_CACHE_HOME
    LD_LIBRARY_PATH LD_PRELOAD GLIBC_TUNABLES MALLOC_* LOCALDOMAIN RES_OPTIONS
    OPENSSL_CONF OPENSSL_MODULES VIRTUAL_ENV CONDA_PREFIX
    PYTHONPATH PYTHONHOME PYTHONUSERBASE PYTHONNOUSERSITE PYTHONSAFEPATH PYTHONPLATLIBDIR
    PYTHONPYCACHEPREFIX PYTHONDONTWRITEBYTECODE PYTHONHASHSEED PYTHONUTF8 PYTHONWARNINGS
    PYTHONFAULTHANDLER PYTHONMALLOC NPY_* OMP_* GOMP_* KMP_* MKL_* OPENBLAS_*
    ATEN_CPU_CAPABILITY ONEDNN_* DNNL_* TORCH_HOME HF_HOME HF_HUB_CACHE HF_HUB_OFFLINE
"""
"""What locates Python, its modules and their caches, and what selects numerical kernels."""


def is_machine_variable(name: str) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in ("BURSTMESH_*", *MACHINE_PATTERNS.split()))


def get_model_variables(model: ModelConfig) -> dict[str, str]:
    return dict(entry.split("=", 1) for entry in model.environment or ())


def find_declaration_problem(run: RunConfig) -> str | None:
    model = run.model
    for key in DECLARATION_KEYS:
        if getattr(model, key) is not None and (not model.factory or run.numerics_version < 5):
            return f'model.{key} needs model.family = "custom" and numerics_version 5 or later'
    if "" in (model.source_files or ()):
        return "model.source_files has an empty pattern"
    for entry in model.requirements or ():
        if not re.fullmatch(r"[\w.-]+==[\w.!+-]+", entry):
            return f"model.requirements: expected NAME==VERSION, not {entry!r}"
    names = [entry.partition("=")[0] for entry in model.environment or ()]
    for name, entry in zip(names, model.environment or (), strict=True):
        if not re.fullmatch(r"\w+=[^\0]*", entry):
            return f"model.environment: expected NAME=VALUE, not {entry!r}"
        if is_machine_variable(name):
            return f"model.environment: {name} belongs to each machine, so a run cannot set it"
        if names.count(name) > 1:
            return f"model.environment sets {name} twice"
    return None
