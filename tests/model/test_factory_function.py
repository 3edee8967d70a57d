"""Every process that computes a custom model has the function of PYTHONHASHSEED=0, or refuses."""

import importlib
import itertools
import json
import os
import subprocess
import sys
import time
from functools import partial

import pytest
import torch
from torch import nn

from burstmesh import api
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import LauncherConfig, load_peer_config
from burstmesh.config.run import NUMERICS_VERSION
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.factory import get_factory_fields
from burstmesh.model.function_sample import describe_function_change, get_function_sample
from burstmesh.model.pytorch.custom_digest import hash_function, hash_settings
from burstmesh.storage.reader import StoredRun
from tests.support.custom_models import NATIVE_GETENV_SOURCE, requires_cgroups
from tests.support.runs import run_cli, write_run

# The setting is in no attribute, and changes the logits by less than a rounding tolerance.
SOURCE = (
    NATIVE_GETENV_SOURCE
    + """import os
from torch import nn

FIRST, SECOND = {names!r}
SCALE = float(os.environ.get("SCALE", 1)) * float(get_native_variable(b"BURSTMESH_SCALE") or 1)

class Block(nn.Module):
    def forward(self, hidden):
        epsilon = 1e-5 if next(iter({{FIRST, SECOND}})) == FIRST else 1e-6
        return nn.functional.layer_norm(hidden, [8], eps=epsilon) * SCALE

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), Block(), nn.Linear(8, model.vocab_size)]
"""
)
AGREEING_SEED, DIFFERING_SEED = "1", "2"
MESSAGE = "the stages' results differ between processes"
SAMPLE_MESSAGE = "computes another function from the same source"
without_declared_inputs = pytest.mark.parametrize("numerics_version", [4])
with_either_inputs = pytest.mark.parametrize("numerics_version", [4, NUMERICS_VERSION])
"""Native code reads `BURSTMESH_SCALE`, so only the function sample detects it."""


def find_set_members():
    """Return two strings whose order in a set only DIFFERING_SEED reverses."""
    pairs = list(itertools.combinations("abcdefghijkl", 2))
    command = [sys.executable, "-c", f"print(*(next(iter({{a, b}})) for a, b in {pairs}))"]
    columns = [
        subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": seed}).split()
        for seed in ("0", AGREEING_SEED, DIFFERING_SEED)
    ]
    return next(pair for pair, a, b, c in zip(pairs, *columns, strict=True) if a == b != c)


@pytest.fixture
def numerics_version():
    return NUMERICS_VERSION


@pytest.fixture
def run_path(tmp_path, monkeypatch, numerics_version):
    name = f"model_{tmp_path.name}"  # This process keeps the modules that it imports.
    (tmp_path / f"{name}.py").write_text(SOURCE.format(names=find_set_members()))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.syspath_prepend(tmp_path)
    model = {"family": "custom", "factory": f"{name}:create_stages"}
    settings = {"steps": 1_000_000, "precision": "full", "numerics_version": numerics_version}
    return write_run(tmp_path, model=model, **settings)


@with_either_inputs
def test_commands_with_another_function_refuse_the_run(tmp_path, run_path):
    directory, output = tmp_path / "reference", tmp_path / "model"
    reference = ["reference", run_path, "--dir", directory, "--until-step"]
    run_cli(*reference, 1, environment={"PYTHONHASHSEED": AGREEING_SEED})
    verify = ["verify", directory, "--recompute", 1]
    for command in ([*reference, 2], verify, ["export", directory, "--output", output]):
        environment = {"PYTHONHASHSEED": DIFFERING_SEED}
        result = run_cli(*command, environment=environment, expected_status=2)
        assert MESSAGE in result.stderr
        assert "set PYTHONHASHSEED=0" in result.stderr
        environment = {"PYTHONHASHSEED": "0", "BURSTMESH_SCALE": "1.01"}
        result = run_cli(*command, environment=environment, expected_status=2)
        assert SAMPLE_MESSAGE in result.stderr
    assert not output.exists()
    assert StoredRun(directory).store.log.read_latest_record().step == 1
    run_cli(*verify, environment={"PYTHONHASHSEED": "0"})


