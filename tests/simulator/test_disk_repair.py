"""Running peers repair their files from each other, and escape from a full disk."""

import pytest

from burstmesh.storage.defects import find_file_defects
from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.storage.log_entries import LogEntry, StoredData, abbreviate_record, scan_entries
from burstmesh.testbed.simulator.peer import restore_state
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.simulation import PROGRESS_TIMEOUT_S
from tests.simulator.test_faulty_peers import start_simulation, wait_for_step

LONG_INTERVAL = {"snapshot_interval_steps": 64}


def train_mesh(member_count, step, **settings):
    simulation = start_simulation(member_count, steps=1000, **settings)
    wait_for_step(simulation, step, peers := list(simulation.peers.values()))
    return simulation, peers


def flip_byte(simulation, peer, name, offset):
    simulation.checker.record_disk_damage(peer)
    peer.disk.write(name, offset, bytes([peer.disk.read(name, offset, 1)[0] ^ 1]))
    peer.disk.sync(name)


def corrupt_entries(simulation, peer, name, step):
    for scanned in list(scan_entries(peer.disk, name)):
        if scanned.entry.record.step == step:
            flip_byte(simulation, peer, name, scanned.end - 1)


def corrupt_record(simulation, peer, step):
    for name in ("log-archive", "log", "log-copy"):
        corrupt_entries(simulation, peer, name, step)
    assert open_store(simulation, peer).log.read_record(step) is None


def open_store(simulation, peer):
    return restore_state(simulation.scenario, peer.disk)[0]


def list_names(peer, prefix):
    return [name for name in peer.disk.list_files() if name.startswith(prefix)]


def run_until(simulation, condition):
    assert simulation.world.run_until(condition, PROGRESS_TIMEOUT_S)


def change_members(simulation, kind, name=None):
    count = simulation.world.counters["membership_changed"]
    simulation.change_members(kind, name)
    run_until(simulation, lambda: simulation.world.counters["membership_changed"] > count)
    return simulation.checker.membership_step


def test_running_peer_fetches_its_corrupt_record():
    simulation, (peer, _) = train_mesh(2, 8)
    corrupt_record(simulation, peer, 3)
    run_until(simulation, lambda: simulation.world.counters["log_repair"])
    assert open_store(simulation, peer).log.list_lost_steps() == []


def test_peer_does_not_vote_while_a_lost_record_may_have_changed_the_members():
    simulation, (peer, *others) = train_mesh(3, 12, snapshot_interval_steps=4)
    for member in (peer, *others):
        member.stop()
    corrupt_record(simulation, peer, 3)
    peer.start()
    simulation.world.run_until(lambda: False, 5.0)
    assert peer.committed_step >= 12
    assert not peer.node.is_ready
    assert "the record of step 3" in peer.describe_state()
    for other in others:
        other.start()
    wait_for_step(simulation, peer.committed_step + 3, [peer, *others])
    assert open_store(simulation, peer).log.list_lost_steps() == []


def test_members_repair_different_records_from_each_other():
    simulation, peers = train_mesh(3, 12, snapshot_interval_steps=4)
    for peer, step in zip(peers, (1, 2, 3), strict=True):
        peer.stop()
        corrupt_record(simulation, peer, step)
        peer.start()
    wait_for_step(simulation, len(simulation.checker.records) + 3, peers)
    assert not any(open_store(simulation, peer).log.list_lost_steps() for peer in peers)


@pytest.mark.parametrize("is_header", [False, True])
def test_corrupt_permanent_checkpoint_is_repaired_from_another_member(is_header):
    simulation, (peer, _) = train_mesh(2, 10, keep_interval_steps=2)
    peer.stop()
    header_offset = 12 * simulation.scenario.layout.size
    flip_byte(simulation, peer, "permanent-checkpoint-2", 40 + is_header * header_offset)
    assert not open_store(simulation, peer).is_snapshot_intact(2)
    peer.start()
    run_until(simulation, lambda: open_store(simulation, peer).is_snapshot_intact(2))
    store = open_store(simulation, peer)
    assert not list(find_file_defects(store, store.log.held_step))


@pytest.mark.parametrize("stop_step", [5, 20], ids=["with_its_gradient", "pruned"])
@pytest.mark.usefixtures("allow_lone_changes")
def test_lone_member_with_a_lost_record_adds_a_member(stop_step):
    simulation, (peer,) = train_mesh(1, stop_step, snapshot_interval_steps=4)
    peer.stop()
    corrupt_record(simulation, peer, 3)
    peer.start()
    wait_for_step(simulation, stop_step, [peer])
    simulation.checker.update_bad_disks()
    step = change_members(simulation, "add")
    wait_for_step(simulation, step + 3, simulation.peers.values())
    for member in simulation.peers.values():
        member.stop()
        member.start()
    wait_for_step(simulation, step + 9, simulation.peers.values())


