"""16 labs, 12 of them behind address translation, while each relay fails in turn.

    python -m benchmarks.firewalled OUTPUT_DIRECTORY

Every lab joins with a token. It needs root and nftables, and changes rules only in network
namespaces of its own.
"""

import argparse
import itertools
import os
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from benchmarks.harness.network import Network
from burstmesh.local.mesh import LocalPeer
from burstmesh.storage.reader import read_steps
from tests.support.meshes import wait_until, write_reference
from tests.support.running_peers import get_status, wait_for_progress
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli, write_run

LAB_COUNT, RELAY_COUNT = 16, 4
MODEL = {"layers": 32, "width": 48}
"""Each layer is one chunk, so that every lab can own some."""


def count_relayed_links(peers):
    """Return the number of links among `peers` that each relay forwards."""
    names = {peer.name for peer in peers}
    return Counter(
        member.relay
        for peer in peers
        if (status := get_status(peer))
        for member in status.members
        if member.is_reachable and member.name in names and member.name > peer.name
    )


def wait_for_links(peers, is_expected):
    """Return the seconds until all of `peers` are linked, and `is_expected` accepts the counts."""
    start_time = time.monotonic()
    while (counts := count_relayed_links(peers)).total() < len(peers) * (
        len(peers) - 1
    ) / 2 or not is_expected(counts):
        assert time.monotonic() - start_time < 300, counts
        time.sleep(0.5)
    return f"{dict(sorted(counts.items()))} after {time.monotonic() - start_time:.1f} s"


def measure_steps(peer, start_time, duration_s):
    """Return the duration of each step that ends after `start_time`, for at least `duration_s`."""
    time.sleep(max(0, start_time + duration_s - time.time()))
    wait_for_progress(peer)
    times = [step.committed_at for step in read_steps(peer.directory)]
    return [round(end - start, 2) for start, end in itertools.pairwise(times) if end > start_time]