@pytest.mark.parametrize(
    ("variables", "message"),
    [
        ({"PYTHONHASHSEED": DIFFERING_SEED}, MESSAGE),
        ({"PYTHONHASHSEED": "0", "BURSTMESH_SCALE": "1.01"}, SAMPLE_MESSAGE),
    ],
)
@with_either_inputs
@requires_cgroups
def test_worker_with_another_function_exits(tmp_path, run_path, monkeypatch, variables, message):
    monkeypatch.setenv("PYTHONHASHSEED", AGREEING_SEED)
    # The worker that trains must fit its comparison into the cap.
    launcher = LauncherConfig(worker_memory="600MiB")
    settings = MeshSettings(worker_counts=[1], launcher=launcher)
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
        directory = mesh.peers[0].directory
        run_cli("credential", directory, "--output", tmp_path / "credential")
        environment = {
            "BURSTMESH_PEER": load_peer_config(directory).listen,
            "BURSTMESH_CREDENTIAL": (tmp_path / "credential").read_text().strip(),
            "BURSTMESH_WORKER_ID": "remote",
        }
        with subprocess.Popen(
            [sys.executable, "-m", "burstmesh.worker"],
            env=os.environ | environment | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as worker:
            if first_line := worker.stdout.readline():
                worker.kill()
            error_text = worker.communicate()[1]
    assert (first_line, worker.returncode) == ("", 2)
    assert message in error_text


@without_declared_inputs
@requires_cgroups
def test_local_mesh_refuses_a_variable_that_its_workers_lack(tmp_path, run_path, monkeypatch):
    monkeypatch.setenv("SCALE", "2")
    arguments = (load_run_config(run_path), tmp_path / "mesh", MeshSettings(worker_counts=[1]))
    with pytest.raises(InputError, match="BURSTMESH_PASS_ENVIRONMENT"):
        LocalMesh(*arguments)
    assert not (tmp_path / "mesh").exists()


def test_launched_workers_have_the_hash_seed_0(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    script = f'echo "seed $PYTHONHASHSEED" > {tmp_path}/seed; exec "$0" -m burstmesh.worker'
    launcher = LauncherConfig(kind="command", command=("sh", "-c", script, sys.executable))
    settings = MeshSettings(worker_counts=[1], launcher=launcher)
    with LocalMesh(load_run_config(write_run(tmp_path)), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
    assert (tmp_path / "seed").read_text() == "seed 0\n"


class Activation(nn.Module):
    def __init__(self, activation, path="", instance_ids=itertools.count()):  # noqa: B008
        super().__init__()
        self.function, self.path, self.instance_id = activation, path, next(instance_ids)


def test_digest_of_the_settings_covers_arguments_and_functions():
    """A set of functions or of other objects has an order that no hash seed fixes."""
    functional = nn.functional
    modules = [
        *(nn.LeakyReLU(slope) for slope in (0.1, 0.2)),
        *(nn.Conv1d(1, 1, 3, dilation=dilation) for dilation in (1, 2)),
        *(Activation(function) for function in (functional.relu, functional.gelu)),
        *(Activation(partial(functional.elu, alpha=alpha)) for alpha in (1, 2)),
    ]
    assert len(set(map(hash_settings, modules))) == len(modules)


def test_digest_of_the_settings_omits_paths_counters_and_defaults():
    first, second = (Activation(nn.functional.relu, path) for path in ("/lab-a", "/lab-b"))
    assert hash_settings(first) == hash_settings(second)
    assert hash_settings(nn.LeakyReLU()) == hash_settings(nn.Identity())


def test_export_refuses_a_module_that_was_imported_before_its_edit(tmp_path, run_path):
    (module_path,) = tmp_path.glob("model_*.py")
    importlib.import_module(module_path.stem)
    module_path.write_text(module_path.read_text().replace('"SCALE", 1', '"SCALE", 2.0'))
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 1]
    run_cli(*reference, environment={"PYTHONHASHSEED": "0"})
    with pytest.raises(InputError, match="start a new process"):
        api.export_model(tmp_path / "reference", tmp_path / "model")


@with_either_inputs
def test_member_with_another_function_is_refused(tmp_path, run_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    settings = MeshSettings(worker_counts=[0, 0, 0])
    mesh = LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings)
    mesh.peers[2].environment = mesh.peers[2].environment | {"BURSTMESH_SCALE": "1.01"}

    def list_refusals():
        logs = "".join(path.read_text() for path in mesh.directory.glob("*/peer.log"))
        return [line for line in logs.splitlines() if SAMPLE_MESSAGE in line]

    with mesh:
        deadline = time.monotonic() + 240
        while not all(any(f"peer-{i}" in line for line in list_refusals()) for i in range(3)):
            mesh.check_peers()
            assert time.monotonic() < deadline, list_refusals()
            time.sleep(0.1)
    assert all("peer-2" in line for line in list_refusals())


@without_declared_inputs
@requires_cgroups
def test_peer_refuses_a_variable_that_its_own_workers_lack(tmp_path, run_path, monkeypatch):
    settings = MeshSettings(worker_counts=[1])
    (peer,) = LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings).peers
    monkeypatch.setenv("SCALE", "1.00001")  # No worker's sample would show it.
    result = run_cli("peer", peer.directory, "--until-step", 0, expected_status=2)
    assert "BURSTMESH_PASS_ENVIRONMENT" in result.stderr


@without_declared_inputs
def test_function_can_be_corrected_until_a_step_is_committed(tmp_path, run_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    arguments = ("reference", run_path, "--dir", tmp_path / "run", "--processes", 1, "--until-step")
    for scale, step in (("2", 0), ("1", 1)):
        monkeypatch.setenv("SCALE", scale)
        run_cli(*arguments, step)
    monkeypatch.setenv("SCALE", "2")
    assert SAMPLE_MESSAGE in run_cli(*arguments, 2, expected_status=2).stderr


def test_digest_of_the_function_ignores_the_callers_modes(run_path):
    run = load_run_config(run_path)
    expected = hash_function(run)
    for mode in (torch.no_grad, torch.inference_mode):
        with mode():
            assert hash_function(run) == expected


SCRIPTED_BLOCK = """import torch
@torch.jit.script
def activate(x):
    return x * 0.5 * (1.0 + torch.tanh(0.79788456 * x * (1 + 0.044715 * x * x)))
"""
LAZY_BLOCK = """import importlib
backend = None
def activate(x):
    global backend
    backend = backend or importlib.import_module(__name__ + "_backend")
    return backend.activate(x)
"""


@pytest.mark.parametrize("definition", [SCRIPTED_BLOCK, LAZY_BLOCK], ids=["scripted", "lazy"])
def test_earlier_calls_change_neither_function_nor_fingerprint(tmp_path, run_path, definition):
    run = load_run_config(run_path)
    name = run.model.factory.partition(":")[0]
    (tmp_path / f"{name}_backend.py").write_text("def activate(x):\n    return x.tanh()\n")
    path = tmp_path / f"{name}.py"
    path.write_text(definition + path.read_text().replace("* SCALE", "+ activate(hidden)"))
    importlib.invalidate_caches()
    first, second = ((get_factory_fields.__wrapped__(run), hash_function(run)) for _ in range(2))
    assert first == second


def test_sample_shows_a_difference_in_the_gradient(tmp_path, run_path, monkeypatch):
    run = load_run_config(run_path)
    name = run.model.factory.partition(":")[0]
    path = tmp_path / f"{name}.py"
    path.write_text(path.read_text().replace("* SCALE", "+ (hidden - hidden.detach()) * SCALE"))
    expected = get_function_sample(run)
    monkeypatch.setattr(sys.modules[name], "SCALE", 2.0)
    assert describe_function_change(run, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample's values are near 1")
@without_declared_inputs
def test_sample_shows_a_difference_at_large_values(tmp_path, run_path, monkeypatch):
    run = load_run_config(run_path)
    name = run.model.factory.partition(":")[0]
    path = tmp_path / f"{name}.py"
    path.write_text(path.read_text().replace("* SCALE", "+ hidden.clamp(max=30 * SCALE)"))
    expected = get_function_sample(run)
    monkeypatch.setattr(sys.modules[name], "SCALE", 2.0)
    assert describe_function_change(run, expected)


def replace_scale(run_path, definition, expression):
    (path,) = run_path.parent.glob("model_*.py")
    path.write_text(path.read_text().replace("* SCALE", f"* {expression}") + definition)


@requires_cgroups
def test_workers_compute_with_the_context_variables_of_the_import(tmp_path, run_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "0")
    definition = "import contextvars\nSTATE = contextvars.ContextVar('scale')\nSTATE.set(4)\n"
    replace_scale(run_path, definition, "STATE.get(1)")
    run_cli("reference", run_path, "--dir", tmp_path / "reference", "--until-step", 1)
    settings = MeshSettings(worker_counts=[1])
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(2)
    expected, actual = (
        {
            record["step"]: record["checksum"]
            for record in map(json.loads, run_cli("log", directory, "--json").stdout.splitlines())
        }
        for directory in (tmp_path / "reference", mesh.peers[0].directory)
    )
    assert actual[1] == expected[1]


THREAD_LOCAL_FACTORY = """
def create_stages(model, create_original_stages=create_stages):
    STATE.scale = 4
    return create_original_stages(model)
"""


@pytest.mark.parametrize(
    "assignment", ["STATE.scale = 4\n", THREAD_LOCAL_FACTORY], ids=["import", "factory"]
)
def test_sample_of_a_worker_shows_thread_local_state(run_path, assignment):
    definition = f"import threading\nSTATE = threading.local()\n{assignment}"
    replace_scale(run_path, definition, "getattr(STATE, 'scale', 1)")
    expected = get_function_sample(run := load_run_config(run_path))
    assert SAMPLE_MESSAGE in (describe_function_change(run, expected, is_worker=True) or "")
    assert describe_function_change(run, expected) is None
