"""Peers, workers and stored runs must agree on the source of a custom model."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.factory import get_factory_fields, hash_factory_source
from burstmesh.model.imported_modules import hash_imported_packages
from tests.support.custom_models import requires_cgroups
from tests.support.runs import run_cli, write_run
from tests.support.tasks import create_run

SOURCE = """from torch import nn

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), nn.{}(), nn.Linear(8, model.vocab_size)]
"""


def write_module(directory, activation):
    """Return the environment that imports this version. All versions have equal initial weights."""
    (directory / activation).mkdir()
    (directory / activation / "lab_model.py").write_text(SOURCE.format(activation))
    paths = [str(directory / activation), os.environ.get("PYTHONPATH", "")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


@pytest.fixture
def run_path(tmp_path):
    model = {"family": "custom", "factory": "lab_model:create_stages"}
    return write_run(tmp_path, steps=1_000_000, model=model)


def test_stored_run_rejects_other_source(tmp_path, run_path):
    original, edited = write_module(tmp_path, "ReLU"), write_module(tmp_path, "Tanh")
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 1]
    run_cli(*reference, environment=original)
    result = run_cli(*reference, environment=edited, expected_status=2)
    assert "holds another run: factory_source is" in result.stderr
    verify = ["verify", tmp_path / "reference", "--recompute", 1]
    assert "model.factory" in run_cli(*verify, environment=edited, expected_status=1).stdout
    run_cli(*verify, environment=original)


@pytest.mark.parametrize("is_imported", [False, True])
@requires_cgroups
def test_worker_with_other_source_exits(tmp_path, monkeypatch, is_imported):
    model = {"family": "custom", "factory": "lab_model:create_stages", "source_files": ["lab_*.py"]}
    run_path = write_run(tmp_path, steps=1_000_000, model=model)
    original, edited = write_module(tmp_path, "ReLU"), write_module(tmp_path, "Tanh")
    for directory in [tmp_path / "ReLU", tmp_path / "Tanh"] * is_imported:
        (directory / "lab_model.py").rename(directory / "lab_stages.py")
        source = (
            "import lab_stages\ndef create_stages(model): return lab_stages.create_stages(model)\n"
        )
        (directory / "lab_model.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", original["PYTHONPATH"])
    monkeypatch.syspath_prepend(tmp_path / "ReLU")
    settings = MeshSettings(worker_counts=[1])
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
        directory = mesh.peers[0].directory
        run_cli("credential", directory, "--output", tmp_path / "credential")
        environment = {
            "BURSTMESH_PEER": load_peer_config(directory).listen,
            "BURSTMESH_CREDENTIAL": (tmp_path / "credential").read_text().strip(),
            "BURSTMESH_WORKER_ID": "remote",
        }
        result = subprocess.run(
            [sys.executable, "-m", "burstmesh.worker"],
            env=os.environ | environment | edited,
            capture_output=True,
            text=True,
            timeout=300,
        )
    assert (result.returncode, result.stdout) == (2, "")
    assert "model.factory = 'lab_model:create_stages' differs" in result.stderr


def test_digest_covers_the_defining_module_but_not_its_path_or_line_ends(tmp_path, monkeypatch):
    digests = []
    for index, source in enumerate((b"def f(): 1\n", b"def f(): 1\r\n", b"def f(): 2\n")):
        (package := tmp_path / f"lab_package_{index}").mkdir()
        (package / "__init__.py").write_text("from .stages import f\n")
        (package / "stages.py").write_bytes(source)
        monkeypatch.syspath_prepend(tmp_path)
        digests.append(hash_factory_source(f"{package.name}:f"))
    assert digests[0] == digests[1] != digests[2]
    with pytest.raises(InputError, match="'sys:exit': cannot read its source"):
        hash_factory_source("sys:exit")


IMPORTING_FACTORIES = {
    "statement": "from lab_blocks import Block\n",
    "transitive": "from lab_package import Block\n",
    "computed": "import importlib\nBlock = importlib.import_module('lab_' + 'blocks').Block\n",
}


@pytest.mark.parametrize("name", IMPORTING_FACTORIES)
def test_imported_module_is_compared_by_resumption_and_export(tmp_path, name):
    model = {"family": "custom", "factory": "lab_model:create_stages"}
    if name == "statement":
        run_path = write_run(tmp_path, model=model | {"source_files": ["lab_model", "lab_blocks"]})
    else:
        run_path = write_run(tmp_path, model=model, numerics_version=4)
    source = IMPORTING_FACTORIES[name] + SOURCE.replace("nn.{}", "Block")
    (tmp_path / "lab_model.py").write_text(source)
    (tmp_path / "lab_package").mkdir()
    (tmp_path / "lab_package/__init__.py").write_text("from .inner import Block\n")
    (tmp_path / "lab_package/inner.py").write_text(
        "def Block():\n import lab_blocks\n return lab_blocks.Block()\n"
    )
    blocks = "from torch import nn\nclass Block(nn.{}): pass\n"
    (tmp_path / "lab_blocks.py").write_text(blocks.format("ReLU"))
    environment = {"PYTHONPATH": str(tmp_path)}
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 1]
    run_cli(*reference, environment=environment)
    (tmp_path / "lab_blocks.py").write_text(blocks.format("Sigmoid"))
    for command in (reference, ["export", tmp_path / "reference", "--output", tmp_path / "model"]):
        result = run_cli(*command, environment=environment, expected_status=2)
        assert "factory_source.lab_blocks is" in result.stderr
    assert not (tmp_path / "model").exists()


def write_distribution(directory, package, **file_texts):
    (metadata := directory / f"{package}-1.0.dist-info").mkdir()
    texts = {"METADATA": f"Name: {package}\n", "top_level.txt": package, **file_texts}
    for name, text in texts.items():
        (metadata / name).write_text(text)


def hash_sources(directory, sources):
    """Return the digests for the factory lab:create_stages. Keys are paths under `directory`."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name, source in sources.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text(source)
            monkeypatch.syspath_prepend((directory / name).parent)
        return hash_imported_packages(["lab"], "lab", "create_stages")


