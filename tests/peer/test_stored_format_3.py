"""A data directory in format version 3 and numerics version 3 still opens and resumes.

format-3/ holds manifest.bin, data/ and the approval of a single peer named "a", which commit
ce3ffbc wrote with `snapshot_interval_steps` = 1 and `keep_interval_steps` = 3, after
`--until-step 7`. It has checkpoints of each kind and a committed amendment. Never regenerate it.
"""

import shutil
from hashlib import sha256
from pathlib import Path

import pytest

from burstmesh.storage.reader import StoredRun
from tests.support.runs import list_checksums, run_cli
from tests.support.stored_runs import run_peer, write_vote_digest

FIXTURE_DIRECTORY = Path(__file__).with_name("format-3")

# These two values are from commit ce3ffbc.
STEP_12_CHECKSUM = "d5cd8393ec81def51098e2a71f5ef477bf7356e6e2ca511c201eea87be86b46a"
STEP_3_EXPORT_HASH = "354d70d692225e42f9a5aecd18db1b6527f79c059c940f0f21aa462375ab6a3f"


@pytest.fixture
def peer_directory(tmp_path):
    run_cli("init", FIXTURE_DIRECTORY / "run.toml", "--dir", tmp_path, "--peer", "a=127.0.0.1:1")
    directory = tmp_path / "a"
    (directory / "peer.toml").write_text('name = "a"\n')  # Without `listen`, any free port.
    shutil.copytree(FIXTURE_DIRECTORY / "data", directory / "data")
    for name in ("manifest.bin", "amendment-approval.toml"):
        shutil.copy(FIXTURE_DIRECTORY / name, directory)
    write_vote_digest(directory)
    return directory


def test_stored_peer_is_intact_and_exports_a_kept_step(peer_directory, tmp_path):
    assert "7 steps, intact" in run_cli("verify", peer_directory).stdout
    assert StoredRun(peer_directory).list_kept_steps() == [1, 2, 3, 4, 6, 7]
    run_cli("export", peer_directory, "--step", 3, "--output", tmp_path / "model", "--no-tokenizer")
    weights = (tmp_path / "model/model.safetensors").read_bytes()
    assert sha256(weights).hexdigest() == STEP_3_EXPORT_HASH


def test_stored_peer_resumes_with_its_checksums(peer_directory):
    assert "a starts after step 7" in run_peer(peer_directory, 12)
    assert list_checksums(peer_directory)[-1] == STEP_12_CHECKSUM
    assert "12 steps, intact" in run_cli("verify", peer_directory, "--recompute", 5).stdout
    assert StoredRun(peer_directory).store.is_permanent_step(6)
