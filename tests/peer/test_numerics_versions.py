"""A stored run keeps numerics version 2 in every command, and a new run has version 7.

format-2/ holds manifest.bin and data/ of a single peer named "a", which commit b4e17e2 wrote with
`snapshot_interval_steps` = 3, after `--until-step 5`. The run has all that differs between the
versions: a mixture, clipping, and a base model with a `pad_token_id`. Never regenerate it.
"""

import shutil
from hashlib import sha256
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh import api
from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from tests.support.runs import append_text, list_checksums, run_cli
from tests.support.stored_runs import (
    create_version_2_peer,
    remove_version_3_keys,
    run_peer,
    write_vote_digest,
)

FIXTURE_DIRECTORY = Path(__file__).with_name("format-2")
RUN_PATH = FIXTURE_DIRECTORY / "run.toml"
AMENDMENT = "[[amendments]]\nfrom_step = 9\nsteps = 11\nbatch.sequences = 7\n"

# These four values are from commit b4e17e2.
STEP_8_CHECKSUM = "0b27e9fadfed335ffb5cbf45f9816d7dbf5493b1ac5c77522277a1cf841c7c97"
AMENDED_STEP_11_CHECKSUM = "05cf71825e3816542bd50f88360152abc9187490e7ecc4ff441d6a0ea80cad8d"
STEP_5_EXPORT_HASH = "4aba17f4b940399f34e44f1d513053ce6592881321096456be1005ea73c8ae73"
STEP_6_ROWS = [
    [8, 10, 2, 8, 1],
    [1, 2, 4, 1, 1],
    [1, 3, 9, 0, 1],
    [9, 5, 1, 2, 10],
    [3, 2, 8, 8, 9],
]

VERSION_3_STEP_8_CHECKSUM = "d73f9bbd6747e88f0dcf1e0fe11a0a17a1f5dfdf2172109f2c4b47840df0407c"
VERSION_4_STEP_8_CHECKSUM = "9daf4494157e0497386c1c4203b5cd19f18495120f0cec78c02403c49c20a5b8"


def copy_stored_data(directory: Path) -> Path:
    shutil.copytree(FIXTURE_DIRECTORY / "data", directory / "data")
    shutil.copy(FIXTURE_DIRECTORY / "manifest.bin", directory)
    write_vote_digest(directory)
    return directory


@pytest.fixture
def peer_directory(tmp_path):
    return copy_stored_data(create_version_2_peer(RUN_PATH, tmp_path))


def test_new_run_has_version_4(tmp_path):
    run_cli("reference", RUN_PATH, "--dir", tmp_path, "--processes", 1)
    assert list_checksums(tmp_path)[-1] == VERSION_4_STEP_8_CHECKSUM


def test_reference_run_keeps_its_version_without_an_intact_identity(tmp_path):
    (copy_stored_data(tmp_path) / "data/identity").write_bytes(b"corrupt")
    run_cli("reference", RUN_PATH, "--dir", tmp_path, "--processes", 1)
    assert list_checksums(tmp_path)[-1] == STEP_8_CHECKSUM


@pytest.mark.parametrize("uses_api", [False, True])
def test_local_mesh_of_version_3_resumes_from_the_original_config(tmp_path, uses_api):
    run = replace(api.load_config(RUN_PATH), numerics_version=3)
    api.run_local_mesh(run, tmp_path, peer_count=1, worker_count=1, until_step=4)
    if uses_api:
        api.run_local_mesh(api.load_config(RUN_PATH), tmp_path, worker_count=1)
    else:
        run_cli("local", RUN_PATH, "--dir", tmp_path, "--peers", 1, "--workers", 1)
    assert list_checksums(tmp_path / "peer-0")[-1] == VERSION_3_STEP_8_CHECKSUM


