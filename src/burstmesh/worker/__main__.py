"""The worker process. It takes its settings from the environment, and the rest from its peer.

BURSTMESH_PEER        the peer's HOST:PORT
BURSTMESH_CREDENTIAL  the worker token
BURSTMESH_WORKER_ID   a name that is unique in the pool
BURSTMESH_MEMORY_CAP  optional: this process's memory cap in bytes
BURSTMESH_RLIMIT      optional: RLIMIT_DATA or RLIMIT_AS, if that enforces the cap
BURSTMESH_LACKS_CGROUP optional: set if only that rlimit does
BURSTMESH_PORTS       optional: FIRST-LAST, the ports that other workers can reach, or none
BURSTMESH_HOST        optional: the name of the physical machine
BURSTMESH_CPU_SET     optional: ID:CORES, the cores that the worker shares with others
BURSTMESH_WORKER_CPUS optional: the CPU quota of a worker without a CPU set
BURSTMESH_PILOT       optional: set by a pilot that replaces this worker when it exits
BURSTMESH_KILLED_WORKER optional: a worker of that pilot that has just exceeded its cap
BURSTMESH_ROLE        optional: see `burstmesh.worker.roles`
BURSTMESH_TOTALS      optional: the same

Standard output has the line "ready", then "step K" at the start of each step. A pilot's worker
also prints status lines, and restarts itself to wait for a peer that it has lost.
"""

import asyncio
import contextlib
import gc
import os
import re
import sys
import time
import traceback
from typing import Any

from burstmesh.worker.address_limit import (
    CGROUP_REQUIREMENT,
    LACKS_CGROUP_VARIABLE,
    RLIMIT_VARIABLE,
    AddressLimit,
)

if os.environ.get(RLIMIT_VARIABLE) == "RLIMIT_AS":
    AddressLimit()  # Before the imports below, whose libraries alone may exceed a small cap.

from burstmesh.config.members import format_address
from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine
from burstmesh.model.factory import hash_factory
from burstmesh.model.factory_import import has_declared_inputs
from burstmesh.model.factory_probe import check_factory_function
from burstmesh.model.function_sample import describe_function_change
from burstmesh.model.isolation import isolate_process
from burstmesh.net.credential import parse_token
from burstmesh.net.runtime import AsyncioRuntime, run_process
from burstmesh.net.transport import Transport
from burstmesh.runtime import Identity
from burstmesh.transfer.cpu_set import read_cpu_set
from burstmesh.transfer.messages import POOL_PROTOCOL, Registration, Setup
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.worker import roles
from burstmesh.worker.allocator import configure_allocator, reserve_shared_bytes
from burstmesh.worker.compute_thread import ComputeThread
from burstmesh.worker.cpu_type import compute_cpu_type
from burstmesh.worker.executor import Executor
from burstmesh.worker.meter import BusyMeter, create_cpu_time_reader, spend_cpu_time
from burstmesh.worker.restart import REDIAL_INTERVAL_S, Restarter, is_dial_answered
from burstmesh.worker.session import WorkerSession
from burstmesh.worker.status_lines import (
    HEARTBEAT_INTERVAL_S,
    KILLED_WORKER_VARIABLE,
    PILOT_VARIABLE,
    StatusPrinter,
)
from burstmesh.worker.worker import WorkerResources

_HAND_OFF_TIMEOUT_S = 1.5


def get_setting(name: str) -> str:
    if name not in os.environ:
        raise InputError(f"the environment variable {name} is not set")
    return os.environ[name]


def get_ports() -> range:
    """Return the ports to try. A worker that can bind none of them accepts no connections."""
    text = os.environ.get("BURSTMESH_PORTS", "0-0")
    if text == "none":
        return range(0)
    match = re.fullmatch(r"(\d{1,5})-(\d{1,5})", text)
    if not match or not int(match[1]) <= int(match[2]) <= 65535:
        raise InputError(f"BURSTMESH_PORTS is {text!r}: expected FIRST-LAST or none")
    return range(int(match[1]), int(match[2]) + 1)


def print_event(name: str, step: int, _: dict[str, Any]) -> None:
    with contextlib.suppress(BrokenPipeError):
        os.write(1, f"step {step}\n".encode() if name == "step" else f"{name}\n".encode())


