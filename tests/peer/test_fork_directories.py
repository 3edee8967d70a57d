"""Where a fork can be written, and what its directory gives before it has fetched its step."""

import shutil
import subprocess
import sys

import pytest

from burstmesh import api
from burstmesh.directory.fork import fork_run
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.storage.reader import StoredRun
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers
from tests.support.runs import list_checksums, run_cli


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    peers = create_mesh(tmp_path_factory.mktemp("parent"), [1, 0]).peers
    with run_peers(peers, until_step=2):
        pass
    return peers[0].directory


def test_fork_that_has_not_fetched_its_step_exports_no_initial_weights(parent, tmp_path):
    fork, output = tmp_path / "fork", tmp_path / "export"
    fork_run(parent, 2, fork, fetches=True)
    result = run_cli("export", fork, "--output", output, expected_status=2)
    assert "has not fetched the state of step 2" in result.stderr
    with pytest.raises(InputError, match="has not fetched the state of step 2"):
        api.export_model(fork, output)
    assert not output.exists()
    assert api.list_kept_steps(fork) == []
    assert "holds step 0 until it has caught up" in run_cli("verify", fork, parent).stdout
    with pytest.raises(InputError, match="does not keep step 2"):
        fork_run(fork, 2, tmp_path / "second")


def test_fork_with_an_empty_log_exports_no_initial_weights(parent, tmp_path):
    fork = tmp_path / "fork"
    fork_run(parent, 2, fork)
    assert api.export_model(fork, tmp_path / "export") == 2
    stored = StoredRun(fork)
    shutil.rmtree(fork / "data")
    open_run(
        stored.identity.run, stored.layout, fork, member_count=2, fork_id=stored.identity.fork_id
    )
    with pytest.raises(InputError, match="has not fetched the state of step 2"):
        api.export_model(fork, tmp_path / "export")


@pytest.mark.parametrize("has_target", [True, False])
def test_fork_follows_a_symbolic_link(parent, tmp_path, has_target):
    link, target = tmp_path / "link", tmp_path / "disk" / "fork"
    if has_target:
        target.mkdir(parents=True)
    link.symlink_to(target)
    fork_run(parent, 2, link)
    assert link.is_symlink()
    assert list_checksums(target) == list_checksums(parent)


def test_fork_onto_a_mount_point_is_refused_before_any_write(parent, tmp_path):
    (target := tmp_path / "mount").mkdir()
    script = 'mount --bind "$0" "$0" && exec "$@"'
    prefix = ["unshare", "--mount", "--map-root-user", "sh", "-c", script, target]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("a bind mount needs root or user namespaces")
    command = [*prefix, sys.executable, "-m", "burstmesh", "fork", parent, "--step=2", "--dir"]
    modified_at = tmp_path.stat().st_mtime_ns
    result = subprocess.run([*command, target], capture_output=True, text=True)
    assert (result.returncode, "is a mount point" in result.stderr) == (2, True)
    assert tmp_path.stat().st_mtime_ns == modified_at
    subprocess.run([*command, target / "fork"], check=True)
    assert list_checksums(target / "fork") == list_checksums(parent)
