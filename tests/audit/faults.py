"""The faults. Each takes the peers that it may use, and repairs its cause before it returns.

A scenario damages at most two disks, which is the documented tolerance of five members.
"""

import asyncio
import contextlib
import itertools
import os
import resource
import shutil
import signal

from tests.audit.mesh import NAMES, RELAY, Mesh, list_descendants
from tests.audit.proxy import PEER_PORT, PROXY_PORT

DISK_FAULTS = ["wipe", "restore", "invert", "truncate", "remove", "log", "snapshots"]


@contextlib.contextmanager
def apply_link_fault(counter, directions):
    counter.update(directions)
    try:
        yield
    finally:
        counter.subtract(directions)


def list_crossing_links(*sides) -> list[tuple[str, str]]:
    return [(a, b) for x, y in itertools.permutations(sides, 2) for a in x for b in y]


async def sleep_randomly(mesh: Mesh, longest_s: float) -> None:
    await asyncio.sleep(mesh.random.uniform(0, longest_s))


def back_up_disk(mesh: Mesh, name: str) -> None:
    """Copy the data directory. The copy of a running peer's need not be consistent."""
    backup = mesh.directory / f"backup-{name}"
    shutil.rmtree(backup, ignore_errors=True)
    with contextlib.suppress(shutil.Error, FileNotFoundError):
        shutil.copytree(mesh.directory / name / "data", backup)


def damage_disk(mesh: Mesh, name: str, kind: str) -> None:
    data = mesh.directory / name / "data"
    mesh.record_event("fault", fault=f"disk_{kind}", names=name)
    (mesh.damaged_names.discard if kind == "wipe" else mesh.damaged_names.add)(name)
    if kind in ("wipe", "restore"):
        # A wiped peer may have been stopped, or backed up, before it created data/ again.
        if data.exists():
            shutil.rmtree(data)
        if kind == "restore" and (backup := mesh.directory / f"backup-{name}").exists():
            shutil.copytree(backup, data)
        return
    paths = sorted(data.glob({"log": "log", "snapshots": "snapshot-*"}.get(kind, "*")))
    if kind not in ("log", "snapshots"):
        paths = mesh.random.sample(paths, min(len(paths), mesh.random.randint(1, 4)))
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as stream:
            offset = stream.seek(mesh.random.randint(0, max(0, path.stat().st_size - 1)))
            if kind == "remove":
                path.unlink()
            elif kind == "truncate":
                stream.truncate()
            else:
                inverted = bytes(byte ^ 255 for byte in stream.read(1))
                os.pwrite(stream.fileno(), inverted, offset)


async def restart_peer(mesh: Mesh, names) -> None:
    await mesh.stop_process(names[0], mesh.random.choice([2, 9, 9, 15]))
    if mesh.random.random() < 0.5:
        mesh.remove_vote_digest(names[0])
    await sleep_randomly(mesh, 3)
    await mesh.start_peer(names[0])


async def restart_on_bad_disk(mesh: Mesh, names) -> None:
    """Also kill the peer during its catch-up. It must not claim to be current too early."""
    name = names[0]
    await mesh.stop_process(name)
    kind, reported_step = mesh.random.choice(DISK_FAULTS), mesh.reported_step
    damage_disk(mesh, name, kind)
    await mesh.start_peer(name)
    await sleep_randomly(mesh, 2.5)
    await mesh.stop_process(name)
    await mesh.start_peer(name)
    for _ in range(100 if kind in ("wipe", "restore") else 0):
        if (metrics := await mesh.fetch_metrics(name))["healthy"]:
            mesh.record_event("current", name=name, step=metrics["step"], reported=reported_step)
            break
        await asyncio.sleep(0.05)


async def corrupt_running_disk(mesh: Mesh, names) -> None:
    damage_disk(mesh, names[0], mesh.random.choice(["invert", "log", "snapshots"]))
    await sleep_randomly(mesh, 5)
    await restart_peer(mesh, names)


async def pause_peer(mesh: Mesh, names) -> None:
    mesh.processes[names[0]].send_signal(signal.SIGSTOP)
    await sleep_randomly(mesh, 6)
    mesh.processes[names[0]].send_signal(signal.SIGCONT)


async def fill_disk(mesh: Mesh, names) -> None:
    """A limit above zero tears writes, and lets small files succeed while large ones fail."""
    pid, unlimited = mesh.processes[names[0]].pid, resource.RLIM_INFINITY
    limit = mesh.random.choice([0, 20, 3000, 500_000, 5_000_000])
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, unlimited))
    if mesh.random.random() < 0.5:  # The peer must complete handshakes meanwhile.
        for writer, direction in list(mesh.network.connections.items()):
            if names[0] in direction:
                writer.transport.abort()
    await sleep_randomly(mesh, 6)
    if mesh.random.random() < 0.5:
        await restart_peer(mesh, names)
    else:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))


async def disturb_links(mesh: Mesh, _) -> None:
    network = mesh.network
    links = sorted({link for a, b in network.connections.values() for link in ((a, b), (b, a))})
    for counter in mesh.random.sample([network.stalled, network.throttled, network.corrupted], 2):
        with apply_link_fault(counter, mesh.random.sample(links, min(5, len(links)))):
            await sleep_randomly(mesh, 3)


