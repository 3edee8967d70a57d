"""The AMX kernels and their safeguards, with a software model of the tile instructions."""

import errno
import importlib.util
import os
import platform
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from burstmesh.kernels import _scalar, isa
from tests.support.kernels import use_isa
from tests.support.pinned_products import INT8_DIGEST, compute_int8_digest

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="AMX is part of x86")

MODULE_NAME = "burstmesh.kernels._amx"


@pytest.fixture
def amx_model(tmp_path, monkeypatch):
    """Simulate a CPU whose instruction sets are `scalar` and `amx`."""
    directory, path = Path(__file__).parent, tmp_path / "_amx.so"
    command = ["cc", "-shared", "-fPIC", "-Og", "-Wno-psabi", "-fno-strict-aliasing"]
    command += ["-ffp-contract=off", "-DUSE_AMX", "-DMODULE_NAME=_amx"]
    command += ["-I", sysconfig.get_path("include"), "-include", directory / "amx_model.h"]
    command += [directory.parents[1] / "src/burstmesh/kernels/c/module.c", "-lm", "-o", path]
    subprocess.run(command, check=True)
    module = importlib.util.module_from_spec(
        importlib.util.spec_from_file_location(MODULE_NAME, path)
    )
    monkeypatch.setitem(sys.modules, MODULE_NAME, module)
    monkeypatch.setattr(isa, "X86_ISAS", ("scalar", "amx"))
    monkeypatch.setattr(_scalar, "count_supported_isas", lambda: 2)
    monkeypatch.setenv("BURSTMESH_MAX_ISA", "amx")


@pytest.mark.parametrize(
    ("limit", "expected"), [("", "avx512bf16"), ("neon", "avx512bf16"), ("amx", "amx")]
)
def test_amx_is_allowed_only_by_name(monkeypatch, limit, expected):
    monkeypatch.setattr(_scalar, "count_supported_isas", lambda: len(isa.X86_ISAS))
    monkeypatch.setenv("BURSTMESH_MAX_ISA", limit)
    assert isa.get_allowed_isas()[-1] == expected


def test_amx_gives_the_pinned_digest(amx_model):
    assert isa.select_isa() == "amx"
    with use_isa("amx"):
        assert compute_int8_digest() == INT8_DIGEST


def test_faulty_amx_is_dropped_with_its_cause(amx_model, monkeypatch, caplog):
    for fault, cause in {
        "permission": f"Linux refuses the permission to use amx: {os.strerror(errno.EPERM)}",
        "signal": "the amx kernels raise SIGILL",
        "unsigned": "the amx kernels fail the known-answer test",
        "accumulation": "the amx kernels fail the known-answer test",
    }.items():
        caplog.clear()
        monkeypatch.setenv("AMX_MODEL_FAULT", fault)
        assert isa.select_isa() == "scalar"
        assert f"{cause} (CPU: " in caplog.text
