"""A workload with a gradient delay, Muon, int8, both masks, and three members without an address.

Two members and a `burstmesh relay` forward for those three. The checker requires evidence of each.
"""

import asyncio
import contextlib
import json
import signal
import tomllib

import numpy

from tests.audit import faults
from tests.audit.mesh import NAMES, RELAY, Mesh
from tests.audit.proxy import PEER_PORT, PROXY_PORT

WORKER_COUNTS = {"a": 4, "b": 1, "c": 2, "d": 1, "e": 0}
STATUS_FEATURES = ["two_planned_steps", "member_relay", "standalone_relay"]
"""Each is counted in the replies to `status`."""
VOCABULARY_SIZE = 1003
POLL_INTERVAL_S = 0.5
LEAD_STEPS = 100
"""Three `amend` commands must end within this many steps, or their approvals lapse."""
RUN_CONFIG = """seed = {seed}
steps = 1000000
precision = "{precision}"
model = {{family = "llama", width = {width}, heads = 4, kv_heads = 2, vocab_size = 1003, {shape}}}
batch = {{sequences = {sequence_count}}}
loss = {{z_loss = 1e-4}}
optimizer = {{name = "muon", gradient_delay = 1, learning_rate = 1e-3}}
[data]
document_masking = true
sources = [
  {{name = "text", files = ["{directory}/text/train-*.npy"], weight = 3}},
  {{name = "chats", files = ["{directory}/chats/train-*.npy"], weight = 2}},
]
[evaluation]
interval_steps = 5
sequences = 2
sources = [
  {{name = "text", files = ["{directory}/text/held-out-*.npy"]}},
  {{name = "chats", files = ["{directory}/chats/held-out-*.npy"]}},
]
"""
AMENDMENT = """[[amendments]]
from_step = {}
optimizer.gradient_delay = {}
precision = "{}"
batch.sequences = {}
skip_batches = {}
"""


