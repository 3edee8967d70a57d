"""A custom model's run of numerics version 4, which declares no inputs, still resumes.

Commit 123f9b9 wrote stored-custom-run/peer with `--until-step 5`. Never regenerate it, and never
edit or reformat the two modules beside it: its fingerprint has their digests.
"""

import shutil
from pathlib import Path

from tests.support.custom_models import requires_cgroups
from tests.support.runs import append_text, list_checksums, run_cli
from tests.support.stored_runs import run_peer, write_vote_digest

FIXTURE_DIRECTORY = Path(__file__).with_name("stored-custom-run")
STEP_8_CHECKSUM = "f85f61d3c685390b7b2625041fabe004ed16a8e323c1a7108fe0b48ab3d00a48"
"""From the reference run of commit 123f9b9."""


@requires_cgroups
def test_stored_custom_run_resumes_with_its_checksums(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(FIXTURE_DIRECTORY), prepend=":")
    directory = shutil.copytree(FIXTURE_DIRECTORY / "peer", tmp_path / "peer")
    append_text(directory / "peer.toml", f'data.files = ["{FIXTURE_DIRECTORY}/tokens.bin"]')
    write_vote_digest(directory)
    assert "a starts after step 5" in run_peer(directory, 8)
    assert list_checksums(directory)[-1] == STEP_8_CHECKSUM
    assert "8 steps, intact" in run_cli("verify", directory, "--recompute", 2).stdout