@pytest.mark.usefixtures("allow_lone_changes")
def test_lone_member_trains_on_without_the_record_that_made_it_lone():
    simulation, (peer, other) = train_mesh(2, 4, snapshot_interval_steps=16)
    step = change_members(simulation, "remove", other.name)
    assert step % 16
    wait_for_step(simulation, step + 17, [peer])
    peer.stop()
    corrupt_record(simulation, peer, step)
    for prefix in ("snapshot-", "checkpoint-"):  # These have a copy of the record.
        peer.disk.remove(f"{prefix}{step}")
    peer.start()
    wait_for_step(simulation, len(simulation.checker.records) + 3, [peer])
    assert open_store(simulation, peer).log.list_lost_steps() == [step]


def stop_after_member_change(kind, event_name):
    """Stop the remaining founder at `event_name` of the change's step, and any new member."""
    simulation, (peer, *others) = train_mesh(2 if kind == "remove" else 1, 4, **LONG_INTERVAL)
    simulation.change_members(kind, others[0].name if others else None)
    for member in simulation.peers.values():
        if member not in (peer, *others):
            member.stop()

    def stop_at_event(name):
        if name == event_name and peer.node.members.logged_membership_step:
            peer.stop()

    peer.on_event = stop_at_event
    run_until(simulation, lambda: peer.node is None)
    peer.on_event = lambda name: None
    log = open_store(simulation, peer).log
    assert log.head.step < LONG_INTERVAL["snapshot_interval_steps"]
    return simulation, peer, max(log.member_changes)


def resume_after_damage(simulation, peer, damage, step):
    if damage == "record":
        corrupt_record(simulation, peer, step)
    else:
        flip_byte(simulation, peer, f"gradient-{step}", 40)
    names = [member.name for member in peer.pinned_members]
    members = [simulation.peers[name] for name in names]
    for member in members:
        member.start()
    wait_for_step(simulation, len(simulation.checker.records) + 3, members)


@pytest.mark.parametrize("damage", ["record", "gradient"])
@pytest.mark.parametrize("kind", ["add", "remove"])
@pytest.mark.usefixtures("allow_lone_changes")
def test_damage_before_a_change_to_or_from_a_lone_member_costs_no_step(kind, damage):
    simulation, peer, step = stop_after_member_change(kind, "snapshot")
    resume_after_damage(simulation, peer, damage, step - 2)


@pytest.mark.usefixtures("allow_lone_changes")
def test_snapshot_of_a_member_change_is_repeated_after_a_write_error():
    simulation, (peer,) = train_mesh(1, 4, **LONG_INTERVAL)
    write, failed_names = peer.disk.write, []

    def fail_first_snapshot(name, offset, data):
        if name.startswith("partial-snapshot-") and not failed_names:
            failed_names.append(name)
            raise WriteError(name)
        write(name, offset, data)

    peer.disk.write = fail_first_snapshot
    simulation.change_members("add")
    for member in simulation.peers.values():
        if member is not peer:
            member.stop()
    run_until(simulation, lambda: list_names(peer, "snapshot-"))
    assert failed_names and peer.committed_step < LONG_INTERVAL["snapshot_interval_steps"]


@pytest.mark.usefixtures("allow_lone_changes")
def test_interrupted_snapshot_of_a_member_change_is_written_at_the_next_start():
    simulation, peer, step = stop_after_member_change("add", "snapshot_chunk")
    assert not list_names(peer, "snapshot-")
    peer.start()
    run_until(simulation, lambda: list_names(peer, f"snapshot-{step}"))


@pytest.mark.parametrize("kind", ["add", "remove"])
@pytest.mark.usefixtures("allow_lone_changes")
def test_damage_before_a_member_change_whose_snapshot_is_interrupted(kind):
    simulation, peer, step = stop_after_member_change(kind, "snapshot_chunk")
    resume_after_damage(simulation, peer, "record", step - 2)


@pytest.mark.parametrize("damage", ["record", "gradient"])
@pytest.mark.parametrize("distance", [0, 1, 3])
@pytest.mark.parametrize("kind", ["add", "remove"])
@pytest.mark.usefixtures("allow_lone_changes")
def test_damaged_step_up_to_a_member_change_is_computed_again(kind, distance, damage):
    simulation, peer, step = stop_after_member_change(kind, "snapshot_chunk")
    resume_after_damage(simulation, peer, damage, step - distance)


