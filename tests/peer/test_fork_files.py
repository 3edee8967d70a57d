"""The approvals and locations that `fork` writes for a lab."""

from pathlib import Path

from burstmesh.config.amendments import get_stream_locations
from burstmesh.config.corpus_root import find_corpus_root
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.directory.amendments import read_stream_locations
from tests.peer.test_approvals import approve_list, create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.support.decisions import load_amendment_approval, wait_for_logs
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, generate_tokens, list_checksums, run_cli

SOURCE_TABLE = """
[[amendments]]
from_step = 4
data.sources = [{{name = "default", weight = 1}}, {{name = "code", files = ["{}"], weight = 1}}]
"""


def is_waiting_for_approval(peer):
    expected = "a majority for one list of amendments"
    return (status := peer.get_status()) and status.step == 3 and expected in status.waiting_for


def test_lab_whose_log_ends_before_the_step_counts_for_the_first_step(tmp_path, caplog):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    with run_peers([first, second], until_step=3):
        pass
    holder, lagging = fork_peer(first, 3), fork_peer(late, 3, fetches=True)
    assert load_amendment_approval(lagging.directory) is None  # It may have missed a list.
    assert "first step may wait" in caplog.text
    # A first start needs all three members. The third approves no list, and then stops.
    third = fork_peer(second, 3)
    run_cli("amend", third.directory, "--withdraw")
    with run_peers([], until_step=4, other_peers=[holder, lagging]):
        with run_peers([third], until_step=3):
            wait_until(lambda: holder.has_step(3) and lagging.has_step(3))
        wait_until(lambda: all(map(is_waiting_for_approval, (holder, lagging))))
        assert not holder.has_step(4) and not lagging.has_step(4)
        # `amend` saves an approval, also for a run without amendments.
        run_cli("amend", lagging.directory)
        assert load_amendment_approval(lagging.directory).amendments == ()
        wait_until(lambda: holder.has_step(4) and lagging.has_step(4))
    assert list_checksums(lagging.directory) == list_checksums(holder.directory)


def test_fork_does_not_take_the_files_of_a_table_that_lost(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    paths = [tmp_path / "lost.bin", tmp_path / "committed.bin"]
    for seed, (peer, path) in enumerate(zip(peers, paths, strict=True)):
        generate_tokens(2000, 101, seed + 5).astype("uint16").tofile(path)
        approve_list(peer, SOURCE_TABLE.format(path))
    with run_peers(peers, until_step=1):
        pass
    run_cli("amend", first.directory, "--approve", load_amendment_approval(second.directory).digest)
    with run_peers(peers, until_step=3):
        pass
    assert len(list_checksums(first.directory)) == 3
    amendments = load_run_config(fork_peer(first, 3).directory / "run.toml").amendments
    assert get_stream_locations(amendments) == {"code": (str(paths[1]),)}


def test_fork_writes_no_path_below_the_private_corpus_into_its_run_config(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    root = Path(find_corpus_root(load_run_config(peer.directory / "run.toml")))
    generate_tokens(2000, 101, 5).astype("uint16").tofile(shared_path := root / "code.bin")
    approve_list(peer, SOURCE_TABLE.format(shared_path))
    with run_peers([peer], until_step=1):
        pass
    path = peer.directory / "peer.toml"
    path.write_text(f'corpus = "/private"\n{path.read_text()}')
    assert read_stream_locations(peer.directory) == {"code": ("/private/code.bin",)}
    directory = fork_peer(peer, 1).directory
    amendments = load_run_config(directory / "run.toml").amendments
    assert get_stream_locations(amendments) == {"code": (str(shared_path),)}
    assert read_stream_locations(directory) == {"code": ("/private/code.bin",)}


def test_fork_keeps_the_program_of_a_relative_launch_command(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    with run_peers([peer], until_step=1):
        pass
    path = peer.directory / "peer.toml"
    path.write_text(f'name = "{peer.name}"\n')
    append_text(path, '[launcher]\nkind = "command"\ncommand = ["./launch.sh", "{worker_id}"]\n')
    directory = fork_peer(peer, 1).directory
    launcher = load_peer_config(directory).launcher.resolve_paths(directory)
    program, argument = launcher.format_command("7", "")
    assert (program.replace("/./", "/"), argument) == (str(peer.directory / "launch.sh"), "7")


def test_approval_of_a_stopped_lab_counts_for_the_first_step(tmp_path):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    with run_peers([first, second], until_step=3):
        pass
    holder, stopped, lagging = (
        fork_peer(first, 3),
        fork_peer(second, 3),
        fork_peer(late, 3, fetches=True),
    )
    with run_peers([holder, stopped, lagging], until_step=3):
        wait_for_logs(holder.directory, stopped.directory, lagging.directory)
    assert load_amendment_approval(lagging.directory) is None
    with run_peers([holder, lagging], until_step=4):
        pass