@pytest.mark.parametrize("source", ["import required\n", "def load():\n import helper\n"])
def test_checkout_and_its_installation_have_equal_digests(tmp_path, source):
    sources = {"lab.py": "import blocks\n", "helper.py": "", "site-packages/required.py": ""}
    expected = hash_sources(tmp_path / "first", sources | {"blocks.py": source})
    (installed := tmp_path / "second/site-packages").mkdir(parents=True)
    write_distribution(installed, "blocks", **{"direct_url.json": "{}"})
    assert len(expected) == 3
    assert hash_sources(installed.parent, sources | {"site-packages/blocks.py": source}) == expected


@pytest.mark.parametrize(
    "file_texts",
    [
        {"direct_url.json": "{}"},
        pytest.param(
            {},
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="stored fingerprints have this rule"
            ),
        ),
    ],
)
def test_conditionally_imported_helpers_are_covered_wherever_they_are(tmp_path, file_texts):
    helpers = {"blocks.py": "def load():\n import lab_rotary\n", "lab_rotary.py": ""}
    sources = {"lab.py": "try: import blocks\nexcept ImportError: pass\n"}
    expected = hash_sources(tmp_path / "first", sources | helpers)
    (installed := tmp_path / "second/site-packages").mkdir(parents=True)
    for name, source in helpers.items():
        write_distribution(installed, name.removesuffix(".py"), **file_texts)
        sources[f"site-packages/{name}"] = source
    assert expected.keys() == {"lab", "blocks", "lab_rotary"}
    assert hash_sources(installed.parent, sources) == expected


def test_lazy_module_of_a_helper_is_covered_only_if_the_factory_uses_it(tmp_path):
    sources = {
        "lab.py": "from blocks import rotate as apply_rotation\n",
        "blocks/__init__.py": "if TYPE_CHECKING:\n from .rotary import rotate\n"
        " from .plots import draw\nelse:\n from . import loader\n",
        **{f"blocks/{name}.py": "" for name in ("rotary", "plots", "loader")},
    }
    digests = hash_sources(tmp_path, sources)
    for name, is_covered in (("rotary", True), ("loader", True), ("plots", False)):
        edited = sources | {f"blocks/{name}.py": "EDITED = True\n"}
        assert (hash_sources(tmp_path, edited) != digests) == is_covered


LOADING_FACTORIES = {
    "path": "spec = util.spec_from_file_location('vendored', Path(__file__).parent / 'blocks.py')\n"
    "spec.loader.exec_module(blocks := util.module_from_spec(spec))\n",
    "computed_name": "blocks = import_module(__name__ + '_blocks')\n",
}


@pytest.mark.parametrize("name", LOADING_FACTORIES)
def test_module_that_no_import_statement_names_is_covered(tmp_path, monkeypatch, name):
    module_name = f"lab_{name}"
    (tmp_path / f"{module_name}.py").write_text(
        "from importlib import import_module, util\nfrom pathlib import Path\n"
        + LOADING_FACTORIES[name]
        + SOURCE.replace("nn.{}", "blocks.create_block")
    )
    path = tmp_path / ("blocks.py" if name == "path" else f"{module_name}_blocks.py")
    path.write_text(source := "from torch import nn\ndef create_block(): return nn.ReLU()\n")
    monkeypatch.syspath_prepend(tmp_path)
    run = create_run(family="custom", factory=f"{module_name}:create_stages")
    fields = get_factory_fields.__wrapped__(run := replace(run, numerics_version=4))
    assert get_factory_fields.__wrapped__(run) == fields
    path.write_text(f"{source}EDITED = True\n")
    assert get_factory_fields.__wrapped__(run) != fields


