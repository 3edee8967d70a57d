"""An inviter that is restored from a backup made before all founders had joined."""

import shutil
import subprocess

import pytest

from tests.peer.test_joining import invite_lab, join_lab
from tests.support.deployment import reserve_address
from tests.support.running_peers import kill_peer
from tests.support.runs import CLI_COMMAND


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the backup lacks its use")
def test_used_token_admits_no_other_key(deployment, tmp_path):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    token, _ = (invite_lab(deployment, "a", name) for name in "bc")
    backup = shutil.copytree(deployment.directory / "a", tmp_path / "backup")
    inviter = deployment.start_peer("a", worker_count=0)
    join_lab(deployment, token, "b")
    kill_peer(inviter)
    shutil.rmtree(inviter.directory)
    backup.rename(inviter.directory)
    inviter.start()
    with pytest.raises(subprocess.CalledProcessError):
        subprocess.run([*CLI_COMMAND, "join", token, "--dir", tmp_path / "other"], check=True)
