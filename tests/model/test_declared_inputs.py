"""A custom model uses only the files, libraries and variables that its run config declares."""

import base64
import hashlib
import importlib
import re

import pytest
from msgspec.structs import replace

from burstmesh.config.fingerprint import get_config_fields
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.declared_code import DeclaredCode
from burstmesh.model.factory import get_factory_fields
from burstmesh.model.factory_probe import check_factory_function
from tests.support import pilots, runs
from tests.support.custom_models import requires_cgroups, write_custom_run
from tests.support.meshes import wait_until
from tests.support.tasks import create_run

MODEL = {"family": "custom", "factory": "lab:create_stages"}
# The limit has no effect at the values of the function sample.
CLAMPING_SOURCE = """
import os
os.environ.setdefault("LAB_LIBRARY_OPTION", "1")
LIMIT = float(os.getenv("LIMIT", 60))

def activate(hidden):
    return hidden.clamp(max=LIMIT)
"""


def write_files(directory, contents):
    for name, text in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    importlib.invalidate_caches()


def install_module(directory, name, source):
    digest = base64.urlsafe_b64encode(hashlib.sha256(source.encode()).digest()).decode()
    write_files(
        directory,
        {
            f"{name}.py": source,
            f"{name}-1.0.dist-info/METADATA": f"Name: {name}\nVersion: 1.0\n",
            f"{name}-1.0.dist-info/RECORD": f"{name}.py,sha256={digest.rstrip('=')},1\n",
        },
    )


def hash_declaration(directories, **declaration):
    with pytest.MonkeyPatch.context() as monkeypatch:
        for directory in directories:
            monkeypatch.syspath_prepend(directory)
        return DeclaredCode(create_run(**MODEL, **declaration).model).hash_source_files()


@pytest.mark.parametrize(
    ("source_files", "expected_names"),
    [
        (None, ["lab/__init__.py", "lab/layers/rotary.py"]),
        (("lab/*.py", "lab/*.json"), ["lab/__init__.py", "lab/sizes.json"]),
        (("helper", "table.bin"), ["helper.py", "table.bin"]),
    ],
)
def test_digests_cover_exactly_the_declared_files(tmp_path, source_files, expected_names):
    names = ["lab/__init__.py", "lab/layers/rotary.py", "lab/sizes.json", "helper.py", "table.bin"]
    names.append("lab/.ipynb_checkpoints/old.py")
    write_files(tmp_path, dict.fromkeys(names, ""))
    covered_names = []
    for name in names:
        digests = hash_declaration([tmp_path], source_files=source_files)
        write_files(tmp_path, {name: "1"})
        covered_names += [name] * (
            hash_declaration([tmp_path], source_files=source_files) != digests
        )
    assert covered_names == expected_names


def test_helper_from_an_index_has_the_digest_of_its_checkout(tmp_path):
    helpers = {"blocks": "def load():\n import lab_rotary\n", "lab_rotary": ""}
    write_files(tmp_path, {"lab.py": "try: import blocks\nexcept ImportError: pass\n"})
    for name, source in helpers.items():
        write_files(tmp_path / "checkout", {f"{name}.py": source.replace("\n", "\r\n")})
        install_module(tmp_path / "site-packages", name, source)
    first, second = (
        hash_declaration([tmp_path, tmp_path / name], source_files=("lab", *helpers))
        for name in ("checkout", "site-packages")
    )
    assert first == second and first.keys() == {"lab", *helpers}


@pytest.mark.parametrize(
    ("declaration", "changes", "message"),
    [
        ({"source_files": ("lab", "absent.json")}, {}, "'absent.json' matches no file"),
        ({"requirements": ("lab_absent==1.0",)}, {}, "lab_absent is not installed"),
        ({"requirements": ("blocks==2.0",)}, {}, "version 1.0 is installed"),
        ({"requirements": ("blocks==1.0",)}, {"blocks.py": "1"}, "blocks.py was edited"),
        (
            {"requirements": ("blocks==1.0",)},
            {"blocks-1.0.dist-info/direct_url.json": "{}"},
            "its version does not identify its code",
        ),
    ],
)
def test_machine_without_the_declared_code_is_refused(tmp_path, declaration, changes, message):
    install_module(tmp_path, "blocks", "")
    write_files(tmp_path, {"lab.py": "", **changes})
    with pytest.raises(InputError, match=message):
        hash_declaration([tmp_path], **declaration)


