"""Real worker processes under faults. Every sum must equal that of one task over all shards."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest

from burstmesh.config.pool import PoolConfig
from burstmesh.local.processes import get_process_state
from burstmesh.model.weights import get_weight_bytes
from burstmesh.pool.context import PoolContext
from burstmesh.pool.scheduling.estimates import Estimator
from tests.support.pool_processes import ProcessPool
from tests.support.tasks import TaskRunner, create_run

SHARD_COUNT = 6
MODEL = {"engine": "native", "layers": 12, "width": 128, "ffn_width": 512, "context_length": 384}


@pytest.fixture(scope="module")
def runner():
    return TaskRunner(create_run(sequences=SHARD_COUNT, **MODEL))


@pytest.fixture(scope="module")
def expected(runner):
    return runner.run_task(range(SHARD_COUNT)).sums


def run_pool(runner, check_pool, plan=None, workers_per_host=1, **config):
    async def start_and_check_pool():
        pool_config = PoolConfig(**{"workers": 10, "topology": "relayed", "fan_in": 3} | config)
        memory_plan = msgspec.structs.replace(runner.plan, **plan or {})
        with ProcessPool(runner, pool_config, memory_plan, workers_per_host) as harness:
            await harness.wait_for_workers(pool_config.workers)
            await check_pool(harness)

    asyncio.run(start_and_check_pool())


async def wait_for_signal_effect(harness, process, signal_number):
    if signal_number == signal.SIGSTOP:
        await harness.wait_until(lambda: get_process_state(process.pid) == "T")
    else:
        await harness.wait_until(lambda: process.poll() is not None)
        assert process.returncode == (0 if signal_number == signal.SIGTERM else -signal_number)


async def start_step_and_fail_workers(harness, workers, signal_number):
    """The signals precede the pool's next callback, so `workers` receive nothing of the step."""
    processes = [harness.processes[worker.name] for worker in workers]
    harness.start_step()
    for process in processes:
        process.send_signal(signal_number)
    for process in processes:
        await wait_for_signal_effect(harness, process, signal_number)


def test_relaying_reduces_the_traffic_of_the_peer(runner, expected):
    traffic = {}

    async def check_pool(harness):
        harness.start_step()
        assert await harness.wait_for_sums() == expected
        traffic[harness.pool.get_status().topology] = harness.counters

    run_pool(runner, check_pool, topology="direct")
    run_pool(runner, check_pool, topology="relayed")
    for key in ("weight_bytes_sent", "sum_bytes_received"):
        assert traffic["relayed"][key] < traffic["direct"][key] / 2


@pytest.mark.parametrize("workers_per_host", [0, 5])
def test_the_peer_sends_one_copy_of_the_weights(runner, expected, workers_per_host, monkeypatch):
    """No timeout expires and no worker seems slow, since a successor would fetch another copy."""
    monkeypatch.setattr(PoolContext, "get_time", lambda _: 0.0)
    monkeypatch.setattr(Estimator, "is_slow", lambda *_: False)

    async def check_pool(harness):
        harness.start_step()
        assert await harness.wait_for_sums() == expected
        inodes = set().union(*map(list_segment_inodes, harness.processes.values()))
        assert len(inodes) == (2 if workers_per_host else 1)
        weight_bytes = sum(map(len, runner.buffers))
        assert harness.counters["weight_bytes_sent"] == (weight_bytes if workers_per_host else 0)

    run_pool(runner, check_pool, workers_per_host=workers_per_host, topology="auto")


