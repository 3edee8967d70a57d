"""Finding this process's cgroup, and the ownership of the groups beneath it."""

import asyncio
import contextlib
import math
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest

from burstmesh.directory.memory_budget import get_command_memory_bytes, get_memory_limit_bytes
from burstmesh.launch import cgroups, memory_claims
from burstmesh.launch.caps import CgroupCaps
from burstmesh.launch.cgroups import V1_CONTROLLERS, Cgroup
from burstmesh.launch.host_plan import PILOT_BYTES, HostOption, HostPlan
from burstmesh.launch.memory_claims import MemoryClaim
from burstmesh.launch.pilot import Pilot
from tests.support.custom_models import requires_cgroups

FILL_PAGE_CACHE = """
import mmap, tempfile
with tempfile.TemporaryFile(dir="/var/tmp") as file:
    file.truncate(128 << 20)
    mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)[::4096]
"""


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


def write_files(directory, texts):
    for name, text in texts.items():
        (directory / name).write_text(f"{text}\n")


@pytest.mark.parametrize("is_own_limit", [False, True])
@pytest.mark.parametrize("version", [1, 2])
def test_only_a_kill_for_the_own_limit_is_an_exceeded_cap(tmp_path, version, is_own_limit):
    caps = CgroupCaps(Cgroup(version, {"memory": tmp_path}), 2 << 30)
    texts = {
        "memory.oom_control": "oom_kill 1",
        "memory.max_usage_in_bytes": (2 << 30) - 4096 if is_own_limit else 200 << 20,
        "memory.events": f"oom {int(is_own_limit)}\noom_kill 1",
    }
    write_files(tmp_path, texts)
    assert caps.is_out_of_memory("") == is_own_limit


@requires_cgroups
@pytest.mark.parametrize("is_own_limit", [False, True])
def test_kill_after_page_cache_has_filled_the_cap_is_attributed_to_its_limit(is_own_limit):
    def run_program(source):
        return subprocess.run(
            [sys.executable, "-S", "-c", source], preexec_fn=caps.enter
        ).returncode

    job = cgroups.get_own_cgroup().create_owned_child()
    caps = CgroupCaps(job.create_child("worker-a"), cap_bytes := 64 << 20)
    try:
        assert run_program(FILL_PAGE_CACHE) == 0
        assert (caps.cgroup.get_peak_memory_bytes() or cap_bytes) > cap_bytes - (1 << 20)
        job.set_memory_cap(2 * cap_bytes if is_own_limit else cap_bytes // 2)
        assert run_program(f"b'x' * {cap_bytes}") == -signal.SIGKILL
        assert caps.cgroup.get_oom_kill_count()
        assert caps.is_out_of_memory("") == is_own_limit
    finally:
        caps.release()
        job.remove()


@pytest.mark.parametrize(
    ("delegated", "enabled"), [("memory pids", "+memory"), ("cpu memory", "+memory +cpu")]
)
def test_delegated_memory_controller_suffices_for_a_cgroup(
    tmp_path, monkeypatch, delegated, enabled
):
    write_files(tmp_path, {"cgroup.controllers": delegated, "cgroup.procs": ""})
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {"": tmp_path})
    child = cgroups.get_own_cgroup().create_child("worker-a")
    assert (child.version, child.has_cpu_controller) == (2, "cpu" in delegated)
    assert (tmp_path / "cgroup.subtree_control").read_text() == enabled
    write_files(tmp_path, {"cgroup.controllers": "cpu pids"})
    with pytest.raises(OSError, match="memory controller is not delegated"):
        cgroups.get_own_cgroup()


def test_memory_high_limits_a_budget_but_caps_no_worker(tmp_path, monkeypatch):
    (own := tmp_path / "service").mkdir()
    write_files(tmp_path, {"memory.max": "max", "memory.high": 400 << 20})
    write_files(own, {"memory.max": 3 << 30, "memory.high": "max"})
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {"": own})
    assert get_memory_limit_bytes() == 400 << 20
    assert cgroups.read_enclosing_memory_limit(is_hard=True) == 3 << 30