@pytest.mark.usefixtures("allow_lone_changes")
def test_adjacent_corrupt_records_before_a_member_change_whose_snapshot_is_interrupted():
    simulation, peer, step = stop_after_member_change("add", "snapshot_chunk")
    for lost_step in (step - 3, step - 2):
        corrupt_entries(simulation, peer, "log", lost_step)
    resume_after_damage(simulation, peer, "gradient", step - 2)


@pytest.mark.xfail(
    strict=True, raises=ViolationError, reason="the log names no hash for the first of two records"
)
@pytest.mark.usefixtures("allow_lone_changes")
def test_adjacent_records_without_a_copy_before_an_earlier_releases_growth():
    simulation, peer, step = stop_after_member_change("add", "snapshot_chunk")
    corrupt_record(simulation, peer, step - 3)
    resume_after_damage(simulation, peer, "record", step - 2)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("position", ["snapshot", "after_snapshot", "head"])
def test_member_catches_up_from_a_running_server_with_a_corrupt_record(position, is_restarted):
    simulation, (server, lagging, third) = train_mesh(3, 2, snapshot_interval_steps=8)
    lagging.stop()
    wait_for_step(simulation, 20, [server])
    third.stop()
    if is_restarted:  # It then has only the head's record in memory.
        server.stop()
        server.start()
    simulation.world.run_until(lambda: False, 5.0)
    head_step = server.committed_step
    assert head_step < 24
    step = {"snapshot": 16, "after_snapshot": 18, "head": head_step}[position]
    corrupt_record(simulation, server, step)
    server.has_unnoticed_corruption = position == "head"  # On disk, that step now looks unlogged.
    lagging.start()
    run_until(simulation, lambda: lagging.committed_step >= head_step)
    if is_restarted and position == "after_snapshot":  # Only `third` has that record.
        assert lagging.node.members.uncertain_step == step
        third.start()
    wait_for_step(simulation, head_step + 3, [server, lagging])


def test_restored_mesh_computes_steps_again_whose_records_are_abbreviated():
    simulation, peers = train_mesh(3, 5, snapshot_interval_steps=4)
    backups = [peer.disk.copy_contents() for peer in peers]
    wait_for_step(simulation, 12, peers)
    records = list(simulation.checker.records)
    for peer, backup in zip(peers, backups, strict=True):
        peer.stop(loses_power=True)
        simulation.checker.record_disk_damage(peer)
        peer.disk.replace_contents(backup)
        log = open_store(simulation, peer).log
        later_records = map(abbreviate_record, records[log.head.step :])
        log.add_entries([LogEntry(record, 0.0, StoredData.GRADIENT) for record in later_records])
        peer.start()
    wait_for_step(simulation, len(records), peers)


def test_permanent_step_is_marked_before_it_is_logged():
    simulation = start_simulation(1, steps=1000, snapshot_interval_steps=16, keep_interval_steps=5)
    (peer,) = simulation.peers.values()
    peer.on_event = lambda name: name == "commit" and peer.committed_step == 4 and peer.stop()
    run_until(simulation, lambda: peer.node is None)
    assert not list_names(peer, "snapshot-")
    peer.on_event = lambda name: None
    object.__setattr__(simulation.scenario, "keep_interval_steps", None)
    peer.start()
    wait_for_step(simulation, 40, [peer])
    run_until(simulation, lambda: "permanent-checkpoint-5" in peer.disk.list_files())


def get_bytes(peer, *prefixes):
    return sum(map(peer.disk.get_size, list_names(peer, prefixes)))


def test_snapshot_that_finds_the_disk_full_is_repeated_before_gradients_take_its_space():
    simulation, (peer,) = train_mesh(1, 33, snapshot_interval_steps=8)
    write, failed_names = peer.disk.write, []
    names = list_names(peer, ("checkpoint-", "snapshot-"))

    def write_if_space(name, offset, data):
        has_space = len(list_names(peer, ("checkpoint-", "snapshot-"))) < len(names) - 1
        if name.startswith("partial-snapshot-") and not has_space:
            failed_names.append(name)
            raise DiskFullError(name)
        write(name, offset, data)

    peer.disk.write = write_if_space
    wait_for_step(simulation, 47, [peer])
    assert "partial-snapshot-40" in failed_names
    assert max(open_store(simulation, peer).snapshots.list_steps()) >= 40
    assert list_names(peer, "checkpoint-")


def test_snapshot_gets_freed_space_before_gradients_take_it():
    simulation, (peer,) = train_mesh(1, 2, snapshot_interval_steps=8)
    write, failed_names = peer.disk.write, []

    def fail_first_snapshot(name, offset, data):
        if name == "partial-snapshot-8":
            failed_names.append(name)
            raise DiskFullError(name)
        write(name, offset, data)

    peer.disk.write = fail_first_snapshot
    run_until(simulation, lambda: list_names(peer, "snapshot-"))
    assert failed_names
    assert min(open_store(simulation, peer).snapshots.list_steps()) <= 10