class PipelinedMesh(Mesh):
    worker_counts = WORKER_COUNTS
    addressed_names = "ab"

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._feature_counts = dict.fromkeys(STATUS_FEATURES, 0)

    def record_totals(self) -> None:
        for feature, count in self._feature_counts.items():
            self.record_event("feature", feature=feature, count=count)

    def draw_text(self, max_word_count: int) -> str:
        word_count = self.random.randint(1, max_word_count)
        return "".join(f" w{int(3000 * self.random.random() ** 3)}" for _ in range(word_count))

    async def create_run(self, seed: int) -> None:
        records = {
            "text": [{"text": self.draw_text(30)} for _ in range(20_000)],
            "chats": [
                {"prompt": self.draw_text(15), "completion": self.draw_text(10)}
                for _ in range(20_000)
            ],
        }
        options = {
            "text": [f"--vocab-size={VOCABULARY_SIZE}"],
            "chats": ["--format=chat", "--tokenizer=text"],
        }
        for name in records:
            (self.directory / f"{name}.jsonl").write_text("\n".join(map(json.dumps, records[name])))
            await self.run_command("prepare", f"{name}.jsonl", f"--output={name}", *options[name])
        text = RUN_CONFIG.format(seed=seed, directory=self.directory, **self.workload._asdict())
        (self.directory / "run.toml").write_text(text)
        await self.record_masks()

    async def record_masks(self) -> None:
        await self.run_command("batch", "run.toml", "--step=1", "--output=batch.npz")
        with numpy.load(self.directory / "batch.npz") as batch:
            is_continued = batch["document_ids"][:, 1:] == batch["document_ids"][:, :-1]
            is_target = batch["loss_mask"][:, -is_continued.shape[1] :]
        self.record_event("feature", feature="document_mask", count=int((~is_continued).sum()))
        count = int((is_continued & ~is_target).sum())
        self.record_event("feature", feature="loss_mask", count=count)

    def list_init_options(self, names) -> list[str]:
        relay_option = f"--relay={RELAY}={self.hosts[RELAY]}:{PROXY_PORT}"
        return [*super().list_init_options(names), relay_option]

    def create_lab_settings(self, name: str) -> str:
        return f'relays = ["{self.hosts[RELAY]}:{PROXY_PORT}"]\n'

    async def start_processes(self) -> None:
        await asyncio.gather(self.start_relay(), super().start_processes())
        self.tasks += [asyncio.create_task(self._poll_status(name)) for name in NAMES]

    async def start_relay(self) -> None:
        listen_option = f"--listen={self.hosts[RELAY]}:{PEER_PORT}"
        await self._start_process(RELAY, "relay", RELAY, listen_option)

    async def _poll_status(self, name: str) -> None:
        """Read what `burstmesh status --json` prints, without starting a process."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(OSError, ValueError):
                async with asyncio.timeout(3):
                    path = self.directory / name / "status.sock"
                    reader, writer = await asyncio.open_unix_connection(path)
                    with contextlib.closing(writer):
                        self._record_status(name, json.loads(await reader.read()))

    def _record_status(self, name: str, status: dict) -> None:
        self.record_step(name, status["step"], status["checksum"], loss=status["loss"])
        planned_count = sum(step["is_planned"] for step in status["open_steps"])
        relays = {member["relay"] for member in status["members"] if member["relay"]}
        self._feature_counts["two_planned_steps"] += planned_count >= 2
        self._feature_counts["member_relay"] += bool(relays & set(NAMES))
        self._feature_counts["standalone_relay"] += bool(relays - set(NAMES))
        self.record_event(
            "status",
            name=name,
            planned_count=planned_count,
            relays=sorted(relays),
            excluded_hosts=status["pool"]["excluded_hosts"],
            out_of_memory_count=status["pool"]["counters"].get("out_of_memory", 0),
        )


async def pause_relay(mesh: Mesh, _) -> None:
    await faults.pause_peer(mesh, [RELAY])


async def restart_relay(mesh: PipelinedMesh, _) -> None:
    await mesh.stop_process(RELAY, mesh.random.choice([signal.SIGKILL, signal.SIGTERM]))
    await faults.sleep_randomly(mesh, 5)
    await mesh.start_relay()


async def lose_two_relays(mesh: PipelinedMesh, names) -> None:
    """One relay must connect all running members. The other two are killed or cut off."""
    lost_names = mesh.random.sample([*mesh.addressed_names, RELAY], 2)
    killed_names = [name for name in lost_names if name in names and mesh.random.random() < 0.6]
    links = faults.list_crossing_links(set(lost_names) - set(killed_names), [*NAMES, RELAY])
    await asyncio.gather(*map(mesh.stop_process, killed_names))
    with faults.apply_link_fault(mesh.network.stalled, links):
        await mesh.wait_for_step(mesh.reported_step + 8, sorted(set(NAMES) - set(lost_names)))
    await asyncio.gather(*map(mesh.start_peer, killed_names))


async def lose_all_relays(mesh: Mesh, _) -> None:
    """The three members without an address are a majority, but cannot reach each other."""
    others = sorted(set(NAMES) - set(mesh.addressed_names))
    links = faults.list_crossing_links(others, [*mesh.addressed_names, RELAY])
    with faults.apply_link_fault(mesh.network.stalled, links):
        await faults.check_minority(mesh, [*others, *mesh.addressed_names], [])


async def stall_connections(mesh: Mesh, _) -> None:
    """As when a NAT loses entries, single streams of links and circuits fall silent for good."""
    writers = [writer for writer in mesh.network.connections if mesh.random.random() < 0.15]
    with faults.apply_link_fault(mesh.network.stalled_connections, writers):
        await mesh.wait_for_step(mesh.reported_step + 8)


async def fail_relays_and_peers(mesh: Mesh, names) -> None:
    relay_fault = mesh.random.choice([pause_relay, restart_relay])
    await asyncio.gather(
        faults.inject_fault(mesh, relay_fault, ""), faults.repeat_faults(mesh, names)
    )


async def amend_pipeline(mesh: Mesh, names) -> None:
    """Turn the delay off and on in adjacent steps, while peers and workers fail.

    The reference run uses the driver's list, and not the log's.
    """
    path, choice = mesh.directory / "run.toml", mesh.random.choice
    text, step = path.read_text(), mesh.reported_step + LEAD_STEPS
    first_step = step
    for delay in (choice([0, 1]), 1, 0):
        settings = choice(["mixed", "int8"]), choice([1, 5, 13, 23]), choice([1, 3])
        text += AMENDMENT.format(step, delay, *settings)
        step += mesh.random.randint(1, 3)
    text += AMENDMENT.format(step, 1, mesh.workload.precision, mesh.workload.sequence_count, 1)
    for directory in [".", *names[:3]]:
        (mesh.directory / directory / "run.toml").write_text(text)
    await asyncio.gather(*(mesh.run_command("amend", name) for name in names[:3]))
    while mesh.reported_step < first_step - 15:
        await asyncio.gather(
            mesh.wait_for_step(mesh.reported_step + 1),
            faults.inject_fault(mesh, mesh.random.choice(faults.BACKGROUND_FAULTS), ""),
        )
    await asyncio.gather(
        faults.inject_fault(mesh, faults.restart_peer, names[0]),
        faults.inject_fault(mesh, faults.pause_peer, names[1]),
        faults.inject_fault(mesh, faults.signal_workers, ""),
    )
    await mesh.wait_for_step(step)
    listing = await mesh.run_command("amend", names[-1], "--list")
    committed, expected = (tomllib.loads(t).get("amendments", []) for t in (listing, text))
    mesh.record_event("amendments", case="pipeline", committed=committed, expected=expected)


SCENARIOS = [
    faults.overlap_faults,
    faults.overlap_faults,
    faults.check_durability,
    faults.check_durability,
    faults.split_mesh,
    faults.cut_links_partially,
    faults.remove_and_add_member,
    faults.replace_member_key,
    fail_relays_and_peers,
    lose_two_relays,
    lose_all_relays,
    stall_connections,
    amend_pipeline,
]
