"""The bundle: the input files of one run, which every machine receives."""

import argparse
import math
import shutil
import subprocess
import sys
from itertools import cycle, islice
from pathlib import Path

import msgspec

from benchmarks.harness.report import get_pool_config, parse_settings
from benchmarks.harness.workloads import MODELS, create_run, prepare_corpus
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import format_address, parse_address
from burstmesh.config.peer import LocalDataConfig, PeerConfig, load_run_source
from burstmesh.config.run import RunConfig
from burstmesh.directory.creation import NewPeer, create_peer_directories
from burstmesh.errors import InputError

CREDENTIAL_NAME = "worker-credential"
CREDENTIAL_LIFETIME_HOURS = 7 * 24
DELAY_FROM_STEP = 2
"""With 1, two steps would have the wide sums of the initial weights."""


class Bundle(msgspec.Struct, frozen=True):
    peer_addresses: list[str]
    model: str
    sequences: int
    warmup_steps: int
    steps: int
    engine: str | None
    worker_memory: str
    host_counts: list[int]
    worker_counts: list[int]
    """These two have one entry for each lab."""
    precision: str = "mixed"
    is_pipelined: bool = False
    address_count: int | None = None
    """If set, only that many of the first peers advertise their addresses."""

    @property
    def last_step(self) -> int:
        return self.warmup_steps + self.steps

    @property
    def first_delayed_step(self) -> int | None:
        return DELAY_FROM_STEP + 1 if self.is_pipelined else None

    @property
    def host_count(self) -> int:
        return sum(self.host_counts)

    def has_address(self, peer_index: int) -> bool:
        return self.address_count is None or peer_index < self.address_count

    def get_host_pool(self, host_index: int) -> tuple[int, int]:
        """Return the peer index and the worker count of a host. Hosts are numbered lab by lab."""
        if not 0 <= host_index < self.host_count:
            raise InputError(f"--index {host_index}: the bundle has {self.host_count} hosts")
        return [
            (peer_index, len(range(position, self.worker_counts[peer_index], host_count)))
            for peer_index, host_count in enumerate(self.host_counts)
            for position in range(host_count)
        ][host_index]


def get_peer_directory(bundle_directory: Path, index: int) -> Path:
    return bundle_directory / f"peer-{index}"


def load_bundle(directory: Path) -> Bundle:
    if not (path := directory / "bundle.json").exists():
        raise InputError(f"--bundle {directory} has no bundle.json; run `prepare` first")
    return msgspec.json.decode(path.read_bytes(), type=Bundle)


def load_bundle_run(directory: Path) -> RunConfig:
    """Return the run config, with the paths of the bundle's corpus."""
    return load_run_source(get_peer_directory(directory, 0))


def get_host_counts(arguments: argparse.Namespace, lab_count: int) -> list[int]:
    return list(islice(cycle(arguments.hosts_per_lab), lab_count))


def create_bundle(arguments: argparse.Namespace) -> None:
    """Write the corpus and every member's directory. The keys are for this benchmark only."""
    directory: Path = arguments.bundle
    lab_count = arguments.labs or len(arguments.peers)
    if not 0 < lab_count <= len(arguments.peers):
        raise InputError(f"--peers has {len(arguments.peers)} addresses for {lab_count} labs")
    if (directory / "bundle.json").exists():
        shutil.rmtree(directory)
    host_counts = get_host_counts(arguments, lab_count)
    worker_counts = [
        min(arguments.workers_per_lab, (arguments.workers_per_host or math.inf) * count)
        for count in host_counts
    ]
    bundle = Bundle(
        peer_addresses=arguments.peers[:lab_count],
        model=arguments.model,
        sequences=arguments.sequences or arguments.sequences_per_lab * lab_count,
        warmup_steps=arguments.warmup_steps,
        steps=arguments.steps,
        engine=arguments.engine,
        worker_memory=arguments.worker_memory,
        host_counts=host_counts,
        worker_counts=worker_counts,
        precision=arguments.precision,
        is_pipelined=arguments.pipelined,
        address_count=arguments.addresses,
    )
    shape = MODELS[bundle.model]
    settings = (arguments.directory, shape, bundle.sequences, bundle.engine, bundle.precision)
    optimizer = arguments.recipe | parse_settings(arguments.optimizer)
    if bundle.is_pipelined:
        amendment = {"from_step": DELAY_FROM_STEP, "optimizer": {"gradient_delay": 1}}
        recipe = {"name": "muon", "gradient_resolution": 16}
        run = create_run(*settings, recipe | optimizer, [amendment])
    else:
        run = create_run(*settings, optimizer)
    peers = [
        NewPeer(
            PeerConfig(
                name=get_peer_directory(directory, index).name,
                listen=format_address(arguments.listen_host or host, port),
                pool=get_pool_config(arguments),
                launcher=LauncherConfig(kind="external", worker_memory=bundle.worker_memory),
                data=LocalDataConfig(files=("../corpus/part-*.bin",)),
            ),
            format_address(host, port) if bundle.has_address(index) else None,
        )
        for index, (host, port) in enumerate(map(parse_address, bundle.peer_addresses))
    ]
    create_peer_directories(run, directory, peers)
    shutil.copytree(
        prepare_corpus(arguments.directory, shape["vocab_size"]),
        directory / "corpus",
        ignore=shutil.ignore_patterns("*.npy", "*.json"),
    )
    for peer in peers:
        path = directory / peer.config.name
        # Without the defaults filled in, the versions that --python names can read it too.
        shutil.copyfile(arguments.directory / "run.toml", path / "run.toml")
        options = [f"--output={path / CREDENTIAL_NAME}"]
        options.append(f"--lifetime-hours={CREDENTIAL_LIFETIME_HOURS}")
        command = [sys.executable, "-m", "burstmesh", "credential", str(path), *options]
        subprocess.run(command, check=True)
    (directory / "bundle.json").write_bytes(msgspec.json.encode(bundle))
