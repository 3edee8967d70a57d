import errno
import os

import pytest

from burstmesh.directory.unconfirmed_mark import UNCONFIRMED_MARK, remove_unconfirmed_mark


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o666])
def test_removal_keeps_the_mode_and_owner(tmp_path, mode):
    (path := tmp_path / "run.toml").write_text(f"{UNCONFIRMED_MARK}steps = 5\n")
    path.chmod(mode)
    if os.geteuid() == 0:
        os.chown(path, 1234, 5678)
    before = path.stat()
    remove_unconfirmed_mark(path)
    assert path.read_text() == "steps = 5\n"
    for field in ("st_mode", "st_uid", "st_gid"):
        assert getattr(path.stat(), field) == getattr(before, field)


def test_file_stays_unchanged_if_its_owner_cannot_be_kept(tmp_path, monkeypatch, caplog):
    def refuse_change(*arguments):
        raise PermissionError(errno.EPERM, "Operation not permitted")

    (path := tmp_path / "run.toml").write_text(UNCONFIRMED_MARK)
    monkeypatch.setattr(os, "fchown", refuse_change)
    remove_unconfirmed_mark(path)
    assert "Operation not permitted" in caplog.text
    assert (list(tmp_path.iterdir()), path.read_text()) == ([path], UNCONFIRMED_MARK)
