"""A fork of a lone founder's log in which a record, perhaps a change of members, is lost."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.config.members import format_members, load_members
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.storage.files import create_directory
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.storage.reader import StoredRun
from tests.peer.test_fork_decisions import create_mesh
from tests.support.meshes import run_peers

FORK_STEP, LAST_STEP = 4, 8


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """Return the lone founder's directory, and three members of which it is the first."""
    (peer,) = create_mesh(tmp_path_factory.mktemp("lone"), [1]).peers
    with run_peers([peer], until_step=LAST_STEP):
        pass
    other = create_mesh(tmp_path_factory.mktemp("others"), [1, 0, 0]).peers[0]
    others = load_members(other.directory / "members.toml")[1:]
    return peer.directory, (*load_members(peer.directory / "members.toml"), *others)


@pytest.fixture
def create_parent(trained, tmp_path):
    def create_directory_with_changes(name, member_counts, lost_step):
        """Log `member_counts` by step, without `lost_step`. Pin the last change."""
        path, members = shutil.copytree(trained[0], tmp_path / name), trained[1]
        stored = StoredRun(path)
        entries = [stored.store.log.read_entry(step) for step in range(1, LAST_STEP + 1)]
        for index, entry in enumerate(entries):
            record = replace(
                entry.record, members=members[: member_counts.get(index + 1, 0)] or None
            )
            if index:
                record = replace(record, parent_hash=get_record_hash(entries[index - 1].record))
            entries[index] = replace(entry, record=record)
        for log_path in path.glob("data/log*"):
            log_path.unlink()
        log = RecordLog(create_directory(path / "data"), stored.identity.fingerprint)
        log.add_entries([entry for entry in entries if entry.record.step != lost_step])
        assert log.list_lost_steps() == ([lost_step] if lost_step else [])
        step = max(member_counts)
        (path / "members.toml").write_text(format_members(members[: member_counts[step]], step))
        return path

    return create_directory_with_changes


@pytest.mark.parametrize(
    "member_counts", [{2: 2}, {2: 2, 6: 3}, {2: 2, 6: 1}], ids=["pinned", "grown", "lone_again"]
)
def test_fork_is_refused_if_the_lost_record_has_added_a_member(
    create_parent, tmp_path, member_counts
):
    with pytest.raises(InputError, match="has lost step 2"):
        fork_run(create_parent("parent", member_counts, 2), FORK_STEP, tmp_path / "fork")


def test_fork_that_assumes_a_lone_member_is_not_the_fork_of_an_intact_log(create_parent, tmp_path):
    fork_ids = set()
    for lost_step in (None, 2):
        target = tmp_path / f"fork-{lost_step}"
        fork_run(create_parent(f"parent-{lost_step}", {6: 2}, lost_step), FORK_STEP, target)
        assert len(load_members(target / "members.toml")) == 1
        fork_ids.add(StoredRun(target).identity.fork_id)
    assert len(fork_ids) == 2