@pytest.mark.parametrize(
    ("statement", "advice"),
    [
        ("import lab_helper", "list it in model.source_files"),
        ("importlib.import_module('lab_' + 'library')", '"lab_library==1.0" to model.requirements'),
        (
            "spec = importlib.util.spec_from_file_location('vendored', '{directory}/lab_helper.py')"
            "; spec.loader.exec_module(importlib.util.module_from_spec(spec))",
            "undeclared module vendored",
        ),
    ],
)
def test_undeclared_import_in_a_forward_pass_is_refused(tmp_path, monkeypatch, statement, advice):
    write_files(tmp_path, {"lab_helper.py": ""})
    install_module(tmp_path, "lab_library", "")
    source = f"import importlib.util\ndef activate(hidden):\n    {statement}\n    return hidden\n"
    run_path = write_custom_run(tmp_path, monkeypatch, source.format(directory=tmp_path))
    with pytest.raises(InputError, match=re.escape(advice)):
        check_factory_function(load_run_config(run_path))


def test_declared_code_and_the_dependencies_of_requirements_are_accepted(tmp_path, monkeypatch):
    write_files(tmp_path, {"lab_layers.py": "from lab_functions import activate\n"})
    install_module(tmp_path, "lab_functions", "from lab_dependency import activate\n")
    install_module(tmp_path, "lab_dependency", "from torch import tanh as activate\n")
    model = {"source_files": ["lab_layers"], "requirements": ["lab-functions==1.0"]}
    run_path = write_custom_run(tmp_path, monkeypatch, "from lab_layers import activate\n", model)
    check_factory_function(run := load_run_config(run_path))
    assert "factory_source.lab_layers" in get_factory_fields(run)


def test_variable_that_the_model_reads_must_be_declared_or_unset(tmp_path, monkeypatch):
    monkeypatch.setenv("LIMIT", "30")
    monkeypatch.setenv("LAB_LIBRARY_OPTION", "1")
    monkeypatch.setenv("BURSTMESH_PASS_ENVIRONMENT", "LIMIT")
    run = load_run_config(write_custom_run(tmp_path, monkeypatch, CLAMPING_SOURCE))
    with pytest.raises(InputError, match="reads the undeclared environment variable LIMIT"):
        check_factory_function(run)


@pytest.mark.parametrize("name", ["BURSTMESH_LIMIT", "OMP_THREAD_LIMIT"])
def test_model_may_not_read_a_variable_of_its_machine(tmp_path, monkeypatch, name):
    monkeypatch.setenv(name, "30")
    source = CLAMPING_SOURCE.replace('"LIMIT"', repr(name))
    run = load_run_config(write_custom_run(tmp_path, monkeypatch, source))
    with pytest.raises(InputError, match=f"reads the undeclared environment variable {name}"):
        check_factory_function(run)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="native code is not guarded")
def test_variable_that_native_code_reads_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("LIMIT", "30")
    source = CLAMPING_SOURCE.replace(
        'os.getenv("LIMIT", 60)', 'get_native_variable(b"LIMIT") or 60'
    )
    run = load_run_config(write_custom_run(tmp_path, monkeypatch, source))
    with pytest.raises(InputError):
        check_factory_function(run)


@pytest.mark.parametrize(
    "statement",
    [
        "numpy.fromfile(PATH)",
        "pkgutil.get_data(__name__, 'table.bin')",
        "safetensors.torch.load_file(PATH)",
        "os.path.exists(PATH)",
    ],
)
def test_undeclared_file_is_refused_although_the_model_catches_errors(
    tmp_path, monkeypatch, statement
):
    write_files(tmp_path, {"table.bin": "12345678"})
    source = f"""
import contextlib, os, pkgutil, numpy, safetensors.torch
PATH = "{tmp_path}/table.bin"
def activate(hidden):
    with contextlib.suppress(BaseException):
        {statement}
    return hidden
"""
    run = load_run_config(write_custom_run(tmp_path, monkeypatch, source))
    with pytest.raises(InputError, match=r"undeclared file \S+table.bin; list it in model.source"):
        check_factory_function(run)


