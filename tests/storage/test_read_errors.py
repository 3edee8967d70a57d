"""A read error is repaired like corruption, and destroys nothing that may be intact."""

import errno
import os
import random
import shutil

import pytest

from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage import reads
from burstmesh.storage.files import PAGE_BYTES, DiskDirectory, DiskFullError, WriteError
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.identity import read_identity
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reads import ReadError
from burstmesh.storage.recovery import recover_store
from burstmesh.storage.snapshots import compute_header
from burstmesh.storage.space import free_space
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.training.record import hash_bytes
from tests.storage.test_log import create_records
from tests.support.runs import create_run

STEP_COUNT = 70


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=STEP_COUNT, batch={"sequences": 1})
    run_reference(run, root / "reference", process_count=1)
    return run, root / "reference"


@pytest.fixture
def disk(trained):
    return SimulatedDisk({path.name: path.read_bytes() for path in trained[1].glob("data/*")})


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr(reads, "RETRY_DELAYS_S", (0.0, 0.0))


def start_process(disk, member_count=1):
    identity = read_identity(disk)

    def create_initial_state():
        raise AssertionError("an intact snapshot exists")

    layout = get_layout(identity.run)
    return recover_store(disk, layout, identity, create_initial_state, member_count)


def test_short_and_failed_reads_are_repeated(tmp_path, monkeypatch):
    (tmp_path / "a").write_bytes(b"0123456789")
    pread, sizes = os.pread, [3, 0, 1, 0]

    def read_partly(descriptor, size, offset):
        if not (size := sizes.pop(0) if sizes else size):
            raise OSError(errno.EIO, "Input/output error")
        return pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", read_partly)
    assert (DiskDirectory(tmp_path).read("a", 1, 99), sizes) == (b"123456789", [])


@pytest.mark.parametrize(("number", "is_damage"), [(errno.EIO, True), (errno.ENOMEM, False)])
def test_lasting_error_after_a_short_read_is_raised(tmp_path, monkeypatch, number, is_damage):
    def read_first_byte(descriptor, size, offset):
        if offset:
            raise OSError(number, os.strerror(number))
        return b"0"

    (tmp_path / "a").write_bytes(b"01")
    monkeypatch.setattr(os, "pread", read_first_byte)
    with pytest.raises(InputError, match=f"cannot read {tmp_path}/a") as caught:
        DiskDirectory(tmp_path).read("a", 0, 2)
    assert (caught.type is ReadError) == is_damage


@pytest.mark.parametrize("number", [errno.EROFS, errno.EMFILE, errno.ESTALE])
@pytest.mark.parametrize("function_name", ["pwrite", "unlink"])
def test_failed_change_can_be_repeated(tmp_path, monkeypatch, function_name, number):
    def raise_error(*_, **__):
        raise OSError(number, os.strerror(number))

    directory = DiskDirectory(tmp_path)
    monkeypatch.setattr(os, function_name, raise_error)
    with pytest.raises(WriteError, match=os.strerror(number)):
        directory.write("a", 0, b"1") if function_name == "pwrite" else directory.remove("a")


def test_subdirectory_of_the_data_directory_is_never_opened(trained, tmp_path, monkeypatch):
    directory = shutil.copytree(trained[1], tmp_path / "copy")
    (directory / "data/lost+found").mkdir()
    open_file = os.open

    def open_unless_private(path, *arguments, **options):
        if str(path).endswith("lost+found"):
            raise PermissionError(errno.EACCES, "Permission denied")
        return open_file(path, *arguments, **options)

    monkeypatch.setattr(os, "open", open_unless_private)
    assert open_run(trained[0], get_layout(trained[0]), directory).restored.head.step == STEP_COUNT
    assert verify_directory(directory)[2] == []


@pytest.mark.parametrize("member_count", [1, 3])
def test_unreadable_log_page_loses_only_its_records_and_only_while_it_lasts(disk, member_count):
    entry_bytes = disk.get_size("log") // STEP_COUNT
    disk.damage_page("log", PAGE_BYTES)
    store, restored = start_process(disk, member_count)
    assert restored.head.step == STEP_COUNT
    assert 0 < len(store.log.list_lost_steps()) <= PAGE_BYTES // entry_bytes + 2

    disk.heal_pages()
    store, restored = start_process(disk, member_count)
    assert (store.log.list_lost_steps(), store.log.held_step) == ([], STEP_COUNT)


def test_unreadable_log_tail_comes_back_once_it_is_readable(disk):
    disk.damage_page("log", disk.get_size("log") - 1)
    assert start_process(disk)[1].head.step < STEP_COUNT
    disk.heal_pages()
    assert start_process(disk)[1].head.step == STEP_COUNT


