"""Counters, findings and errors that must agree with what has happened."""

import asyncio
import os
import subprocess
import time

from burstmesh.directory.sockets import serve_socket
from burstmesh.doctor.checks import check_peer
from burstmesh.launch.host_plan import create_host_plan
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import create_engine
from burstmesh.model.weights import get_weight_bytes
from burstmesh.worker import meter, roles
from burstmesh.worker.cache_plans import plan_cache
from burstmesh.worker.planner import MIB, get_smallest_cap, plan_memory
from tests.net.nodes import CREDENTIALS, Node, Note, run_on_loop
from tests.peer.test_approvals import approve_list
from tests.support import links
from tests.support.meshes import run_peers, wait_until
from tests.support.pilots import run_external_pool
from tests.support.runs import CLI_COMMAND, create_run, run_cli, write_run


def test_output_on_a_full_disk_gives_one_line(tmp_path):
    run_cli("reference", write_run(tmp_path, steps=2), "--dir", directory := tmp_path / "run")
    (tmp_path / "full.png").symlink_to("/dev/full")
    result = run_cli("report", directory, "--output", tmp_path / "full.png", expected_status=2)
    assert result.stderr.endswith(f"error: {tmp_path}/full.png: No space left on device\n")
    assert "2 steps" in result.stdout
    with open("/dev/full", "w") as output:
        command = [*CLI_COMMAND, "log", directory]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (2, "error: No space left on device\n")


@run_on_loop
async def test_acknowledged_bytes_of_a_link_never_decrease(monkeypatch):
    """The kernel's count of unacknowledged bytes includes the overhead of TLS."""
    sender, receiver = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link = await sender.connect(receiver)
    connection_type = type(link.streams[0].connection)
    monkeypatch.setattr(connection_type, "count_unacknowledged_bytes", lambda _: 0)
    link.send(Note(0))
    await links.wait_until(lambda: link.sent_bytes)
    previous_bytes = link.measure_acknowledged_bytes()
    link.send(Note(0))
    await links.wait_until(lambda: link.sent_bytes > previous_bytes)
    monkeypatch.setattr(connection_type, "count_unacknowledged_bytes", lambda _: 10**6)
    assert link.measure_acknowledged_bytes() == previous_bytes > 0


def test_restarted_worker_reports_no_cpu_time_of_its_previous_session(monkeypatch):
    times = {"process": 50.0, "thread": 20.0}
    monkeypatch.setattr(time, "process_time", lambda: times["process"])
    first, restarted = (
        meter.create_cpu_time_reader(lambda: times["thread"], is_restarted)
        for is_restarted in (False, True)
    )
    times.update(process=53.0, thread=21.0)
    assert (first(), restarted()) == ((32.0, 21.0), (2.0, 1.0))


def test_workers_that_leave_a_finished_run_are_no_deaths(tmp_path):
    with run_external_pool(write_run(tmp_path, steps=3)) as pool:
        pool.start_pilot("worker", "--workers", 1)
        wait_until(lambda: pool.get_step() == 3 and not sum(pool.get_status().workers.values()))
        assert not pool.get_status().counters.get("death")


def test_host_plan_has_no_cache_that_its_peer_refuses(tmp_path):
    model = {"family": "llama", "layers": 16, "width": 256, "heads": 4, "context_length": 32}
    run = create_run(tmp_path, precision="full", model=model)
    engine, cache_count = create_engine(run), 0
    sizes = [get_weight_bytes(chunk, run.precision) for chunk in engine.layout.chunks]
    for cap_mib in range(get_smallest_cap(run, engine) // MIB + 1, 320, 3):
        plan = plan_memory(run, engine, cap_mib * MIB)
        for option in create_host_plan(run, 1, engine.layout, plan).options:
            for stripe in filter(None, map(roles.parse_cached_stripe, option.roles)):
                assert plan_cache(plan, sizes, stripe), cap_mib
                cache_count += 1
    assert cache_count


def test_doctor_plans_for_a_committed_context_length(tmp_path):
    def list_errors():
        return [f.text for f in check_peer(peer.directory, 1, None) if f[:2] == ("error", "caps")]

    run = create_run(tmp_path, steps=1000, model={"family": "llama"})
    (peer,) = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])).peers
    approve_list(peer, "[[amendments]]\nfrom_step = 100\nmodel.context_length = 8192\n")
    with run_peers([peer], until_step=1):
        pass
    assert not list_errors()
    cap_bytes = get_smallest_cap(run, create_engine(run)) + 4 * MIB
    text = f'name = "peer-0"\n[launcher]\nworker_memory = "{cap_bytes // MIB}MiB"\n'
    (peer.directory / "peer.toml").write_text(text)
    assert "context_length = 8192 at step 100" in list_errors()[0]


@run_on_loop
async def test_bound_name_of_a_socket_stays_valid_while_it_is_served(tmp_path):
    """Since Python 3.13, a closing server removes that name, and logs an error if it cannot."""
    async with serve_socket(tmp_path / "a.sock", lambda _, writer: writer.close()):
        _, writer = await asyncio.open_unix_connection(tmp_path / "a.sock")
        assert os.path.samefile(writer.get_extra_info("peername"), tmp_path / "a.sock")
        writer.close()
