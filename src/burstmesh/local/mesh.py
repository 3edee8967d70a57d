"""A whole mesh on this machine, with each peer and each worker in a process of its own."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import IO, Self, TypeAlias

from msgspec.structs import replace

from burstmesh.config.amendments import find_dropped_streams, list_added_streams, select_effective
from burstmesh.config.fingerprint import describe_differences, get_config_fields
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.members import MEMBERS_FILE_NAME, format_address, load_members, parse_address
from burstmesh.config.peer import (
    PeerConfig,
    StorageConfig,
    format_peer_config,
    is_peer_directory,
    list_mesh_peers,
    load_peer_config,
)
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.data.added_streams import AddedStreams
from burstmesh.data.corpus import open_corpus
from burstmesh.directory.amendments import (
    CommittedAmendments,
    find_amendment_approval,
    is_fork,
    prepare_amendments,
    read_committed_amendments,
)
from burstmesh.directory.creation import NewPeer, copy_added_manifests, create_peer_directories
from burstmesh.directory.digest_comments import check_inherited_tokens
from burstmesh.directory.divergence_report import ADVICE_HEADING, format_fork_advice
from burstmesh.directory.numerics_defects import warn_of_numerics_defects
from burstmesh.directory.startup import check_stored_run, get_last_step, lock_directory
from burstmesh.durable_files import create_directories, replace_file
from burstmesh.errors import InputError
from burstmesh.launch.custom_workers import check_local_workers
from burstmesh.local.approval import check_list_is_confirmed
from burstmesh.mesh.context import MAX_STEP
from burstmesh.mesh.decisions.commands import ApproveAmendments
from burstmesh.monitoring.status import PeerStatus, fetch_status
from burstmesh.net.sockets import open_listener
from burstmesh.parent_death import set_parent_death_signal
from burstmesh.peer.budget import LOCAL_MESH_VARIABLE
from burstmesh.peer.control.client import submit_decision
from burstmesh.storage.reader import StepSummary, find_data, read_steps
from burstmesh.worker.amended_plans import check_amended_memory

POLL_INTERVAL_S = 0.1
STATUS_TIMEOUT_S = 3.0
STOP_TIMEOUT_S = 20.0
PORT_RANGE = (10_000, 32_768)
"""Below the ephemeral ports, so that no outgoing connection takes the port of a stopped peer."""
PEER_COMMAND = (sys.executable, "-P", "-m", "burstmesh", "peer")

ConfigureLauncher: TypeAlias = Callable[[int, Path, LauncherConfig], LauncherConfig]
"""Returns a peer's own launcher config, given its index and directory."""


class PeerFailedError(Exception):
    """A peer ended by itself. The message holds the end of its output."""


@dataclass(frozen=True, kw_only=True)
class MeshSettings:
    worker_counts: Sequence[int]
    """One entry for each peer."""
    launcher: LauncherConfig = field(default_factory=LauncherConfig)
    worker_cpus: Mapping[int, float] = field(default_factory=dict)
    """The CPU quotas that differ from the launcher's, by peer index."""
    pool: PoolConfig | None = None
    storage: StorageConfig | None = None
    until_step: int | None = None
    peer_hosts: Sequence[str] | None = None
    get_peer_prefix: Callable[[int], Sequence[str]] = lambda index: ()
    """Returns the arguments before a peer's command, for example `nsenter --net=...`."""
    configure_launcher: ConfigureLauncher = lambda index, directory, config: config


