"""The files that machines receive (the bundle) and return (the results)."""

import argparse
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec

from benchmarks.harness.report import get_pool_config
from benchmarks.harness.workloads import MODELS, create_run, prepare_corpus
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.members import format_address, parse_address
from burstmesh.config.peer import LocalDataConfig, PeerConfig
from burstmesh.config.run import RunConfig
from burstmesh.peer.directory import NewPeer, create_peer_directories
from burstmesh.storage.reader import StepSummary

CREDENTIAL_NAME = "worker-credential"
WORKER_MEMORY = "2GB"


class Bundle(msgspec.Struct, frozen=True):
    peer_addresses: list[str]
    model: str
    sequences: int
    warmup_steps: int
    steps: int
    engine: str | None

    @property
    def last_step(self) -> int:
        return self.warmup_steps + self.steps


class Commit(msgspec.Struct, frozen=True):
    """A line of peer-N.jsonl: a step, and the machine's counters when the peer logged it."""

    summary: StepSummary
    received_bytes: int
    sent_bytes: int
    peak_resident_bytes: int
    was_killed: bool
    """Whether the peer was killed during this step."""


class WorkerHost(msgspec.Struct, frozen=True):
    """The content of workers-NAME.json. The fault injector's log is workers-NAME.jsonl."""

    peer_index: int
    worker_count: int
    gflops: float


def get_peer_directory(bundle_directory: Path, index: int) -> Path:
    return bundle_directory / f"peer-{index}"


def load_bundle(directory: Path) -> Bundle:
    return msgspec.json.decode((directory / "bundle.json").read_bytes(), type=Bundle)


def load_bundle_run(directory: Path) -> RunConfig:
    return load_run_config(get_peer_directory(directory, 0) / "run.toml")


def create_bundle(arguments: argparse.Namespace) -> None:
    """Write the corpus and every member's directory. The keys are for this benchmark only."""
    directory: Path = arguments.bundle
    shape = MODELS[arguments.model]
    run = create_run(arguments.directory, shape, arguments.sequences, arguments.engine)
    peers = [
        NewPeer(
            PeerConfig(
                name=get_peer_directory(directory, index).name,
                listen=format_address(arguments.listen_host or host, port),
                pool=get_pool_config(arguments),
                launcher=LauncherConfig(kind="external", worker_memory=WORKER_MEMORY),
                data=LocalDataConfig(files=("../corpus/part-*.bin",)),
            ),
            format_address(host, port),
        )
        for index, (host, port) in enumerate(map(parse_address, arguments.peers))
    ]
    create_peer_directories(run, directory, peers)
    shutil.copytree(
        prepare_corpus(arguments.directory, shape["vocab_size"]),
        directory / "corpus",
        ignore=shutil.ignore_patterns("*.npy"),
    )
    for peer in peers:
        path = directory / peer.config.name
        options = [str(path), f"--output={path / CREDENTIAL_NAME}"]
        subprocess.run([sys.executable, "-m", "burstmesh", "credential", *options], check=True)
    bundle = Bundle(
        arguments.peers,
        arguments.model,
        arguments.sequences,
        arguments.warmup_steps,
        arguments.steps,
        arguments.engine,
    )
    (directory / "bundle.json").write_bytes(msgspec.json.encode(bundle))