async def reset_connections(mesh: Mesh, _) -> None:
    for _ in range(5):
        for writer in list(mesh.network.connections):
            if mesh.random.random() < 0.05:
                writer.transport.abort()
        await sleep_randomly(mesh, 1)


async def signal_workers(mesh: Mesh, _) -> None:
    """Kill, terminate or pause descendants of two pools. Supervisors are among them."""
    paused = []
    for name in ("a", mesh.random.choice(["b", "c", "pilot"])):
        for pid in list_descendants(mesh.processes[name].pid) if name in mesh.processes else ():
            if mesh.random.random() < 0.3:
                number = mesh.random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
                with contextlib.suppress(ProcessLookupError):
                    paused.append(os.pidfd_open(pid))
                    signal.pidfd_send_signal(paused[-1], number)
                    mesh.record_event("fault", fault=f"worker_{number.name}", names=name)
    await sleep_randomly(mesh, 5)
    for descriptor in paused:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        os.close(descriptor)


async def send_malformed_bytes(mesh: Mesh, _) -> None:
    for host in mesh.hosts.values():
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_connection(host, PEER_PORT)
            writer.write(b"\x16\x03\x01" + mesh.random.randbytes(mesh.random.randint(0, 70_000)))
            writer.close()


PEER_FAULTS = [restart_peer, pause_peer, fill_disk]
BAD_DISK_FAULTS = [restart_on_bad_disk, restart_on_bad_disk, corrupt_running_disk]
BACKGROUND_FAULTS = [disturb_links, reset_connections, signal_workers, send_malformed_bytes]


async def inject_fault(mesh: Mesh, fault, names) -> None:
    await sleep_randomly(mesh, 1.5)
    mesh.record_event("fault", fault=fault.__name__, names="".join(names))
    await fault(mesh, names)


async def overlap_faults(mesh: Mesh, names) -> None:
    faults = mesh.random.choices(BAD_DISK_FAULTS, k=2) + mesh.random.choices(PEER_FAULTS, k=2)
    mesh.random.shuffle(faults)
    pairs = zip(faults + BACKGROUND_FAULTS, itertools.cycle(names))
    await asyncio.gather(*(inject_fault(mesh, fault, name) for fault, name in pairs))


async def repeat_faults(mesh: Mesh, names) -> None:
    """Three peers go on training, so the other two must catch up with a moving mesh."""

    async def inject_faults(faults, name: str) -> None:
        for fault in mesh.random.choices(faults, k=3):
            await inject_fault(mesh, fault, name)

    await asyncio.gather(
        *(inject_faults(BAD_DISK_FAULTS + PEER_FAULTS, name) for name in names[:2]),
        inject_faults(BACKGROUND_FAULTS, ""),
        inject_faults([signal_workers], ""),
    )


async def check_durability(mesh: Mesh, names) -> None:
    """Kill all, lose two disks, and restart without workers, so nothing can be recomputed."""
    lagging_names = names[3:] if mesh.random.random() < 0.7 else []
    links = list_crossing_links([*names[:3], RELAY], lagging_names)
    with apply_link_fault(mesh.network.stalled, links):
        await mesh.wait_for_step(mesh.reported_step + 2, names[:3])
        await sleep_randomly(mesh, 1)
        await asyncio.gather(*map(mesh.stop_process, [*names, "pilot"]))
    await asyncio.gather(*map(mesh.read_log, names[:3]))
    reported_step = mesh.reported_step
    for name in names[:2]:
        damage_disk(mesh, name, mesh.random.choice(DISK_FAULTS))
    for name in names:
        if mesh.random.random() < 0.5:
            mesh.remove_vote_digest(name)
        await mesh.start_peer(name, "--workers=0")
    await mesh.wait_for_step(reported_step)
    steps = [metrics["step"] for metrics in await asyncio.gather(*map(mesh.fetch_metrics, names))]
    mesh.record_event("durability", reported=reported_step, step=max(steps))
    await asyncio.gather(*(mesh.stop_process(name, signal.SIGTERM) for name in names))
    await asyncio.gather(mesh.start_pilot(), *map(mesh.start_peer, names))


async def check_minority(mesh: Mesh, names, majority_names) -> None:
    """The links around `names` are cut. They must say so, and learn one more step at most."""
    await asyncio.gather(*map(mesh.fetch_metrics, NAMES))
    step = mesh.reported_step

    async def explains_stall() -> bool:
        wait = (await mesh.fetch_status(names[0])).get("waiting_for", "")
        return wait.startswith("no majority") and " 503 " in await mesh.fetch_page(
            names[0], "/health"
        )

    await mesh.wait_until(f"{names[0]} to report no majority", explains_stall)
    if majority_names:
        await mesh.wait_for_step(step + 4, majority_names)
    else:
        await asyncio.sleep(2)
    steps = [metrics["step"] for metrics in await asyncio.gather(*map(mesh.fetch_metrics, names))]
    mesh.record_event("minority", before=step, after=max(steps))