@pytest.mark.parametrize(
    ("controller", "limit_name", "statistics"),
    [
        ("", "memory.max", "anon {0}\nfile {1}\nshmem {0}"),
        (
            "memory",
            "memory.limit_in_bytes",
            "shmem 0\ntotal_cache {1}\ntotal_rss {0}\ntotal_shmem {0}",
        ),
    ],
)
def test_pilots_and_commands_leave_what_other_processes_hold(
    tmp_path, monkeypatch, controller, limit_name, statistics
):
    write_files(tmp_path, {limit_name: 2 << 30, "memory.stat": statistics.format(3 << 28, 1 << 30)})
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {controller: tmp_path})
    monkeypatch.setattr("burstmesh.directory.memory_budget.read_resident_bytes", lambda _: 1 << 20)
    monkeypatch.setattr(memory_claims, "MACHINE_PATH", tmp_path / limit_name)
    with contextlib.closing(MemoryClaim()) as claim:
        assert claim.read_available_bytes() == 512 << 20
        pilot, plan = Mock(_memory_claim=claim, _available_bytes=math.inf), Mock(options=())
        Pilot._choose_roles(pilot, plan)
    assert plan.choose_roles.call_args.args[1] == (512 << 20) - PILOT_BYTES
    assert get_command_memory_bytes() == 513 << 20


def test_a_pilot_keeps_its_roles_when_another_pilot_leaves():
    pilot, plan = Mock(_available_bytes=math.inf), Mock(options=())
    for size in (3, 1, 3):
        pilot._memory_claim.read_available_bytes.return_value = PILOT_BYTES + size
        Pilot._choose_roles(pilot, plan)
    assert [call.args[1] for call in plan.choose_roles.call_args_list] == [3, 1, 1]


@pytest.fixture
def create_claim(tmp_path, monkeypatch):
    """The claims share a cgroup whose limit leaves 1,000 bytes beside two pilots."""
    write_files(tmp_path, {"memory.max": 2 * PILOT_BYTES + 1000, "memory.stat": "anon 0"})
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {"": tmp_path})
    monkeypatch.setattr(memory_claims, "MACHINE_PATH", tmp_path / "absent")
    with contextlib.ExitStack() as cleanups:
        cleanups.enter_context(cgroups._lock_directory(tmp_path))  # As its owner does.
        yield lambda: cleanups.enter_context(contextlib.closing(MemoryClaim()))


def test_one_of_two_pilots_that_claim_at_once_keeps_the_roles_that_fit(create_claim, monkeypatch):
    def run_pilot(claim):
        def read_available_bytes():
            available_bytes = MemoryClaim.read_available_bytes(claim)
            with contextlib.suppress(threading.BrokenBarrierError):
                reads.wait(timeout=0.5)  # Unless the other is excluded, both read before a claim.
            return available_bytes

        claim.read_available_bytes = read_available_bytes
        pilot = Pilot.__new__(Pilot)
        pilot._settings = Mock(worker_count=2, adds_aggregators=True)
        pilot._memory_claim, pilot._available_bytes = claim, math.inf
        pilot._has_cpu_set, pilot._last_warnings = True, {}
        for _ in range(3):
            polls.wait(timeout=60)
            asyncio.run(pilot._adopt_plan(HostPlan((HostOption(("aggregator",), 600, 0),))))
        return pilot._planned_roles

    monkeypatch.setattr(memory_claims, "LOCK_TIMEOUT_S", 60)
    reads, polls = threading.Barrier(2), threading.Barrier(2)
    with ThreadPoolExecutor(2) as threads:
        roles = sorted(threads.map(run_pilot, [create_claim(), create_claim()]))
    assert roles == [(), ("aggregator",)]


def test_a_pilot_that_is_paused_with_the_lock_blocks_no_other(create_claim):
    async def claim_memory():
        async with paused.lock_limits(), asyncio.timeout(60), other.lock_limits():
            other.set_claimed_bytes(1000)

    paused, other = create_claim(), create_claim()
    asyncio.run(claim_memory())
    assert paused.read_available_bytes() == 2 * PILOT_BYTES