def test_power_loss_while_an_unreadable_log_is_replaced_loses_no_other_record(disk):
    contents, change_limit, has_finished = disk.copy_contents(), 0, False
    while not has_finished:
        disk, changes = SimulatedDisk(contents), iter(range(change_limit))
        disk.damage_page("log", PAGE_BYTES)
        log = RecordLog(disk, read_identity(disk).fingerprint)
        lost_steps, disk.before_change = log.list_lost_steps(), changes.__next__
        try:
            log.replace_unreadable_files()
            has_finished = True
        except StopIteration:
            pass
        disk.before_change = lambda: None
        disk.lose_power(random.Random(change_limit))
        store, restored = start_process(disk)
        assert restored.head.step == STEP_COUNT
        assert set(store.log.list_lost_steps()) <= set(lost_steps)
        # Most changes only add entries to the copy.
        change_limit += 10 if change_limit < 2 * (STEP_COUNT - len(lost_steps)) - 10 else 1
    assert change_limit > 10


def test_archiving_keeps_a_record_that_is_unreadable_at_present():
    disk, records = SimulatedDisk(), create_records(40, chunk_count=4)
    log = RecordLog(disk, bytes(32))
    log.append(records, 0.0)
    disk.damage_page("log", PAGE_BYTES)
    with pytest.raises(ReadError):
        log.archive_before(35, range(35))
    assert log.list_damaged_steps()
    disk.heal_pages()
    log.archive_before(35, range(35))
    assert [log.read_record(record.step) for record in records] == records


@pytest.mark.parametrize(
    ("name", "offset", "expected_steps"),
    [
        ("snapshot-64", -700, (48, STEP_COUNT)),
        ("snapshot-64", 0, (48, STEP_COUNT)),
        ("gradient-67", 0, (64, 66)),
        ("checkpoint-32", -700, (64, STEP_COUNT)),
        ("identity", 0, (64, STEP_COUNT)),
    ],
)
def test_member_starts_beside_an_unreadable_page(disk, name, offset, expected_steps):
    disk.damage_page(name, offset % disk.get_size(name))
    store, restored = start_process(disk, member_count=3)
    assert (restored.snapshot_step, restored.head.step) == expected_steps
    assert store.log.head.step == STEP_COUNT


def test_unreadable_vote_is_not_current(disk):
    digest_disk = SimulatedDisk()
    VoteFile(disk, digest_disk).write(b"vote")
    disk.damage_page("vote-1", 0)
    start_process(disk, member_count=3)
    assert not VoteFile(disk, digest_disk).is_current


def test_unreadable_gradient_is_served_as_missing(disk):
    store = start_process(disk)[0]
    digest = store.log.read_record(60).gradient_hashes[0]
    disk.damage_page("gradient-60", 0)
    assert store.gradients.read_chunk(60, digest) is None
    assert store.gradients.has_corrupt_chunk(60)


def test_append_keeps_the_returned_chunks_while_they_are_unreadable():
    disk, chunks = SimulatedDisk(), {hash_bytes(chunk): chunk for chunk in (b"voted", b"later")}
    voted, later = chunks.items()
    GradientFiles(disk).append_chunk(1, *voted)
    gradients = GradientFiles(disk)
    assert gradients.read_chunks(1) == dict([voted])
    disk.damage_page("gradient-1", 0)
    gradients.append_chunk(1, *later)
    disk.heal_pages()
    assert gradients.read_chunks(1) == chunks


@pytest.mark.parametrize("is_lasting", [False, True])
def test_unreadable_checkpoint_is_removed_only_after_the_disk_has_worked(disk, is_lasting):
    store, restored = start_process(disk)
    disk.damage_page("checkpoint-32", 0)
    for _ in range(2):
        store.scrub_checkpoints(64)
    assert (32 in store.corrupt_steps, "checkpoint-32" in disk.list_files()) == (True, True)

    if not is_lasting:
        disk.heal_pages()
    store.snapshots.write_state(restored.state)
    store.snapshots.finish(compute_header(restored.state))
    store.scrub_checkpoints(64)
    assert ("checkpoint-32" in disk.list_files()) != is_lasting


@pytest.mark.parametrize("member_count", [1, 3])
def test_start_on_a_full_disk_keeps_the_snapshots_that_are_unreadable(disk, member_count):
    def refuse_write(name, offset, data):
        raise DiskFullError(name)

    write, disk.write = disk.write, refuse_write
    for name in disk.list_files():
        if name.startswith(("snapshot-", "checkpoint-")):
            disk.damage_page(name, 0)
    for _ in range(6):
        with pytest.raises(DiskFullError):
            start_process(disk, member_count)
    disk.write = write
    disk.heal_pages()
    assert start_process(disk, member_count)[1].head.step == STEP_COUNT


@pytest.mark.parametrize("replacement", [None, "gradients", "download", "later_snapshot"])
def test_full_disk_removes_an_unreadable_snapshot_only_if_it_is_replaced(disk, replacement):
    store = start_process(disk)[0]
    step, verified_step = (32, 64) if replacement == "later_snapshot" else (64, 48)
    name = "checkpoint-32" if step == 32 else "snapshot-64"
    if replacement != "gradients":
        store.gradients.remove_step(60)
    disk.damage_page(name, 0)
    store.mark_corrupt(step)
    while free_space(store, verified_step, download_step=80 * (replacement == "download")):
        pass
    assert (name in disk.list_files()) == (replacement is None)