def run_mesh(options, cleanups):
    run_path = write_run(options.directory, steps=100_000, model=MODEL, batch={"sequences": 37})
    mesh, network = options.directory / "mesh", cleanups.enter_context(Network(options.mtu))
    hosts = {f"lab-{i:02}": network.add_host(options.megabits) for i in range(LAB_COUNT + 1)}
    *names, joiner_name = hosts
    for host in list(hosts.values())[RELAY_COUNT:]:
        network.translate_address(host)
    addresses = {
        name: f"{hosts[name].address}:7000" for name in names[: RELAY_COUNT + options.closed_ports]
    }

    def run_in_lab(name, *arguments, max_status=0):
        command = [*hosts[name].namespace.command_prefix, *CLI_COMMAND, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert 0 <= result.returncode <= max_status, result
        return result.stdout

    def join_lab(name, token):
        corpus = shutil.copytree(run_path.parent / "corpus", options.directory / f"corpus-{name}")
        address = ["--address", addresses[name]] if name in addresses else []
        output = run_in_lab(name, "join", token, "--dir", mesh / name, "--corpus", corpus, *address)
        # A closed port is an error until its peer runs and registers with a relay.
        return output + run_in_lab(name, "doctor", mesh / name, max_status=options.closed_ports > 0)

    def start_peer(name):
        peer = LocalPeer(mesh / name, hosts[name].namespace.command_prefix, ["--workers", "1"])
        peer.start()
        cleanups.callback(peer.wait_for_exit)
        cleanups.callback(peer.send_signal, signal.SIGTERM)
        return peer

    run_cli("init", run_path, "--dir", mesh, "--invite", f"--peer={names[0]}={addresses[names[0]]}")
    with ThreadPoolExecutor(4) as threads:
        tokens = list(
            threads.map(partial(run_in_lab, names[0], "invite", mesh / names[0]), names[1:])
        )
        peers = [start_peer(names[0])]
        list(threads.map(join_lab, names[1:], tokens))
    peers += map(start_peer, names[1:])
    relays, firewalled = peers[:RELAY_COUNT], peers[RELAY_COUNT:]
    print("links:", wait_for_links(firewalled, lambda counts: len(counts) == RELAY_COUNT))
    wait_for_progress(*peers)
    command = [*hosts[names[0]].namespace.command_prefix, "ss", "-Htn", "sport", "7000"]
    lines = subprocess.check_output(command, text=True).splitlines()
    print("sources at a relay:", *sorted({line.split()[4].partition(":")[0] for line in lines}))
    time.sleep(10)
    first_counts = [hosts[name].namespace.get_byte_counts()[1] for name in names]
    durations_s = measure_steps(peers[-1], time.time(), 10)
    step_s = statistics.mean(durations_s)
    megabytes = [
        round((hosts[name].namespace.get_byte_counts()[1] - count) / len(durations_s) / 1e6, 1)
        for name, count in zip(names, first_counts, strict=True)
    ]
    print(f"{step_s:.2f} s a step; MB sent a step: {megabytes}")

    faults = [(peers[index], signal.SIGKILL) for index in options.kill]
    faults += [(peers[index], signal.SIGSTOP) for index in options.stop]
    for victim, signal_number in faults:
        step_s = statistics.mean(measure_steps(peers[-1], time.time(), 6))
        others = [peer for peer in firewalled if peer is not victim]
        role, start_time = get_status(victim).role, time.time()
        victim.send_signal(signal_number)
        links = wait_for_links(others, lambda counts, victim=victim: victim.name not in counts)
        durations_s = measure_steps(peers[-1], start_time, 0)
        lost_steps = sum(durations_s) / step_s - len(durations_s)
        print(f"{signal_number.name} {victim.name} ({role}): links {links}")
        print(f"  lost {lost_steps:.1f} steps of {step_s:.2f} s in {durations_s}")
        later_step_s = statistics.mean(measure_steps(peers[-1], time.time(), 6))
        failover_steps = (sum(durations_s) - later_step_s * len(durations_s)) / step_s
        print(f"  {failover_steps:.1f} of them beyond the later steps of {later_step_s:.2f} s")
        print(f"  at Unix time {start_time:.2f}, with a load average of {os.getloadavg()[0]:.0f}")
        victim.send_signal(signal.SIGKILL)
        victim.wait_for_exit()
        victim.start()
        start_time = time.time()
        links = wait_for_links(firewalled, lambda counts: all(counts[r.name] > 12 for r in relays))
        durations_s = measure_steps(victim, start_time, 0)
        print(f"  restarted: links {links}, steps {durations_s}")

    output = join_lab(joiner_name, run_cli("invite", peers[-1].directory, joiner_name).stdout)
    print(output)
    peers.append(joiner := start_peer(joiner_name))
    for peer in peers[: LAB_COUNT // 2]:
        assert len(get_status(peer).members) == LAB_COUNT
        run_cli("amend", peer.directory, "--approve", output.split("--approve ")[1][:8])
    wait_until(lambda: get_status(joiner))
    print("a 17th lab has joined:", wait_for_links([*firewalled, joiner], bool))
    wait_for_progress(*peers)
    cleanups.close()
    logs = [list_checksums(peer.directory) for peer in peers]
    expected = list_checksums(write_reference(run_path, "--until-step", max(map(len, logs))))
    assert all(log == expected[: len(log)] for log in logs)
    print(f"{len(logs)} logs of {min(map(len, logs))} to {len(expected)} steps equal the reference")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--megabits", type=float, default=20, help="Each lab's link rate.")
    parser.add_argument("--mtu", type=int, default=1500)
    # A lab that relays nothing is the control: it shows what the loss of any member costs.
    for name, indices in (("kill", range(RELAY_COUNT + 1)), ("stop", [3, RELAY_COUNT])):
        help_text = f"The indices of the labs to {name} in turn. The first {RELAY_COUNT} relay."
        parser.add_argument(f"--{name}", type=int, nargs="*", default=indices, help=help_text)
    parser.add_argument(
        "--closed-ports", type=int, default=0, help="Labs behind NAT that give an address."
    )
    with ExitStack() as cleanups:
        run_mesh(parser.parse_args(), cleanups)
