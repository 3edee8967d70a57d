"""Relative paths, URLs with a login, and errors in tables with arbitrary keys."""

import glob
import os

import pytest

from burstmesh.config.locations import check_url, resolve_path, resolve_patterns
from burstmesh.config.peer import load_peer_config
from burstmesh.errors import InputError


def test_parent_of_a_linked_directory_is_that_of_its_target(tmp_path):
    (target := tmp_path / "scratch [1]/experiment").mkdir(parents=True)
    (link := tmp_path / "experiment").symlink_to(target)
    expected = f"{os.path.realpath(target.parent)}/corpus"
    assert resolve_path("../corpus", link) == expected
    assert resolve_path("corpus", link / "..") == expected
    assert resolve_path("experiment/../corpus", tmp_path) == expected
    assert resolve_patterns(["../corpus/*.npy"], link) == (f"{glob.escape(expected)}/*.npy",)


def test_other_links_and_resolved_patterns_stay(tmp_path):
    (link := tmp_path / "current [1]").symlink_to(tmp_path)
    assert resolve_path("./absent/../a.bin", link) == f"{link}/a.bin"
    patterns = resolve_patterns(["a/**/b?.npy", "a.bin", "*", "/*.bin"], link)
    prefix = glob.escape(str(link))
    assert patterns == (f"{prefix}/a/**/b?.npy", f"{prefix}/a.bin", f"{prefix}/*", "/*.bin")
    assert resolve_patterns(patterns, link / "other") == patterns


def test_password_of_an_email_login_is_rejected():
    with pytest.raises(InputError, match=r"^ftp://host:21/a: a URL must not contain credentials"):
        check_url("ftp://ada@lab.example:SECRET@host:21/a")
    check_url("sftp://ada@lab.example@host:22/a@b")


@pytest.mark.parametrize("value", ['[{files = "a.npy"}]', "1"])
def test_invalid_entry_of_sources_is_described(tmp_path, value):
    (tmp_path / "peer.toml").write_text(f'name = "a"\n[data]\nsources.default = {value}\n')
    with pytest.raises(InputError, match=r"an entry of data\.sources = \{'default': .*: expected"):
        load_peer_config(tmp_path)
