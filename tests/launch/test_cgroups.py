"""Finding this process's cgroup, and the ownership of the groups beneath it."""

import os
from pathlib import Path

from burstmesh.launch import cgroups
from burstmesh.launch.cgroups import V1_CONTROLLERS, Cgroup


def test_group_is_kept_while_its_owner_lives_whatever_its_process_id(tmp_path, monkeypatch):
    for controller in V1_CONTROLLERS:
        (tmp_path / controller).mkdir()
    parent = Cgroup(1, {controller: tmp_path / controller for controller in V1_CONTROLLERS})
    # As in two PID namespaces: both owners have one id, which /proc does not list.
    monkeypatch.setattr(os, "getpid", lambda: 1 << 30)
    first = parent.create_owned_child()
    cpu_set = first.create_child("cpu-set")
    parent.create_owned_child().remove()
    assert all(path.exists() for path in cpu_set.directories.values())
    first._locks.close()  # As the death of its owner does.
    parent.create_owned_child().remove()
    assert not list(tmp_path.glob("*/*"))


def test_mount_points_may_have_any_name(tmp_path, monkeypatch):
    (tmp_path / "cgroup").write_bytes(b"0::/job\xe9\n")
    (tmp_path / "mountinfo").write_bytes(
        b"1 0 0:1 / /media/caf\xe9\x0c rw - tmpfs tmpfs rw\n"
        b"2 0 0:2 / /control\\040groups rw - cgroup2 cgroup2 rw\n"
    )
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    assert cgroups._find_own_directories() == {"": Path(os.fsdecode(b"/control groups/job\xe9"))}