def test_start_on_a_disk_that_refuses_every_write_frees_space():
    """A copy-on-write file system needs space even to write a file again."""
    simulation, (peer,) = train_mesh(1, 20, snapshot_interval_steps=4)
    # Without that snapshot, all removable files together leave no room for a new log-copy.
    run_until(simulation, lambda: list_names(peer, "verified-20-"))
    run_until(simulation, lambda: not list_names(peer, "gradient-16"))
    peer.stop()
    full_bytes, write = peer.disk.used_bytes - get_bytes(peer, "gradient-") - 1000, peer.disk.write

    def write_if_space(name, offset, data):
        if peer.disk.used_bytes > full_bytes:
            raise DiskFullError(name)
        write(name, offset, data)

    peer.disk.write = write_if_space
    older_count = len(list_names(peer, ("checkpoint-", "snapshot-"))) - 1
    peer.start()
    run_until(simulation, lambda: peer.node)
    assert 0 < len(list_names(peer, "checkpoint-")) < older_count


def test_full_disk_costs_a_leftover_partial_before_any_checkpoint():
    simulation, (peer,) = train_mesh(1, 49, snapshot_interval_steps=16)
    peer.stop()
    peer.disk.write("partial-snapshot-47", 0, bytes(8 * peer.disk.get_size("gradient-48")))
    peer.disk.capacity_bytes, names = peer.disk.used_bytes, list_names(peer, "checkpoint-")
    peer.start()
    wait_for_step(simulation, len(simulation.checker.records) + 3, [peer])
    assert not list_names(peer, "partial-snapshot-47")
    assert names and set(names) <= set(peer.disk.list_files())


def test_full_disk_costs_no_checkpoint_while_a_snapshot_is_about_to_allow_pruning():
    simulation, (peer,) = train_mesh(1, 15, snapshot_interval_steps=4)
    retention, names = peer.node.retention, []

    def free_space_during_snapshot(event_name):
        if event_name == "snapshot_chunk" and not names:
            names.extend(list_names(peer, "checkpoint-"))
            retention.free_space()

    peer.on_event = free_space_during_snapshot
    wait_for_step(simulation, 19, [peer])
    assert names and set(names) <= set(peer.disk.list_files())


def test_snapshot_that_a_kill_interrupts_is_made_up_before_the_next_interval_ends():
    simulation, (peer,) = train_mesh(1, 9, snapshot_interval_steps=8)
    peer.on_event = lambda name: name == "snapshot_chunk" and peer.stop()
    run_until(simulation, lambda: peer.node is None)
    assert "partial-snapshot-16" in peer.disk.list_files()
    peer.on_event = lambda name: None
    peer.start()
    wait_for_step(simulation, 23, [peer])
    assert 20 in open_store(simulation, peer).snapshots.list_all_steps()


@pytest.mark.parametrize("damage", ["snapshots", "record"])
def test_damaged_peer_on_a_full_disk_catches_up(damage):
    simulation, (peer, *others) = train_mesh(3, 23, snapshot_interval_steps=8)
    peer.stop()
    for name in list_names(peer, ("snapshot-", "checkpoint-")) if damage == "snapshots" else ():
        flip_byte(simulation, peer, name, 10)
    if damage == "record":
        corrupt_record(simulation, peer, 1)
    wait_for_step(simulation, 45, others)
    peer.disk.capacity_bytes = peer.disk.used_bytes
    peer.start()
    wait_for_step(simulation, len(simulation.checker.records), [peer])


@pytest.mark.parametrize("damaged_count", [1, 3])
def test_logs_that_lack_exactly_their_last_entry_get_the_same_record_again(damaged_count):
    """One member fetches it. If all lack it, a leader inherits it from their votes."""
    simulation = start_simulation(3, steps=8, snapshot_interval_steps=4)
    wait_for_step(simulation, 8, peers := list(simulation.peers.values()))
    run_until(simulation, lambda: all("snapshot-8" in peer.disk.list_files() for peer in peers))
    for peer in peers:
        peer.stop(loses_power=False)
    for peer in peers[:damaged_count]:
        simulation.checker.record_disk_damage(peer)
        peer.disk.truncate("log", list(scan_entries(peer.disk, "log"))[-1].offset)
        peer.disk.sync("log")
        assert open_store(simulation, peer).log.head.step == 7
    for peer in peers:
        peer.start()
    wait_for_step(simulation, 8, peers)
    for peer in peers:
        assert open_store(simulation, peer).log.read_record(8) == simulation.checker.records[7]