def test_model_may_read_declared_files_and_its_own_temporary_files(tmp_path, monkeypatch):
    write_files(tmp_path, {"limit.txt": "30", "model.log": ""})
    source = f"""
import importlib.metadata, tempfile, numpy, torch
LIMIT = float(numpy.loadtxt("{tmp_path}/limit.txt"))
print(importlib.metadata.version("numpy"), file=open("{tmp_path}/model.log", "a"))
with tempfile.TemporaryDirectory() as directory:
    numpy.save(directory + "/scale.npy", 2)
    SCALE = float(numpy.load(directory + "/scale.npy"))

@torch.compile
def activate(hidden):
    return SCALE * hidden.clamp(max=LIMIT)
"""
    run_path = write_custom_run(tmp_path, monkeypatch, source, {"source_files": ["limit.txt"]})
    check_factory_function(load_run_config(run_path))


@requires_cgroups
def test_worker_exits_at_a_file_that_its_peer_did_not_read(tmp_path, monkeypatch):
    write_files(tmp_path, {"limit.txt": "30"})
    source = f"""
def activate(hidden):
    is_worker = get_native_variable(b"BURSTMESH_MEMORY_CAP")
    return hidden.clamp(max=float(open("{tmp_path}/limit.txt").read()) if is_worker else 60)
"""
    run_path = write_custom_run(tmp_path, monkeypatch, source)
    settings = MeshSettings(worker_counts=[1])
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        directory = mesh.peers[0].directory
        wait_until((directory / "peer.log").exists)
        wait_until(lambda: "reads the undeclared file" in (directory / "peer.log").read_text())
        assert not runs.list_checksums(directory)


@requires_cgroups
def test_workers_get_the_declared_environment_and_not_their_pilots(tmp_path, monkeypatch):
    source = CLAMPING_SOURCE + "assert (os.environ['WIDTH'], LIMIT) == ('a=8', 60)\n"
    source += "assert 'BURSTMESH_HOST' not in [*os.environ] and not os.getenv('BURSTMESH_HOST')\n"
    run_path = write_custom_run(tmp_path, monkeypatch, source, {"environment": ["WIDTH=a=8"]})
    monkeypatch.setenv("WIDTH", "4")
    with pilots.run_external_pool(run_path, worker_memory="1GiB") as pool:
        with monkeypatch.context() as pilot_patch:
            pilot_patch.setenv("LIMIT", "30")
            pilot_patch.setenv("WIDTH", "4")
            pilot_patch.setenv("BURSTMESH_PASS_ENVIRONMENT", "LIMIT,WIDTH")
            pool.start_pilot("worker")
        pool.wait_for_steps(1)


def test_declaration_is_stored_and_only_its_given_keys_enter_the_fingerprint(tmp_path):
    declaration = {"source_files": ["lab"], "requirements": ["a==1"], "environment": ["A=1"]}
    run = runs.create_run(tmp_path, model=MODEL | declaration)
    (tmp_path / "stored.toml").write_text(format_run_config(run))
    assert load_run_config(tmp_path / "stored.toml") == run
    plain_run = replace(run, model=replace(run.model, **dict.fromkeys(declaration)))
    added_keys = get_config_fields(run).keys() - get_config_fields(plain_run).keys()
    assert added_keys == {f"model.{key}" for key in declaration}


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"model": MODEL | {"requirements": ["einops>=0.8"]}}, "NAME==VERSION"),
        ({"model": MODEL | {"environment": ["WIDTH"]}}, "NAME=VALUE"),
        ({"model": MODEL | {"environment": ["A=1", "A=2"]}}, "sets A twice"),
        (
            {"model": MODEL | {"environment": ["LD_PRELOAD=a"]}},
            "LD_PRELOAD belongs to each machine",
        ),
        ({"model": MODEL | {"source_files": [""]}}, "empty pattern"),
        ({"model": {"source_files": ["lab"]}}, 'needs model.family = "custom"'),
        ({"model": MODEL | {"environment": ["A=1"]}, "numerics_version": 4}, "numerics_version"),
    ],
)
def test_invalid_declaration_is_refused(tmp_path, overrides, message):
    with pytest.raises(InputError, match=message):
        runs.create_run(tmp_path, **overrides)