async def split_mesh(mesh: Mesh, names) -> None:
    """Split 2/3, where the three must go on, and then 2/2/1, where nobody may."""
    stalled = mesh.network.stalled
    with apply_link_fault(stalled, list_crossing_links(names[:2], [*names[2:], RELAY])):
        await asyncio.gather(check_minority(mesh, names[:2], names[2:]), signal_workers(mesh, ""))
        with apply_link_fault(stalled, list_crossing_links([*names[2:4], RELAY], names[4:])):
            await check_minority(mesh, names[2:] + names[:2], [])


async def cut_links_partially(mesh: Mesh, names) -> None:
    """Three peers stay connected, and half of the other directions stall. They must go on."""
    links = [link for link in itertools.permutations(names, 2) if set(link) & set(names[:2])]
    with apply_link_fault(mesh.network.stalled, mesh.random.sample(links, len(links) // 2)):
        await mesh.wait_for_step(mesh.reported_step + 5, names[2:])


async def outlast_timeouts(mesh: Mesh, names) -> None:
    """Pause one peer, and isolate another and the pilot, for longer than any link's timeout."""
    links = list_crossing_links(names[1], [*names[2:], RELAY])
    links += list_crossing_links("e", ["pilot"])
    mesh.processes[names[0]].send_signal(signal.SIGSTOP)
    try:
        with apply_link_fault(mesh.network.stalled, links):
            await asyncio.gather(asyncio.sleep(75), check_minority(mesh, names[1:2], names[2:]))
    finally:
        mesh.processes[names[0]].send_signal(signal.SIGCONT)


async def approve_change(mesh: Mesh, names, action: str, *arguments) -> None:
    """Three of `names` approve. The fourth misses the change, and may also lose its disk."""

    async def has_changed(names) -> bool:
        statuses = await asyncio.gather(*map(mesh.fetch_status, names))
        return all(status.get("membership_step", 0) > step for status in statuses)

    await mesh.wait_for_step(mesh.reported_step, names)
    step = (await mesh.fetch_status(names[0]))["membership_step"]
    await mesh.stop_process(names[3])
    await asyncio.gather(*(mesh.run_command("members", action, n, *arguments) for n in names[:3]))
    await mesh.wait_until(f"`members {action}` to commit", lambda: has_changed(names[:3]))
    if mesh.random.random() < 0.6:
        damage_disk(mesh, names[3], mesh.random.choice(["wipe", "restore"]))
    await mesh.start_peer(names[3])
    await mesh.wait_until(f"{names[3]} to learn the change", lambda: has_changed(names[3:]))


async def remove_and_add_member(mesh: Mesh, names) -> None:
    name = names[0]
    await approve_change(mesh, names[1:], "remove", name)
    await mesh.wait_for_step(mesh.reported_step + 1, names[1:])
    options = [f"--certificate={name}/certificate.pem"]
    if name in mesh.addressed_names:
        options.append(f"--address={mesh.hosts[name]}:{PROXY_PORT}")
    await approve_change(mesh, names[1:], "add", name, *options)


async def replace_member_key(mesh: Mesh, names) -> None:
    name, other = names[:2]
    await mesh.stop_process(name)
    damage_disk(mesh, name, "wipe")
    shutil.rmtree(mesh.directory / name)
    await mesh.run_command("keygen", name, "--dir=.")
    files = [f"--founders={other}/founders.toml", f"--members={other}/members.toml"]
    await mesh.run_command("init", "run.toml", "--dir=.", *mesh.list_init_options(name), *files)
    mesh.write_peer_config(name)
    await mesh.start_peer(name)
    await approve_change(mesh, names[1:], "replace", name, f"--certificate={name}/certificate.pem")
    if name == "e":
        await mesh.stop_process("pilot", signal.SIGTERM)
        await mesh.start_pilot()


async def start_with_bad_input(mesh: Mesh, names) -> None:
    """A second process, another seed and another corpus are refused while training goes on."""
    name = names[0]
    await mesh.run_command("peer", name, expected=(2,))
    await mesh.stop_process(name, signal.SIGTERM)
    path = mesh.directory / name / "run.toml"
    text = path.read_text()
    path.write_text(text.replace("seed = ", "seed = 7"))
    await mesh.run_command("peer", name, expected=(2,))
    damage_disk(mesh, name, "wipe")
    await mesh.start_peer(name)

    async def names_seed() -> bool:
        return "seed differs" in str(await mesh.fetch_status(names[1]))

    await mesh.wait_until("a refusal that names the seed", names_seed)
    await mesh.stop_process(name)
    path.write_text(text)
    corpus_path = mesh.directory / name / "corpus.bin"
    corpus_path.write_bytes(bytes(corpus_path.stat().st_size))
    await mesh.run_command("peer", name, "--workers=1", expected=(2,))
    mesh.write_peer_config(name)
    await mesh.start_peer(name)


SCENARIOS = [
    *[overlap_faults, repeat_faults, check_durability] * 2,
    split_mesh,
    cut_links_partially,
    outlast_timeouts,
    remove_and_add_member,
    replace_member_key,
    start_with_bad_input,
]
