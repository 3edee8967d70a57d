"""The `local` role: every role of a run on this machine, each in its own network namespace."""

import argparse
import os
import subprocess
import sys
from contextlib import ExitStack

from benchmarks.harness.network import Host, Network
from benchmarks.machines import processes
from benchmarks.machines.bundle import create_bundle, get_host_counts
from benchmarks.machines.records import create_empty_directory, get_run_name
from benchmarks.machines.reference import run_rate, run_reference
from burstmesh.errors import InputError

PEER_PORT = 7000
RENDEZVOUS_PORT = 7001


def run_locally(arguments: argparse.Namespace) -> None:
    """The CPU times and the rate are those of the whole machine, not of one host."""
    lab_count = arguments.labs or 1
    directory = create_empty_directory(arguments.results / get_run_name(arguments))
    scenario_command = [sys.executable, "-m", sys.modules["__main__"].__spec__.name]
    options = [option for option in sys.argv[1:] if option != "local"]

    def run_roles(machines: dict[str, list[Host]], *extra_options: str) -> None:
        with ExitStack() as stack:
            children: dict[str, subprocess.Popen[bytes]] = {}
            for role, hosts in machines.items():
                for index, host in enumerate(hosts):
                    command = [*host.namespace.command_prefix, *pinning_prefixes.get(host, ())]
                    command += [*scenario_command, role, *options, *extra_options]
                    command.append(f"--index={index}")
                    name = f"output-{role}-{index}.log"
                    children[name] = stack.enter_context(
                        processes.run_child(command, directory / name)
                    )
            for name, child in children.items():
                child.wait()
                processes.check_child(child, directory / name)

    with Network() as network:
        rates = arguments.peer_mbit
        peers = [network.add_host(rates[index % len(rates)]) for index in range(lab_count)]
        host_counts = get_host_counts(arguments, lab_count)
        hosts = [network.add_host(None) for _ in range(sum(host_counts))]
        pinning_prefixes = _pin_machines(hosts, peers, arguments.host_cores)
        arguments.peers = [f"{peer.address}:{PEER_PORT}" for peer in peers]
        create_bundle(arguments)
        run_roles({"peer": peers, "host": hosts})
        if arguments.with_baselines:
            rendezvous = f"--rendezvous={hosts[0].address}:{RENDEZVOUS_PORT}"
            run_roles({"ddp": hosts[: host_counts[0]]}, rendezvous)
            run_rate(arguments)
    if not arguments.skip_reference:
        run_reference(arguments)


def _pin_machines(
    hosts: list[Host], peers: list[Host], host_core_count: int | None
) -> dict[Host, list[str]]:
    """Return the command prefixes that give each host its own cores, and the peers the rest."""
    if not host_core_count:
        return {}
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) <= host_core_count * len(hosts):
        raise InputError(
            f"--host-cores {host_core_count}: {len(hosts)} hosts leave none of the "
            f"{len(cores)} cores for the peers"
        )
    core_lists = {h: cores[i * host_core_count :][:host_core_count] for i, h in enumerate(hosts)}
    core_lists |= dict.fromkeys(peers, cores[host_core_count * len(hosts) :])
    return {machine: ["taskset", "-c", ",".join(names)] for machine, names in core_lists.items()}
