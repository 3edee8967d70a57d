"""Follows the commands and blocks of docs/pretraining.md, with a small model and three labs."""

import json
import re
import shlex
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pyarrow

from burstmesh.config.peer import load_peer_config
from burstmesh.data.tokenizer import train_tokenizer
from burstmesh.local.mesh import LocalPeer
from burstmesh.monitoring.status import fetch_status
from tests.support.deployment import reserve_address
from tests.support.meshes import wait_until, write_reference
from tests.support.running_peers import get_status, wait_for_progress
from tests.support.runs import CLI_COMMAND, append_text, list_checksums, run_cli

RECIPE_PATH = Path(__file__).parents[2] / "docs/pretraining.md"
SMALL_SETTINGS = {
    "layers": 1,
    "width": 64,
    "ffn_width": 64,
    "vocab_size": 300,
    "context_length": 16,
    "sequences": 6,
}
SUBSTITUTIONS = {
    "openai-community/gpt2": "./tokenizer.json",
    "/data/corpus": "copy",
    "0.0.0.0:9464": "127.0.0.1:0",
    "--workers 13": "--workers 1",
}


def read_blocks(language, substitutions):
    text = RECIPE_PATH.read_text()
    for old, new in substitutions.items():
        assert old in text
        text = text.replace(old, new)
    for key, value in SMALL_SETTINGS.items():
        text = re.sub(rf"^{key} = \d+", f"{key} = {value}", text, flags=re.MULTILINE)
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def write_crawl(directory):
    texts = [f"Document {index} has the square {index**2}." for index in range(20_000)]
    (directory / "crawl").mkdir()
    with pyarrow.output_stream(directory / "crawl/0.jsonl.zst", compression="zstd") as stream:
        stream.write("".join(json.dumps({"text": text}) + "\n" for text in texts).encode())
    train_tokenizer(texts, SMALL_SETTINGS["vocab_size"]).save(str(directory / "tokenizer.json"))


def test_three_labs_follow_the_recipe_and_all_compute(tmp_path, monkeypatch):
    def get_arguments(prefix, lab="", example_lab=""):
        """Return the recipe's first such command, as `lab` runs it in place of `example_lab`."""
        line = next(line for line in lines if line.startswith(f"burstmesh {prefix}"))
        line = line.replace(example_lab, lab)
        for name, address in addresses.items():
            line = line.replace(f"{name}.example.org:7000", address)
        return shlex.split(line, comments=True)[1:]

    def get_settings(prefix):
        return next(block for block in settings if block.startswith(prefix))

    def start_process(arguments):
        process = cleanups.enter_context(subprocess.Popen([*CLI_COMMAND, *arguments]))
        cleanups.callback(process.terminate)

    monkeypatch.chdir(tmp_path)
    addresses = {name: reserve_address() for name in ("ada", "bell", "curie")}
    directories = {name: tmp_path / "mesh" / name for name in addresses}
    lines = "".join(read_blocks("sh", SUBSTITUTIONS)).replace("\\\n", "").splitlines()
    settings = read_blocks("toml", SUBSTITUTIONS | {"0.0.0.0:7000": addresses["curie"]})
    write_crawl(tmp_path)
    run_cli(*get_arguments("prepare"))
    shutil.copytree("corpus", "copy")
    Path("run.toml").write_text(get_settings("steps") + get_settings("[[amendments]]"))
    for command in ("plan", "manifest", "init"):
        run_cli(*get_arguments(command))
    tokens = {
        name: run_cli(*get_arguments(f"invite mesh/ada {name}")).stdout.strip()
        for name in ("bell", "curie")
    }
    append_text(directories["ada"] / "peer.toml", get_settings("[launcher]"))
    append_text(directories["ada"] / "peer.toml", get_settings("[storage]"))

    with ExitStack() as cleanups:
        start_process(get_arguments("peer mesh/ada"))
        for name, token in tokens.items():
            arguments = [
                item.replace("TOKEN", token) for item in get_arguments("join", name, "bell")
            ]
            run_cli(*arguments[: arguments.index("--address") if name == "curie" else None])
            append_text(path := directories[name] / "peer.toml", get_settings("[launcher]"))
            if name == "curie":
                path.write_text(get_settings("listen") + path.read_text())
            run_cli(*get_arguments("doctor", name, "bell"))
            start_process(get_arguments("peer mesh/bell", name, "bell"))
        peers = [LocalPeer(directory, [], []) for directory in directories.values()]
        wait_until(lambda: all(map(get_status, peers)))
        for name, directory in directories.items():
            assert load_peer_config(directory).storage.keep_interval_steps == 512
            monkeypatch.chdir(directory)  # Each lab has its own file `credential`.
            run_cli(*get_arguments("credential", str(directory), "mesh/ada"))
            start_process(get_arguments("worker", name, "ada"))
        wait_until(lambda: all(m.worker_count for m in fetch_status(directories["ada"]).members))
        wait_for_progress(*peers)
    logs = [list_checksums(directory) for directory in directories.values()]
    reference = write_reference(tmp_path / "run.toml", "--until-step", max(map(len, logs)))
    assert all(log == list_checksums(reference)[: len(log)] for log in logs)