def test_claims_on_the_machine_do_not_depend_on_the_mount_of_proc():
    command = ["unshare", "--pid", "--fork", "--mount-proc", "stat", "-Lc", "%d %i"]
    result = subprocess.run([*command, memory_claims.MACHINE_PATH], capture_output=True, text=True)
    if result.returncode or not os.path.exists("/proc/self/ns/time"):
        pytest.skip("needs a new PID namespace, and time namespaces")
    status = memory_claims.MACHINE_PATH.stat()
    assert result.stdout.split() == [str(status.st_dev), str(status.st_ino)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file is common to both")
def test_pilots_in_separate_time_namespaces_see_each_others_claims(tmp_path, monkeypatch):
    monkeypatch.setattr(cgroups, "_find_own_directories", dict)
    with contextlib.ExitStack() as cleanups:
        claims = []
        for name in "ab":
            (tmp_path / name).touch()
            monkeypatch.setattr(memory_claims, "MACHINE_PATH", tmp_path / name)
            claims.append(cleanups.enter_context(contextlib.closing(MemoryClaim())))
        free_bytes = claims[0].read_available_bytes()
        claims[1].set_claimed_bytes(100)
        assert claims[0].read_available_bytes() == free_bytes - 100


@pytest.mark.parametrize("is_cgroup", [False, True])
def test_pilots_that_start_together_divide_their_limit(tmp_path, monkeypatch, is_cgroup):
    write_files(tmp_path, {"memory.max": 1000, "memory.high": 1000, "memory.stat": "anon 100"})
    directories = {"": tmp_path} if is_cgroup else {}
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: directories)
    machine_path = tmp_path / ("absent" if is_cgroup else "memory.stat")
    monkeypatch.setattr(memory_claims, "MACHINE_PATH", machine_path)
    first, second, third = MemoryClaim(), MemoryClaim(), MemoryClaim()
    free_bytes = first.read_available_bytes()
    assert free_bytes == 900 or not is_cgroup
    for claim, byte_count in ((first, 700), (first, 500), (second, 200)):
        claim.set_claimed_bytes(byte_count)
    available = [claim.read_available_bytes() for claim in (first, second, third)]
    assert available == [free_bytes - 200, free_bytes - 500, free_bytes - 700]
    write_files(tmp_path, {"memory.stat": "anon 600"})
    with contextlib.closing(MemoryClaim()) as later:  # Used memory counts once.
        assert later.read_available_bytes() == (300 if is_cgroup else free_bytes - 700)
    first.close()
    second.set_claimed_bytes(0)
    assert third.read_available_bytes() == free_bytes
    second.close()
    third.close()


@requires_cgroups
def test_the_next_owner_kills_the_processes_of_a_dead_owners_workers():
    parent = cgroups.get_own_cgroup().create_owned_child()
    dead_owner = parent.create_owned_child()
    worker_cgroup = dead_owner.create_child("worker-a")
    child = subprocess.Popen(["sleep", "600"], preexec_fn=worker_cgroup.enter)
    try:
        parent.create_owned_child().remove()
        assert child.poll() is None
        dead_owner._locks.close()
        parent.create_owned_child().remove()
        assert child.wait(30) == -signal.SIGKILL
    finally:
        child.kill()
        child.wait()
        parent.remove()


def test_mount_points_may_have_any_name(tmp_path, monkeypatch):
    (tmp_path / "cgroup").write_bytes(b"0::/job\xe9\n")
    (tmp_path / "mountinfo").write_bytes(
        b"1 0 0:1 / /media/caf\xe9\x0c rw - tmpfs tmpfs rw\n"
        b"2 0 0:2 / /control\\040groups rw - cgroup2 cgroup2 rw\n"
    )
    monkeypatch.setattr(cgroups, "PROCESS_DIRECTORY", tmp_path)
    assert cgroups._find_own_directories() == {"": Path(os.fsdecode(b"/control groups/job\xe9"))}
