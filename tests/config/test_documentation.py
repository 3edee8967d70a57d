"""The reference pages name every config key, environment variable and command."""

import pkgutil
import re
from pathlib import Path

import msgspec
import pytest

from burstmesh.cli import commands
from burstmesh.config.members import Member
from burstmesh.config.peer import PeerConfig
from burstmesh.config.run import RunConfig
from burstmesh.config.toml import list_keys

ROOT = Path(__file__).parents[2]
CONFIGURATION = (ROOT / "docs/configuration.md").read_text()


@pytest.mark.parametrize(
    ("file_name", "struct_type"),
    [("run.toml", RunConfig), ("peer.toml", PeerConfig), ("members.toml", Member)],
)
def test_documented_keys_equal_actual_keys(file_name: str, struct_type: type) -> None:
    section = CONFIGURATION.split(f"\n## {file_name}\n")[1].split("\n## ")[0]
    documented_keys, prefix = set(), ""
    for table, key in re.findall(r"^### \[(\w+)\]|^\| `(\w+)` \|", section, re.MULTILINE):
        documented_keys.add(table or prefix + key)
        prefix = f"{table}." if table else prefix
    assert documented_keys == set(list_keys(msgspec.inspect.type_info(struct_type)))


def test_environment_variables_are_documented() -> None:
    source = "".join(path.read_text() for path in ROOT.glob("src/**/*.py"))
    pattern = re.compile(r"BURSTMESH_[A-Z_]+")
    assert set(pattern.findall(CONFIGURATION)) == set(pattern.findall(source))


def test_commands_are_documented() -> None:
    documented = re.findall(r"^\| `([\w-]+)", (ROOT / "docs/commands.md").read_text(), re.MULTILINE)
    modules = pkgutil.iter_modules(commands.__path__)
    assert {module.name.replace("_", "-") for module in modules} <= {*documented}