async def run_worker(runtime: AsyncioRuntime) -> None:
    ports, restarter = get_ports(), Restarter()
    credential = parse_token(get_setting("BURSTMESH_CREDENTIAL"))
    worker_id, peer_address = get_setting("BURSTMESH_WORKER_ID"), get_setting("BURSTMESH_PEER")
    transport = Transport(credential)
    refusals: asyncio.Queue[str | None] = asyncio.Queue()

    shared_memory = LinuxSharedMemory()
    role = os.environ.get(roles.ROLE_VARIABLE, "")
    is_aggregator = not roles.computes_shards(role)
    status = StatusPrinter()
    read_cpu_times = create_cpu_time_reader(runtime.get_cpu_seconds, restarter.is_restarted)

    def print_heartbeat() -> None:
        status.print_status()
        runtime.call_later(HEARTBEAT_INTERVAL_S, print_heartbeat)

    def handle_event(name: str, step: int, fields: dict[str, Any]) -> None:
        print_event(name, step, fields)
        if name == "ready" and status.is_enabled:
            status.advance_state("ready")

    def load_engine(setup: Setup) -> WorkerResources:
        if setup.run.model.factory and LACKS_CGROUP_VARIABLE in os.environ:
            raise InputError(CGROUP_REQUIREMENT)
        kept_segment = restarter.take_segment(setup.weight_digests is not None)
        isolate_process(setup.run)
        if sys.flags.hash_randomization and not is_aggregator:  # Else PYTHONHASHSEED is 0.
            check_factory_function(setup.run, "burstmesh.worker.factory_probe")
        if (digest := hash_factory(setup.run)) != setup.factory_digest:
            raise InputError(
                f"the source of model.factory = {setup.run.model.factory!r} differs: "
                f"{digest} on worker {worker_id}, {setup.factory_digest} on its peer"
            )
        expected_sample = () if is_aggregator else setup.function_sample
        if change := describe_function_change(setup.run, expected_sample, is_worker=True):
            if not has_declared_inputs(setup.run):
                change += ". Workers inherit the variables that BURSTMESH_PASS_ENVIRONMENT names"
            raise InputError(f"on worker {worker_id}, compared with its peer, {change}")
        if expected_sample:
            gc.collect()  # The sampled model's buffers must not count against the cap.
        engine = create_engine(setup.run, measures_memory=False)
        shared_weight_bytes = setup.plan.weight_bytes * setup.plan.keeps_weights
        reserve_shared_bytes(shared_weight_bytes + setup.plan.total_bytes)
        sys.audit("burstmesh.engine_loaded")  # AddressLimit waits for an event after a library.
        meter, compute = BusyMeter(lambda: (time.monotonic(), time.process_time())), None
        if not is_aggregator:
            executor = Executor(setup.run, engine, setup.plan)
            compute = ComputeThread(executor, meter, runtime.call_from_thread, status)
        return WorkerResources(
            engine.layout,
            compute,
            meter,
            shared_memory,
            read_cpu_times,
            spend_cpu_time,
            kept_segment,
            compute_cpu_type() if compute and setup.run.model.engine == "torch" else "",
        )

    def create_registration() -> Registration:
        address = None
        for port in ports:
            with contextlib.suppress(InputError):
                bound_port = transport.listen(format_address(link.local_host, port))
                address = format_address(link.local_host, bound_port)
                break
        return Registration(
            worker_id,
            shared_memory.host,
            shared_memory.beacon,
            read_cpu_set(),
            address,
            transport.listen_local(),
            int(os.environ.get("BURSTMESH_MEMORY_CAP", 0)) or None,
            is_aggregator,
            PILOT_VARIABLE in os.environ,
            os.environ.get(KILLED_WORKER_VARIABLE),
            bool(restarter.segment_location),
            roles.parse_cached_stripe(role),
            role in (roles.MAPPING_ROLE, roles.REDUCER_ROLE),
            os.environ.get(roles.TOTALS_VARIABLE, ""),
        )

    session: WorkerSession = WorkerSession(
        runtime,
        lambda to, protocol: transport.connect(to, Identity("worker", ""), protocol, session),
        lambda protocol: transport.serve("worker", protocol, session),
        create_registration,
        load_engine,
        refusals.put_nowait,
    )
    runtime.event_listeners.append(handle_event)
    peer = Identity("member", credential.peer_name)
    if status.is_enabled:
        runtime.call_later(0 if restarter.is_restarted else HEARTBEAT_INTERVAL_S, print_heartbeat)
    try:
        while True:
            link = session.peer_link = transport.connect(peer_address, peer, POOL_PROTOCOL, session)
            if reason := await refusals.get():
                raise InputError(f"peer {peer.name} refused worker {worker_id}: {reason}")
            if session.has_connected:
                break
            if link.is_refused or not restarter.is_restarted:
                raise InputError(f"cannot connect to peer {peer.name}: {link.close_reason}")
            await asyncio.sleep(REDIAL_INTERVAL_S)
        if session.store and status.is_enabled:
            # A peer that still answers has ended this worker on purpose.
            probe = transport.connect(peer_address, peer, POOL_PROTOCOL, session)
            if not await is_dial_answered(probe):
                restarter.restart_process(transport.credential, session.store.get_kept_location())
    except asyncio.CancelledError:
        handed_off = asyncio.Event()
        if session.worker and session.worker.hand_off(handed_off.set):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(handed_off.wait(), _HAND_OFF_TIMEOUT_S)
                await asyncio.sleep(0.05)  # Exiting would reset connections with data in flight.
        raise


def main() -> None:
    configure_allocator()
    gc.freeze()  # Later collections skip the imported modules.
    status = 0
    try:
        run_process(run_worker)
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        status = 2
    except Exception:
        traceback.print_exc()
        status = 1
    sys.stderr.flush()
    # The compute thread may be inside a kernel, so the interpreter must not be finalized.
    os._exit(status)


if __name__ == "__main__":
    main()
