"""A data directory that release 0.1.0 wrote, in format version 1, still opens and resumes.

format-1/ holds manifest.bin and data/ of a single peer named "a", with `snapshot_interval_steps`
= 3, after `--until-step 5`. Never regenerate it: a new format version gets its own directory.
"""

import shutil
from pathlib import Path

from burstmesh.config.loader import load_run_config
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage import store
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import StoredRun, open_data, read_steps
from tests.support.runs import append_text, list_checksums, run_cli
from tests.support.stored_runs import create_version_2_peer, run_peer, write_vote_digest

FIXTURE_DIRECTORY = Path(__file__).with_name("format-1")
STEP_8_CHECKSUM = "44fc1617144256d1aa671343bd038de5fff770b72230f7b1e14a8b248df08ea1"
"""From the reference run of release 0.1.0."""


def create_peer_directory(tmp_path: Path) -> Path:
    directory = create_version_2_peer(FIXTURE_DIRECTORY / "run.toml", tmp_path)
    shutil.copy(FIXTURE_DIRECTORY / "manifest.bin", directory)
    shutil.copytree(FIXTURE_DIRECTORY / "data", directory / "data")
    write_vote_digest(directory)
    return directory


def check_resumption(directory: Path, last_step: int = 8) -> None:
    output = run_peer(directory, last_step)
    assert "a starts after step 5" in output
    assert read_steps(directory)[7].checksum == STEP_8_CHECKSUM, output


def test_peer_resumes_from_format_version_1(tmp_path: Path) -> None:
    directory = create_peer_directory(tmp_path)
    assert "5 steps, intact" in run_cli("verify", directory).stdout
    for step in (1, 2, 3):  # The peer must restore the snapshot, not replay from step 0.
        (directory / f"data/gradient-{step}").unlink()
    check_resumption(directory)


def test_peer_of_format_version_1_can_be_amended(tmp_path: Path) -> None:
    directory = create_peer_directory(tmp_path)
    amendment = "[[amendments]]\nfrom_step = 9\nsteps = 11\nbatch.sequences = 5\n"
    append_text(directory / "run.toml", amendment)
    run_cli("amend", directory)
    check_resumption(directory, 11)
    run_cli("reference", directory, "--dir", tmp_path / "reference")
    assert list_checksums(directory) == list_checksums(tmp_path / "reference")


def test_corpus_url_with_a_query_string_blocks_only_training(tmp_path: Path) -> None:
    """Release 0.1.0 accepted such URLs. CHANGELOG.md has the upgrade step."""
    directory = create_peer_directory(tmp_path)
    run_path, tokens_path = directory / "run.toml", str(FIXTURE_DIRECTORY / "tokens.bin")
    url = "http://127.0.0.1:1/tokens.bin?signature=1"
    run_path.write_text(run_path.read_text().replace(tokens_path, url))
    assert "step 5 " in run_cli("log", directory).stdout
    assert "5 steps, intact" in run_cli("verify", directory).stdout
    run_cli("export", directory, "--output", tmp_path / "model")
    assert "query string" in run_cli("peer", directory, expected_status=2).stderr
    (directory / "peer.toml").write_text(f'name = "a"\ndata.files = ["{tokens_path}"]\n')
    check_resumption(directory)


def test_log_of_format_version_1_is_archived_at_the_first_start(tmp_path, monkeypatch) -> None:
    shutil.copy(FIXTURE_DIRECTORY / "manifest.bin", tmp_path)
    shutil.copytree(FIXTURE_DIRECTORY / "data", tmp_path / "data")
    for step in (1, 2, 3):
        (tmp_path / f"data/gradient-{step}").unlink()
    expected_steps = read_steps(tmp_path)
    monkeypatch.setattr(store, "MAX_RECENT_LOG_BYTES", 0)
    run = load_run_config(FIXTURE_DIRECTORY / "run.toml", open_data(tmp_path)[1].run)
    run_reference(run, tmp_path, 1)
    assert (tmp_path / "data/log-archive").exists()
    steps = read_steps(tmp_path)
    assert (steps[:5], steps[-1].checksum) == (expected_steps, STEP_8_CHECKSUM)
    assert verify_directory(tmp_path)[2] == []


def test_verify_accepts_an_interrupted_download_of_format_version_1(tmp_path: Path) -> None:
    directory = create_peer_directory(tmp_path)
    run_reference(load_run_config(directory / "run.toml"), tmp_path / "reference", 1)
    records = list(map(StoredRun(tmp_path / "reference").store.log.read_record, (6, 7)))
    data, identity = open_data(directory)
    RecordLog(data, identity.fingerprint).append(records, 0.0)
    assert "step 7 was stored" in verify_directory(directory)[2][-1]
    (directory / "data/partial-snapshot-8").touch()
    assert verify_directory(directory)[1:] == (5, [])