def test_library_that_a_called_function_imports_is_covered(tmp_path):
    source = (
        "def create_stages(model):\n import direct\n return create_block()\n"
        "def create_block():\n from indirect import function\n"
        " try: import optional\n except ImportError: pass\n"
        "class Block:\n def forward(self):\n  import lazy\n def plot(self):\n  import unused\n"
    )
    names = ("direct", "indirect", "lazy", "optional", "unused")
    sources = {"lab.py": source} | {f"site-packages/{name}.py": "" for name in names}
    assert hash_sources(tmp_path, sources).keys() == {"lab", "direct", "indirect", "lazy"}


def test_optional_libraries_and_unused_modules_are_outside_the_digest(tmp_path, monkeypatch):
    sources = {
        "lab/root.py": "import os, torch, required\nfrom lab.settings import WIDTH\n"
        "def plot():\n import optional, absent, helper\n",
        "lab/settings.py": "WIDTH = 1\n",
        "lab/unused.py": "",
        "helper.py": "",
        "site-packages/optional.py": "",
        "site-packages/required/__init__.py": "from . import core\nimport optional\n",
        "site-packages/required/core.py": "def load():\n from . import backend\n",
        "site-packages/required/backend.py": "",
    }
    for name, source in sources.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(source)
    write_distribution(tmp_path / "site-packages", "required")
    for path in (tmp_path, tmp_path / "site-packages"):
        monkeypatch.syspath_prepend(path)
    covered_names = []
    for name, source in sources.items():
        digests = hash_imported_packages(["lab.root"], "lab")
        (tmp_path / name).write_text(f"{source}EDITED = True\n")
        covered_names += [name] * (hash_imported_packages(["lab.root"], "lab") != digests)
    assert digests.keys() == {"lab", "helper", "required"}
    assert set(sources) - set(covered_names) == {
        "lab/unused.py",
        "site-packages/optional.py",
        "site-packages/required/backend.py",
    }


def test_run_of_numerics_version_3_keeps_its_fingerprint(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples" / "custom_model")
    run = replace(
        create_run(family="custom", factory="gated_convolution:create_stages"), numerics_version=3
    )
    assert get_factory_fields(run) == {"factory_source": hash_factory_source(run.model.factory)}


def test_factory_whose_parameter_order_depends_on_the_process_is_refused(tmp_path, run_path):
    layers = "nn.Sequential(OrderedDict((name, nn.Linear(8, 8)) for name in set('abcdefgh')))"
    source = "from collections import OrderedDict\nprint('loading')\n" + SOURCE
    (tmp_path / "lab_model.py").write_text(source.replace("nn.{}()", layers))
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 0]
    result = run_cli(*reference, environment={"PYTHONPATH": str(tmp_path)}, expected_status=2)
    assert "factory_parameters differs between processes" in result.stderr


@pytest.mark.parametrize("seed", ["", "0"])
def test_factory_with_an_unseeded_embedding_row_is_refused(tmp_path, run_path, seed):
    (tmp_path / "lab_model.py").write_text(
        "import numpy as np\n"
        "from torch import nn\n"
        f"GENERATOR = np.random.default_rng({seed})\n"
        "def create_stages(model):\n"
        "    embedding = nn.Embedding(model.vocab_size + 1, 8)\n"
        "    embedding.weight.data[-1] = GENERATOR.normal()\n"
        "    return [embedding, nn.Linear(8, model.vocab_size)]\n"
    )
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 0]
    environment = {"PYTHONPATH": str(tmp_path)}
    result = run_cli(*reference, environment=environment, expected_status=0 if seed else 2)
    assert ("the initial weights differ between processes" in result.stderr) == (not seed)
    assert ("torch.empty" in result.stderr) == (not seed)


def test_factory_whose_buffer_depends_on_the_process_is_refused(tmp_path, run_path):
    block = (
        "class Block(nn.BatchNorm1d):\n"
        "    def __init__(self):\n"
        "        super().__init__(1)\n"
        "        self.running_mean += hash('offset') % 1000 / 100\n"
        "    def forward(self, hidden):\n"
        "        return hidden + self.running_mean\n"
    )
    (tmp_path / "lab_model.py").write_text(SOURCE.replace("nn.{}", "Block") + block)
    reference = ["reference", run_path, "--dir", tmp_path / "reference", "--until-step", 0]
    result = run_cli(*reference, environment={"PYTHONPATH": str(tmp_path)}, expected_status=2)
    assert "the logits differ between processes" in result.stderr