class LocalPeer:
    """One peer's directory and its current process, whose output is appended to peer.log."""

    def __init__(self, directory: Path, prefix: Sequence[str], options: Sequence[str]) -> None:
        self.directory = directory
        self.name = directory.name
        self.command: Sequence[str] = PEER_COMMAND
        self.process: subprocess.Popen[bytes] | None = None
        self.environment: Mapping[str, str] = {}
        self._prefix = prefix
        self._options = options

    def start(self) -> None:
        """Start the peer. It is stopped when the calling thread ends."""
        self.process = subprocess.Popen(
            [*self._prefix, *self.command, str(self.directory), *self._options],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, **self.environment},
            start_new_session=True,
            preexec_fn=partial(set_parent_death_signal, signal.SIGKILL, os.getpid()),
        )
        self._copier = threading.Thread(target=self._copy_output, args=[self.process.stdout])
        self._copier.daemon = True
        self._copier.start()

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def wait_for_exit(self) -> int | None:
        """Return the exit status once the workers have ended too. Kills the peer on timeout."""
        if not self.process:
            return None
        try:
            self.process.wait(STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self.process.kill()
        status, self.process = self.process.wait(), None
        self._copier.join(STOP_TIMEOUT_S)  # The supervisor holds the pipe until it has cleaned up.
        return status

    def check_exit(self) -> bool:
        """Return whether a signal has just ended the peer. Raise if it has failed."""
        if not self.process or self.process.poll() is None:
            return False
        status = self.wait_for_exit()
        if status in (0, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT):
            return True
        output = self.read_output()
        if status == 2 and "error: " in output:
            message, is_diverged, _ = output.rpartition("error: ")[2].partition(ADVICE_HEADING)
            if is_diverged:
                message += format_fork_advice(self.directory, self.directory.parent)
            raise InputError(message)
        tail = "\n".join(output.splitlines()[-40:])
        raise PeerFailedError(f"{self.name} exited with status {status}:\n{tail}")

    def get_status(self) -> PeerStatus | None:
        try:
            return fetch_status(self.directory, STATUS_TIMEOUT_S)
        except InputError:
            return None

    def has_step(self, step: int) -> bool:
        """Return whether the running peer has recovered and has applied `step`."""
        status = self.get_status()
        return status is not None and status.step >= step and status.role != "recovering"

    def read_output(self) -> str:
        return (self.directory / "peer.log").read_text(errors="replace")

    def _copy_output(self, pipe: IO[bytes]) -> None:
        with pipe:
            while output := os.read(pipe.fileno(), 1 << 16):
                # The pipe is drained even if the disk is full, or the peer would block.
                with contextlib.suppress(OSError), open(self.directory / "peer.log", "ab") as log:
                    log.write(output)


class LocalMesh:
    """Creates or resumes DIRECTORY/peer-0, peer-1, ... As a context manager it runs the peers."""

    def __init__(self, run: RunConfig, directory: Path, settings: MeshSettings) -> None:
        self.run = run
        self.directory = directory.absolute()
        self.settings = settings
        until_step = settings.until_step
        self.last_step = get_last_step(run, until_step)
        options = [] if until_step is None else ["--until-step", str(self.last_step)]
        self.peers = [
            LocalPeer(path, settings.get_peer_prefix(index), options)
            for index, path in enumerate(
                list_peer_paths(self.directory, len(settings.worker_counts))
            )
        ]
        if run.model.factory and not sys.flags.safe_path:  # It may lie beside the user's script.
            paths = [os.path.abspath(sys.path[0]), os.environ.get("PYTHONPATH")]
            for peer in self.peers:
                peer.environment = {"PYTHONPATH": os.pathsep.join(filter(None, paths))}
        worker_count = sum(settings.worker_counts) if settings.launcher.kind == "local" else 0
        for index, peer in enumerate(self.peers):
            if not settings.get_peer_prefix(index):  # A prefix may select another cgroup.
                counts = f"{len(self.peers)} {worker_count}"
                peer.environment = {**peer.environment, LOCAL_MESH_VARIABLE: counts}
        if settings.launcher.kind == "local" and any(settings.worker_counts):
            check_local_workers(run, settings.launcher)
        self._resources = contextlib.ExitStack()
        try:
            self._prepare_directories()
        except BaseException as error:
            self._resources.close()
            if isinstance(error, OSError):
                raise InputError(f"{error.filename or directory}: {error.strerror}") from error
            raise

    def __enter__(self) -> Self:
        warn_of_numerics_defects(self.run)  # The peers log to their files.
        for peer in self.peers:
            peer.start()
        return self

    def __exit__(self, *_: object) -> None:
        with self._resources:
            for peer in self.peers:
                peer.send_signal(signal.SIGTERM)
                peer.send_signal(signal.SIGCONT)
            for peer in self.peers:
                peer.wait_for_exit()

    def wait_for_step(self, step: int | None = None, timeout_s: float = 600) -> None:
        """Return once every started peer holds `step`, by default the last one."""
        step = self.last_step if step is None else step
        deadline = time.monotonic() + timeout_s
        while not all(peer.has_step(step) for peer in self.peers if peer.process):
            self.check_peers()
            if time.monotonic() > deadline:
                raise TimeoutError(f"step {step} was not committed within {timeout_s} s")
            time.sleep(POLL_INTERVAL_S)

    def check_peers(self) -> None:
        """Raise if a started peer has ended."""
        if ended := [peer for peer in self.peers if peer.check_exit()]:
            raise PeerFailedError(f"{ended[0].name} was ended by a signal")

    def read_steps(self) -> list[list[StepSummary]]:
        return [read_steps(peer.directory) for peer in self.peers]

    def _prepare_directories(self) -> None:
        check_mesh_directory(self.directory)
        check_amended_memory(self.run, (), self.settings.launcher.memory_cap_bytes)
        create_directories(self.directory)
        self._resources.enter_context(lock_directory(self.directory))
        if count_peer_directories(self.directory):
            self._check_resumption()
            self._approve_amendments()
            self._replace_occupied_ports()
        else:
            hosts = self.settings.peer_hosts or ["127.0.0.1"] * len(self.peers)
            configs = [
                PeerConfig(name=peer.name, listen=format_address(host, self._reserve_port()))
                for peer, host in zip(self.peers, hosts, strict=True)
            ]
            new_peers = [NewPeer(config, config.listen) for config in configs]
            create_peer_directories(self.run, self.directory, new_peers)
        for index, peer in enumerate(self.peers):
            config = self._configure_peer(index, load_peer_config(peer.directory))
            replace_file(peer.directory / "peer.toml", format_peer_config(config).encode())
            replace_file(peer.directory / "run.toml", format_run_config(self.run).encode())

    def _check_resumption(self) -> None:
        if (peer_count := count_peer_directories(self.directory)) != len(self.peers):
            raise InputError(
                f"--peers is {len(self.peers)}, but {self.directory} holds a mesh of {peer_count}"
            )
        stored = get_config_fields(load_run_config(self.peers[0].directory / "run.toml"))
        if differences := describe_differences(stored, get_config_fields(self.run)):
            raise InputError(
                f"{self.directory} holds another run: {differences}. "
                "Choose another --dir, or change the run with [[amendments]]."
            )

    def _replace_occupied_ports(self) -> None:
        """Addresses are committed. A peer on another port only dials out, or uses a relay."""
        members = load_members(self.peers[0].directory / MEMBERS_FILE_NAME)
        addresses, occupied = {member.name: member.address for member in members}, []
        for index, peer in enumerate(self.peers):
            config, address = load_peer_config(peer.directory), addresses.get(peer.name)
            if not (address and config.listen) or self.settings.get_peer_prefix(index):
                continue
            host, port = parse_address(config.listen)[0], parse_address(address)[1]
            if not _is_free(listen := format_address(host, port)):
                listen = format_address(host, self._reserve_port())
                occupied.append(address)
            content = format_peer_config(replace(config, listen=listen)).encode()
            replace_file(peer.directory / "peer.toml", content)
        if len(occupied) == len(self.peers) > 1:
            raise InputError(
                f"other processes listen on {', '.join(occupied)}, and the peers need one of these "
                "ports; end such a process, or resume on another machine"
            )

    def _approve_amendments(self) -> None:
        """One operator owns all peers, so each approves the amendments of the run config."""
        logs = {p.directory: read_committed_amendments(p.directory, True) for p in self.peers}
        check_list_is_confirmed(self.run, logs)
        path = max(logs, key=lambda directory: logs[directory].step)
        run = replace(self.run, data=replace(self.run.data, manifest=None))
        check_stored_run(run, path, logs[path].step)
        _check_effective_files(run, path, logs[path])
        amendments = prepare_amendments(
            run, path, logs[path], lambda: open_corpus(run, path / "manifest.bin")
        )
        previous = find_amendment_approval(path)
        known = logs[path].amendments + ((previous and previous.amendments) or ())
        check_inherited_tokens(path / "run.toml", amendments, known)
        approval = ApproveAmendments.from_list((MAX_STEP, 0), amendments)  # It replaces any list.
        for peer in self.peers:
            copy_added_manifests(path, peer.directory)
            if amendments or known or is_fork(path):
                submit_decision(peer.directory, approval)

    def _configure_peer(self, index: int, config: PeerConfig) -> PeerConfig:
        settings = self.settings
        worker_cpus = settings.worker_cpus.get(index, settings.launcher.worker_cpus)
        launcher = replace(settings.launcher, worker_cpus=worker_cpus)
        return replace(
            config,
            pool=replace(settings.pool or config.pool, workers=settings.worker_counts[index]),
            launcher=settings.configure_launcher(index, self.peers[index].directory, launcher),
            storage=settings.storage or config.storage,
        )

    def _reserve_port(self) -> int:
        """Bind a free port such that a server can listen on it, but no other mesh selects it.

        gVisor honours SO_REUSEADDR only if it was set before `bind`. Another mesh could then bind
        the same TCP port, so the UDP port of that number is the lock between meshes.
        """
        for port in random.SystemRandom().sample(range(*PORT_RANGE), 1000):
            with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
                lock = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                lock.bind(("127.0.0.1", port))
                reservation = sockets.enter_context(socket.socket())
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                reservation.bind(("127.0.0.1", port))
                self._resources.push(sockets.pop_all())
                return port
        raise InputError(f"cannot bind any port of 127.0.0.1 in the range {PORT_RANGE}")


def _is_free(address: str) -> bool:
    with contextlib.suppress(InputError), open_listener(address):
        return True
    return False


def _check_effective_files(run: RunConfig, path: Path, committed: CommittedAmendments) -> None:
    """Refuse other tokens for an added stream that is in effect, unless no later step uses it."""
    tables = {stream.name: stream for stream in list_added_streams(run.amendments)}
    dropped = find_dropped_streams(run, committed.step)
    streams = AddedStreams(run, path)
    for stream in list_added_streams(select_effective(committed.amendments, committed.step)):
        table = tables.get(stream.name)
        if (
            table
            and table not in dropped
            and (problem := streams.describe_ignored_files(table, stream))
        ):
            raise InputError(problem)


def list_peer_paths(directory: Path, peer_count: int) -> list[Path]:
    """Return the first `peer_count` peers, which need not exist. A fork can lack any number."""
    numbers = sorted(int(path.name.removeprefix("peer-")) for path in list_mesh_peers(directory))
    numbers = numbers if len(numbers) >= peer_count else list(range(peer_count))
    return [directory / f"peer-{number}" for number in numbers[:peer_count]]


def get_first_peer_path(directory: Path) -> Path:
    return list_peer_paths(directory, 1)[0]


def count_peer_directories(directory: Path) -> int:
    return len(list_mesh_peers(directory))


def check_mesh_directory(directory: Path) -> None:
    if is_peer_directory(directory):
        raise InputError(f"{directory} is a peer's directory; --dir is the one that holds peer-0")
    if not count_peer_directories(directory) and find_data(directory):
        raise InputError(f"{directory} holds a reference run; give the mesh its own --dir")
