"""The `peer` role: a new peer from the bundle, with a record of its commits and its status."""

import argparse
import math
import shutil
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.machines.bundle import get_peer_directory, load_bundle, load_bundle_run
from benchmarks.machines.firewall import drop_inbound_connections
from benchmarks.machines.processes import POLL_INTERVAL_S, Sampler, run_child
from benchmarks.machines.records import Commit, append_record, create_role_directory
from burstmesh.local.mesh import LocalPeer
from burstmesh.model.engines import get_layout
from burstmesh.monitoring import timeline
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import StepReader
from burstmesh.testbed import faulty_peer


def run_peer(arguments: argparse.Namespace) -> None:
    """Run until the last measured step or `--time-limit`, then remove the peer's data."""
    bundle = load_bundle(arguments.bundle)
    copy_directory = arguments.directory / f"machine-{arguments.index}"
    shutil.rmtree(copy_directory, ignore_errors=True)
    shutil.copytree(arguments.bundle, copy_directory)
    directory = get_peer_directory(copy_directory, arguments.index)
    shutil.rmtree(get_vote_digest_path(directory), ignore_errors=True)
    results = create_role_directory(arguments, directory.name)
    for name in ("peer.log", "metrics.jsonl"):
        (directory / name).symlink_to(results / name)
    (results / timeline.DIRECTORY_NAME).mkdir()
    (directory / timeline.DIRECTORY_NAME).symlink_to(results / timeline.DIRECTORY_NAME)
    # The last measured step overlaps as many following steps as the others do.
    peer = LocalPeer(directory, (), [f"--until-step={bundle.last_step + 1 + bundle.is_pipelined}"])
    kill_step = dict(arguments.kill_peer).get(arguments.index)
    command = [faulty_peer.__name__, "{}"] if kill_step else ["burstmesh", "peer"]
    peer.command = [arguments.python, "-m", *command]
    status_command = [arguments.python, "-m", "burstmesh", "status", "--json", "--watch"]
    sampler = Sampler(results, arguments.interface)
    try:
        with ExitStack() as stack:
            if not bundle.has_address(index := arguments.index):
                is_symmetric = index >= len(bundle.peer_addresses) - arguments.symmetric_nats
                stack.enter_context(drop_inbound_connections(bundle, index, is_symmetric))
            peer.start()
            status_path = results / "status.jsonl"
            stack.enter_context(run_child([*status_command, str(directory)], status_path))
            if _record_commits(arguments, peer, sampler, results, kill_step):
                time.sleep(arguments.linger)
    finally:
        peer.send_signal(signal.SIGTERM)
        peer.wait_for_exit()
        shutil.rmtree(get_vote_digest_path(directory), ignore_errors=True)
        if not arguments.keep_data:
            shutil.rmtree(copy_directory)


def _record_commits(
    arguments: argparse.Namespace,
    peer: LocalPeer,
    sampler: Sampler,
    results: Path,
    kill_step: int | None,
) -> bool:
    """Return whether the peer has logged the last measured step within `--time-limit`."""
    last_step = load_bundle(arguments.bundle).last_step
    chunk_count = len(get_layout(load_bundle_run(arguments.bundle)).gradient_chunks)
    reader = StepReader(peer.directory)
    step, killed_step = 0, None
    deadline, restart_at = time.monotonic() + arguments.time_limit, math.inf
    while step < last_step and time.monotonic() < deadline:
        if kill_step and step + 1 >= kill_step:
            trigger_path = peer.directory / faulty_peer.TRIGGER_NAME
            trigger_path.write_text(f"scatter {max(1, chunk_count // 2)}")
            kill_step = None
        time.sleep(POLL_INTERVAL_S)
        has_exited = peer.check_exit()
        summaries = [summary for summary in reader.read_new_steps() if summary.step > step]
        for summary in summaries:
            step = summary.step
            append_record(results / "commits.jsonl", Commit(summary, step == killed_step))
        if summaries or sampler.is_due:
            sampler.record_sample()
        if has_exited:
            killed_step, restart_at = step + 1, time.monotonic() + arguments.restart_delay
        if time.monotonic() >= restart_at:
            restart_at = math.inf
            peer.start()
    return step >= last_step
