"""A run of an earlier numerics version names the defects that affect its settings."""

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.directory.numerics_defects import warn_of_numerics_defects
from tests.support.custom_models import write_custom_run
from tests.support.runs import create_run, run_cli, write_run

MUON = {"name": "muon", "gradient_delay": 1, "gradient_resolution": 1024}
NEW_LENGTH = {
    "model": {"family": "llama"},
    "amendments": [{"from_step": 2, "model": {"context_length": 32}}],
}
SOURCES = [{"name": name, "files": [f"{name}.npy"], "weight": 1} for name in "ab"]
NEW_MIXTURES = {
    "data": {"files": None, "sources": SOURCES},
    "amendments": [
        {"from_step": step, "data": {"sources": [{"name": n, "weight": w} for n, w in weights]}}
        for step, weights in ((2, [("a", 2), ("b", 1)]), (3, [("a", 3), ("b", 1)]))
    ],
}
REMEDY = "run `burstmesh export`, and start a new run with that export as model.init_from"


@pytest.mark.parametrize(
    ("version", "settings", "expected_text"),
    [
        (5, {"optimizer": MUON | {"ns_steps": 6}}, "ns_steps = 6"),
        (5, {"optimizer": MUON | {"gradient_resolution": 16}}, "gradient_resolution = 16"),
        (5, {"optimizer": MUON | {"gradient_delay": 0}}, "clipping factor"),
        (5, {"optimizer": MUON}, "clipping factor"),
        (5, NEW_LENGTH, "false targets"),
        (5, NEW_MIXTURES, "starve a small source"),
        (4, {"amendments": [{"from_step": 2, "batch": {"sequences": 999}}]}, "larger batch"),
        (3, {}, "gradient spike"),
        (3, {"optimizer": {"eps": 1e-3}}, "eps = 0.001 inflates"),
        (2, {"optimizer": {"eps": 1e-20}}, "eps = 1e-20 can move"),
    ],
)
def test_defect_is_named_only_in_its_version(tmp_path, caplog, version, settings, expected_text):
    warn_of_numerics_defects(create_run(tmp_path, **settings))
    assert not caplog.text
    warn_of_numerics_defects(create_run(tmp_path, numerics_version=version, **settings))
    assert expected_text in caplog.text and REMEDY in caplog.text


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"optimizer": MUON | {"name": "adamw"}},
        {"optimizer": {"eps": 1e-3}},
        NEW_MIXTURES | {"amendments": NEW_MIXTURES["amendments"][:1]},
        NEW_LENGTH | {"data": {"document_masking": True, "separator_token_id": 0}},
    ],
)
def test_unaffected_run_gets_no_warning(tmp_path, caplog, settings):
    warn_of_numerics_defects(create_run(tmp_path, numerics_version=5, **settings))
    assert not caplog.text


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_rounded_init_from_is_named(tmp_path, monkeypatch, caplog, dtype):
    source = f"def create_typed_stages(model):\n    return [nn.Linear(2, 2).to(torch.{dtype})]\n"
    (tmp_path / "model.safetensors").touch()
    path = write_custom_run(tmp_path, monkeypatch, source, {"init_from": "."}, numerics_version=5)
    path.write_text(path.read_text().replace("create_stages", "create_typed_stages"))
    warn_of_numerics_defects(load_run_config(path))
    assert ("factory's dtype, as for 0.weight" in caplog.text) == (dtype == "bfloat16")


def test_resumed_commands_warn(tmp_path):
    local = "local", tmp_path / "run.toml", "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 1
    reference = "reference", tmp_path / "run.toml", "--dir", tmp_path / "run", "--processes", 1
    for settings, step in (({"numerics_version": 5}, 1), ({}, 2)):
        write_run(tmp_path, optimizer={"name": "muon"}, **settings)
        for arguments in (local, reference):
            assert run_cli(*arguments, "--until-step", step).stderr.count(REMEDY) == 1
    assert (tmp_path / "mesh/peer-0/peer.log").read_text().count(REMEDY) == 2
