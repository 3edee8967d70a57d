"""An export replaces only the files of an export, with the umask's modes, and leaves no others."""

import os
import signal
import subprocess
import sys

import pytest

from burstmesh.errors import InputError
from burstmesh.model.huggingface.output_files import MANIFEST_FILE_NAME, stage_export
from tests.model.test_export import create_tokenized_run, export_run, read_files
from tests.support.pretrained import CONFIGS, save_model
from tests.support.runs import create_run, run_cli, write_run

SIGNALED_COMMAND = """
import os, signal, sys
from burstmesh.cli.main import main

signal_number, remaining_count = int(sys.argv.pop(1)), int(sys.argv.pop(1))
rename = os.replace

def rename_and_signal(source, target):
    global remaining_count
    rename(source, target)
    remaining_count -= 1
    if not remaining_count:
        signal.raise_signal(signal_number)

os.replace = rename_and_signal
main()
"""


@pytest.mark.parametrize("has_export", [False, True])
@pytest.mark.parametrize(
    "name", ["vocab.json", "tokenizer.model", "additional_chat_templates/mine.jinja"]
)
def test_file_that_no_export_wrote_is_kept(tmp_path, name, has_export):
    run, output = create_tokenized_run(tmp_path), tmp_path / "model"
    if has_export:
        export_run(run, output)
    (output / name).parent.mkdir(parents=True, exist_ok=True)
    (output / name).write_text("the user's")
    before = read_files(output)
    with pytest.raises(InputError, match=f"holds {name}, which no export has listed"):
        export_run(run, output)
    assert read_files(output) == before
    assert (output / name).read_text() == "the user's"


@pytest.mark.parametrize("has_export", [False, True])
def test_model_that_transformers_saved_is_kept(tmp_path, has_export):
    run, output = create_run(tmp_path), tmp_path / "model"
    if has_export:
        export_run(run, output)
    save_model(output, CONFIGS["llama"])
    before = read_files(output)
    with pytest.raises(InputError, match=r"model\.safetensors, which no export has listed"):
        export_run(run, output)
    assert read_files(output) == before


def test_model_with_the_config_of_an_export_is_kept(tmp_path):
    run, output = create_tokenized_run(tmp_path), tmp_path / "model"
    (export_run(run, output) / MANIFEST_FILE_NAME).unlink()
    before = read_files(output)
    with pytest.raises(InputError, match=r"model\.safetensors.*which no export has listed"):
        export_run(run, output, has_tokenizer=False)
    assert read_files(output) == before


@pytest.mark.parametrize("umask", [0o077, 0o022])
def test_modes_follow_the_umask_in_a_shared_directory(tmp_path, umask):
    (output := tmp_path / "scratch").mkdir()
    output.chmod(0o1777)
    previous_umask = os.umask(umask)
    try:
        export_run(create_tokenized_run(tmp_path), output)
    finally:
        os.umask(previous_umask)
    assert {path.stat().st_mode & 0o777 for path in output.iterdir()} == {0o666 & ~umask}


def test_concurrent_export_is_refused(tmp_path):
    run, output = create_run(tmp_path), tmp_path / "model"
    with stage_export(output) as staging_directory:
        (staging_directory / "model.safetensors").write_text("first")
        with pytest.raises(InputError, match="in use by another burstmesh process"):
            export_run(run, output)
    assert (output / "model.safetensors").read_text() == "first"


@pytest.mark.parametrize(
    ("signal_number", "rename_count"),
    [(signal.SIGTERM, 5), (signal.SIGKILL, 1), (signal.SIGKILL, 5)],
)
def test_signal_leaves_no_staged_files(tmp_path, signal_number, rename_count):
    options = ("--dir", tmp_path / "run", "--processes", 1, "--until-step", 0)
    run_cli("reference", write_run(tmp_path), *options)
    arguments = ["export", tmp_path / "run", "--output", output := tmp_path / "model"]
    earlier = read_files(export_run(create_run(tmp_path, seed=2), output))
    command = [sys.executable, "-c", SIGNALED_COMMAND, int(signal_number), rename_count, *arguments]
    status = subprocess.run(list(map(str, command)), check=False).returncode
    if signal_number == signal.SIGTERM:
        assert (status, read_files(output)) == (130, earlier)
    else:
        assert status == -signal.SIGKILL
        assert list(output.glob(".*/*.safetensors"))
    run_cli(*arguments)
    assert read_files(output).keys() == earlier.keys()