def test_stored_peer_exports_resumes_and_is_amended_and_recomputed(peer_directory, tmp_path):
    assert "5 steps, intact" in run_cli("verify", peer_directory).stdout
    run_cli("export", peer_directory, "--output", tmp_path / "model", "--no-tokenizer")
    weights = (tmp_path / "model/model.safetensors").read_bytes()
    assert sha256(weights).hexdigest() == STEP_5_EXPORT_HASH
    append_text(peer_directory / "run.toml", AMENDMENT)
    run_cli("amend", peer_directory)
    assert "a starts after step 5" in run_peer(peer_directory, 11)
    checksums = list_checksums(peer_directory)
    assert (checksums[7], checksums[10]) == (STEP_8_CHECKSUM, AMENDED_STEP_11_CHECKSUM)
    run_cli("verify", peer_directory, "--recompute", 7)


@pytest.mark.parametrize("file_name", ["", "run.toml"])
def test_reference_and_batch_repeat_a_stored_peer(peer_directory, tmp_path, file_name):
    source, reference = peer_directory / file_name, tmp_path / "reference"
    run_cli("reference", source, "--dir", reference, "--processes", 1)
    assert list_checksums(reference)[-1] == STEP_8_CHECKSUM
    run_cli("verify", peer_directory, reference)
    run_cli("batch", source, "--step", 6, "--output", tmp_path / "batch.npy")
    assert np.load(tmp_path / "batch.npy").tolist() == STEP_6_ROWS


def test_stored_reference_run_and_its_fork_resume_from_the_original_config(tmp_path):
    directory = copy_stored_data(tmp_path / "reference")
    run_cli("fork", directory, "--step", 3, "--dir", tmp_path / "fork")
    for path in (directory, tmp_path / "fork"):
        run_cli("reference", RUN_PATH, "--dir", path, "--processes", 1)
        assert list_checksums(path)[-1] == STEP_8_CHECKSUM


def test_fork_of_a_stored_peer_keeps_version_2(peer_directory, tmp_path):
    run_cli("fork", peer_directory, "--step", 3, "--dir", tmp_path / "fork")
    assert "a starts after step 3" in run_peer(tmp_path / "fork", 8)
    assert list_checksums(tmp_path / "fork")[-1] == STEP_8_CHECKSUM


def test_peer_without_data_keeps_version_2(tmp_path):
    directory = create_version_2_peer(RUN_PATH, tmp_path)
    run_peer(directory, 8)
    assert list_checksums(directory)[-1] == STEP_8_CHECKSUM


@pytest.mark.parametrize("uses_api", [False, True])
def test_local_mesh_resumes_from_the_original_config(tmp_path, uses_api):
    run_cli("init", RUN_PATH, "--dir", tmp_path, "--peer", "peer-0=127.0.0.1:1")
    remove_version_3_keys(tmp_path / "peer-0")
    (tmp_path / "peer-0/peer.toml").write_text('name = "peer-0"\n')
    if uses_api:
        api.run_local_mesh(api.load_config(RUN_PATH), tmp_path, worker_count=1)
    else:
        run_cli("local", RUN_PATH, "--dir", tmp_path, "--peers", 1, "--workers", 1)
    assert list_checksums(tmp_path / "peer-0")[-1] == STEP_8_CHECKSUM


def test_joining_lab_takes_the_version_of_the_founders(peer_directory, tmp_path):
    founders_path = peer_directory / "founders.toml"
    run_cli("init", RUN_PATH, "--dir", tmp_path, "--peer", "b", "--founders", founders_path)
    run_cli("reference", tmp_path / "b", "--dir", tmp_path / "reference", "--processes", 1)
    run_cli("verify", peer_directory, tmp_path / "reference")
    (tmp_path / "stated.toml").write_text("numerics_version = 3")
    with pytest.raises(
        InputError, match=r"numerics_version = 3, but .*founders\.toml has version 2"
    ):
        load_run_config(tmp_path / "stated.toml", founders_path=founders_path)


def test_new_peer_keeps_version_4_if_its_run_config_is_replaced(tmp_path):
    run_cli("init", RUN_PATH, "--dir", tmp_path, "--peer", "a=127.0.0.1:1")
    run_path, founders_path = tmp_path / "a/run.toml", tmp_path / "a/founders.toml"
    expected, founders = load_run_config(run_path), founders_path.read_text()
    remove_version_3_keys(tmp_path / "a")
    founders_path.write_text(founders)
    assert load_run_config(run_path) == expected
    assert (expected.numerics_version, expected.model.pad_token_id) == (7, 1)