def list_segment_inodes(process):
    """Return the segments of weights that `process` has open, without those that have no pages."""
    inodes = set()
    for path in Path(f"/proc/{process.pid}").glob("fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if "memfd:burstmesh" in str(path.readlink()) and (status := path.stat()).st_blocks:
                inodes.add(status.st_ino)
    return inodes


@pytest.mark.parametrize(
    ("workers_per_host", "replaces_aggregator"), [(0, False), (5, False), (5, True)]
)
def test_the_workers_of_one_host_map_one_copy_of_the_weights(
    runner, expected, workers_per_host, replaces_aggregator
):
    """A starved aggregator is replaced. Its copy then stays until it has the next weights."""

    async def check_pool(harness):
        def has_one_copy_per_host():
            mapped = list(map(list_segment_inodes, harness.processes.values()))
            return all(mapped) and len(set().union(*mapped)) == (2 if workers_per_host else 1)

        topology = harness.pool.step.topology
        await harness.run_steps_until(has_one_copy_per_host, expected)
        if replaces_aggregator:
            await harness.run_steps_until(lambda: topology.aggregators, expected)
            aggregator = next(iter(topology.aggregators.values()))
            process = harness.processes[aggregator.name]
            await start_step_and_fail_workers(harness, [aggregator], signal.SIGSTOP)
            assert await harness.wait_for_sums() == expected
            await harness.run_steps_until(lambda: aggregator not in topology.servers, expected)
            process.send_signal(signal.SIGCONT)
            # In the second round, the former aggregator looks for bases in its freed segment.
            for _ in range(2):
                harness.start_step()
                assert await harness.wait_for_sums() == expected
                await harness.run_steps_until(has_one_copy_per_host, expected)
        assert bool(harness.counters["weight_bytes_sent"]) == bool(workers_per_host)

    run_pool(runner, check_pool, workers_per_host=workers_per_host, topology="auto")


@pytest.mark.parametrize(("workers_per_host", "kind"), [(1, "root"), (1, "leaf"), (5, "root")])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_reducer_fails_in_the_middle_of_a_step(
    runner, expected, signal_number, workers_per_host, kind
):
    async def check_pool(harness):
        process = harness.processes[await harness.run_to_middle_of_step(kind, expected)]
        process.send_signal(signal_number)
        await wait_for_signal_effect(harness, process, signal_number)
        assert await harness.wait_for_sums() == expected
        # If a task is late, its group gets new nodes before the reducer's timeout has expired.
        assert harness.counters["reducer_replaced"] or harness.counters["group_divided"]

    run_pool(runner, check_pool, workers_per_host=workers_per_host)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_aggregator_of_a_host_fails(runner, expected, signal_number):
    async def check_pool(harness):
        topology = harness.pool.step.topology
        await harness.run_steps_until(lambda: topology.aggregators, expected)
        host, aggregator = next(iter(topology.aggregators.items()))
        await start_step_and_fail_workers(harness, [aggregator], signal_number)
        assert await harness.wait_for_sums() == expected
        assert signal_number == signal.SIGSTOP or aggregator not in topology.aggregators.values()
        # The other host may finish the step before a silent aggregator's timeout has expired.
        await harness.run_steps_until(
            lambda: topology.aggregators.get(host, aggregator) is not aggregator, expected
        )

    run_pool(runner, check_pool, workers_per_host=5)


def test_a_step_goes_on_while_its_reducer_handles_sigterm(runner, expected):
    async def check_pool(harness):
        process = harness.processes[await harness.run_to_middle_of_step("root", expected)]
        process.terminate()
        harness.release_sums()
        assert await harness.wait_for_sums() == expected
        await wait_for_signal_effect(harness, process, signal.SIGTERM)
        await harness.wait_until(lambda: harness.counters["death"])

    run_pool(runner, check_pool)


def test_a_reducer_that_runs_in_short_bursts_is_tolerated(runner, expected):
    async def check_pool(harness):
        def throttle_process(signal_number):
            process.send_signal(signal_number)
            is_stopped = signal_number == signal.SIGSTOP
            following = signal.SIGCONT if is_stopped else signal.SIGSTOP
            delay_s = 0.1 if is_stopped else 0.001
            harness.runtime.call_later(delay_s, lambda: throttle_process(following))

        process = harness.processes[await harness.run_to_middle_of_step("root", expected)]
        throttle_process(signal.SIGSTOP)
        await wait_for_signal_effect(harness, process, signal.SIGSTOP)
        harness.release_sums()
        assert await harness.wait_for_sums() == expected

    run_pool(runner, check_pool)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_workers_that_receive_the_weights_from_the_peer_fail(runner, expected, signal_number):
    async def check_pool(harness):
        pool = harness.pool

        def list_roots():
            return [w for w in pool.manager.ready if None in pool.step.relays.build_spec(w).sources]

        harness.start_step()
        assert await harness.wait_for_sums() == expected
        await harness.run_steps_until(lambda: len(list_roots()) < len(pool.manager.ready), expected)
        roots = list_roots()
        assert roots
        await start_step_and_fail_workers(harness, roots, signal_number)
        assert await harness.wait_for_sums() == expected
        assert all(worker.report.generation < pool.context.generation for worker in roots)
        assert signal_number == signal.SIGSTOP or pool.step.topology.servers.keys().isdisjoint(
            roots
        )
        # A silent relay is bypassed at once, so the step may end before its timeout has expired.
        await harness.run_steps_until(
            lambda: not any(worker in pool.step.topology.servers for worker in roots), expected
        )

    run_pool(runner, check_pool)


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_most_of_the_pool_is_killed_at_once(runner, expected, topology):
    async def check_pool(harness):
        # No node holds the withheld sums, so only a retry can replace them.
        gated_id = await harness.run_to_middle_of_step("attempt", expected)
        sources = harness.pool.step.groups.list_sources()
        workers = [source.role.worker for source in reversed(sources) if source.role]
        worker_ids = [gated_id, *(w.name for w in [*workers, *harness.pool.manager.ready])]
        for worker_id in list(dict.fromkeys(worker_ids))[:7]:
            harness.processes[worker_id].kill()
        assert await harness.wait_for_sums() == expected
        await harness.wait_until(lambda: harness.counters["death"] >= 7)
        await harness.wait_for_workers(10)
        assert harness.counters["death"] == 7
        assert harness.counters["retry"]

    run_pool(runner, check_pool, topology=topology)


def test_a_killed_attempt_resumes_from_its_checkpoint(runner, expected):
    async def check_pool(harness):
        worker_id = await harness.run_to_middle_of_step("attempt", expected, min_sum_count=4)
        harness.processes[worker_id].kill()
        assert await harness.wait_for_sums() == expected
        assert harness.counters["resume"]
        assert harness.counters["checkpoint_bytes_received"]

    run_pool(runner, check_pool, workers=1, topology="direct", checkpoint_interval_s=0.0)


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_the_smallest_budgets_suffice(runner, expected, topology):
    sizes = [get_weight_bytes(chunk, runner.run.precision) for chunk in runner.layout.chunks]
    plan = {"keeps_weights": False, "weight_bytes": 2 * max(sizes), "max_shards": 1}

    async def check_pool(harness):
        harness.start_step()
        assert await harness.wait_for_sums() == expected
        # Without memory for a stripe, every task reads the weights twice from the peer.
        assert harness.counters["weight_bytes_sent"] > 1.5 * SHARD_COUNT * sum(sizes)

    budgets = {"sum_bytes": 1, "relay_bytes": 0, "fetch_bytes": 0, "max_nodes": 1}
    run_pool(runner, check_pool, plan | budgets, workers=4, topology=topology)


def create_evicting_plan(runner):
    weight_bytes = sum(map(len, runner.buffers)) // 3
    return {"keeps_weights": False, "weight_bytes": weight_bytes, "max_shards": 1}


def test_weights_that_exceed_the_cap_are_relayed():
    runner = TaskRunner(create_run(sequences=12, **MODEL))
    expected, sent_bytes = runner.run_task(range(12)).sums, {}

    async def check_pool(harness):
        harness.start_step()
        assert await harness.wait_for_sums() == expected
        sent_bytes[harness.pool.get_status().topology] = harness.counters["weight_bytes_sent"]

    for topology in ("direct", "relayed"):
        run_pool(runner, check_pool, create_evicting_plan(runner), workers=12, topology=topology)
    assert sent_bytes["relayed"] < sent_bytes["direct"] / 2


@pytest.mark.parametrize("fault", ["killed", "paused", "slowed"])
def test_an_attempt_and_the_relays_of_weights_that_exceed_the_cap_fail(runner, expected, fault):
    async def check_pool(harness):
        pool, victims, pause_counts = harness.pool, [], []

        def throttle_process(process):
            pause_counts.append(1)
            process.send_signal(signal.SIGSTOP)
            harness.runtime.call_later(0.1, lambda: process.send_signal(signal.SIGCONT))
            harness.runtime.call_later(0.101, lambda: throttle_process(process))

        def fail_workers():
            victims.append(next(iter(pool.step.scheduler.running)))
            others = [worker for worker in pool.manager.ready if worker not in victims]
            victims.extend(
                {pool.step.relays.build_spec(w).relayed_stripe: w for w in others}.values()
            )
            for process in [harness.processes[worker.name] for worker in victims]:
                if fault == "slowed":
                    throttle_process(process)
                else:
                    process.send_signal(signal.SIGKILL if fault == "killed" else signal.SIGSTOP)

        harness.start_step()
        await harness.wait_until(lambda: pool.step.scheduler.running)
        fail_workers()
        assert await harness.wait_for_sums() == expected
        assert len(victims) > 3
        if fault == "killed":
            await harness.wait_until(lambda: harness.counters["death"] >= len(victims))
            assert harness.counters["death"] == len(victims)
        assert len(pause_counts) > len(victims) or fault != "slowed"
        assert harness.counters["retry"] or fault == "slowed"

    run_pool(runner, check_pool, create_evicting_plan(runner), workers=12)


def test_a_gradient_that_is_not_finite_halts_the_step():
    runner = TaskRunner(create_run(sequences=1, engine="native"))
    runner.state.weights[:] = np.nan
    runner.buffers = [runner.state.build_weights(chunk) for chunk in runner.layout.chunks]

    async def check_pool(harness):
        harness.start_step()
        assert await harness.wait_for_sums() == {}
        (message,) = harness.failures
        assert "step 1, shard 0" in message
        assert message.count("worker launched-") == 2

    run_pool(runner, check_pool, workers=2, topology="direct")


def test_a_raising_worker_is_reported_once_and_launches_back_off(caplog):
    runner = TaskRunner(create_run(engine="native"))
    runner.tokens = runner.tokens[:, :-3]

    async def check_pool(harness):
        harness.start_step()
        await harness.wait_until(lambda: harness.counters["error"] >= 4)
        await harness.wait_until(lambda: "Error" in harness.pool.get_status().waiting_for)
        assert caplog.text.count("Traceback") == 1
        assert harness.counters["launch"] <= harness.counters["error"] + 2

    run_pool(runner, check_pool, workers=2, topology="direct")


@pytest.mark.parametrize(
    ("worker_id", "environment", "reason"),
    [
        ("launched-99", {}, "stale"),
        ("pilot", {"BURSTMESH_MEMORY_CAP": "1000000"}, "memory cap of 1000000 bytes"),
    ],
)
def test_an_unsuitable_worker_is_refused(runner, worker_id, environment, reason):
    async def check_pool(harness):
        process = subprocess.Popen(
            [sys.executable, "-m", "burstmesh.worker"],
            env=harness.get_environment(worker_id) | environment,
            stderr=subprocess.PIPE,
            text=True,
        )
        await harness.wait_until(lambda: process.poll() is not None)
        assert process.returncode == 2
        assert reason in process.communicate()[1]

    run_pool(runner, check_pool, workers=0)


def test_external_workers_without_inbound_connections_join_and_exit_with_the_peer(runner, expected):
    async def check_pool(harness):
        harness.environment = {"BURSTMESH_PORTS": "none"}
        for index in range(3):
            harness.launch(f"pilot-{os.getpid()}-{index}")
        await harness.wait_for_workers(3)
        harness.start_step()
        assert await harness.wait_for_sums() == expected
        assert not harness.counters["group"]
        processes = list(harness.processes.values())
        harness._transport.close()
        await harness.wait_until(lambda: all(p.poll() is not None for p in processes))
        assert [process.returncode for process in processes] == [0, 0, 0]

    run_pool(runner, check_pool, workers=0)
