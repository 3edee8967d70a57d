"""Checks a peer's directory against its machine: corpus, model, caps, memory, disk and ports."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from burstmesh.config.members import (
    MEMBERS_FILE_NAME,
    is_ipv6_only,
    is_loopback_host,
    load_members,
    parse_address,
)
from burstmesh.config.peer import load_peer_config, load_peer_run_config
from burstmesh.data.corpus import Corpus
from burstmesh.data.files import REQUEST_CONCURRENCY
from burstmesh.data.parallel import get_core_count, map_in_threads
from burstmesh.directory.amendments import (
    load_amended_run,
    read_committed_amendments,
    use_peer_locations,
)
from burstmesh.directory.memory_budget import get_memory_limit_bytes
from burstmesh.directory.startup import compute_identity_fields, open_stored_corpus
from burstmesh.doctor.finding import Finding
from burstmesh.doctor.launcher import check_launcher
from burstmesh.errors import InputError
from burstmesh.launch.caps import select_enforcement
from burstmesh.launch.host_plan import create_host_plan
from burstmesh.model.engines import create_engine
from burstmesh.net.sockets import open_listener
from burstmesh.peer.budget import PeerBudget
from burstmesh.peer.startup_checks import (
    explain_missing_corpus,
    find_own_member,
    load_own_credential,
    plan_worker_memory,
)
from burstmesh.planning.disk_use import predict_disk_use
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.training.sizes import estimate_gradient_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.amended_plans import plan_step_memory
from burstmesh.worker.planner import get_smallest_cap, plan_memory


class MachineChecks:
    """Construction raises InputError for a directory or a model that cannot be loaded."""

    def __init__(self, directory: Path, worker_count: int | None, is_running: bool) -> None:
        self.directory, self._is_running = directory, is_running
        self.config = config = load_peer_config(directory)
        self.run = load_peer_run_config(directory, config)
        self.credential = load_own_credential(directory, config)
        self.members = load_members(directory / MEMBERS_FILE_NAME)
        self.own_member = find_own_member(directory, self.credential, self.members)
        self.engine = create_engine(self.run)
        self.identity_fields: dict[str, str] | None = None
        """Set once the corpus and the model have passed their checks."""
        self._worker_count = config.pool.workers if worker_count is None else worker_count
        self.config = replace(config, pool=replace(config.pool, workers=self._worker_count))
        self._local_count = self._worker_count if config.launcher.kind == "local" else 0
        self._corpus: Corpus | None = None
        self._spill_disk_bytes = 0

    def run_checks(self) -> Iterator[Finding]:
        for subject, check in {
            "corpus": self._check_corpus,
            "model": self._check_model,
            "caps": self._check_caps,
            "memory": self._check_memory,
            "disk": self._check_disk,
            "ports": self._check_ports,
            "launcher": self._check_launcher,
        }.items():
            try:
                yield from check()
            except (InputError, OSError) as error:
                yield Finding("error", subject, str(error))

    def _check_corpus(self) -> Iterator[Finding]:
        with explain_missing_corpus(self.directory, self.run):
            self._corpus = corpus = open_stored_corpus(
                self.run, self.directory, may_lag=len(self.members) > 1
            )
        if not corpus.has_files:
            yield Finding("ok", "corpus", "this lab gets each step's tokens from other members")
            return
        use_peer_locations(corpus, self.directory)
        run, step = load_amended_run(self.directory), read_committed_amendments(self.directory).step
        # A lab that has not started needs no files that the run drops.
        added = corpus.open_added_streams(run, step or run.last_step)
        streams = [*corpus.streams, *added.values()]
        for stream in streams:
            list(
                map_in_threads(
                    stream.verify_file_ends, range(len(stream.files)), REQUEST_CONCURRENCY
                )
            )
        file_count = sum(len(stream.files) for stream in streams)
        text = (
            f"{file_count:,} files have the manifest's sizes, first and last blocks; "
            "`burstmesh manifest PEER_DIR` compares every block"
        )
        yield Finding("ok", "corpus", text)

    def _check_model(self) -> Iterator[Finding]:
        if self._corpus and not self._is_running:
            step = read_committed_amendments(self.directory).step
            self.identity_fields = compute_identity_fields(
                self.run, self.directory, self._corpus, step
            )
        yield Finding("ok", "model", f"{self.engine.layout.size:,} parameters")

    def _check_caps(self) -> Iterator[Finding]:
        launcher = self.config.launcher
        try:
            plan_worker_memory(self.directory, self.run, self.engine, launcher, self._worker_count)
            # With a cap that a committed model exceeds, the peer starts but only votes.
            step, amendments = read_committed_amendments(self.directory)
            run = replace(self.run, amendments=amendments)
            for later_step in {max(a.from_step, step + 1) for a in amendments if a.model}:
                plan_step_memory(run, later_step, launcher.memory_cap_bytes)
        except InputError as error:
            raise InputError(f"{error} (see [launcher] in peer.toml)") from None
        yield Finding(
            "ok", "caps", f"a worker fits in launcher.worker_memory = {launcher.worker_memory}"
        )
        if self._local_count:
            yield Finding(
                "ok", "caps", select_enforcement(launcher)[1].removeprefix("worker caps: ")
            )
        if launcher.command and not shutil.which(
            program := launcher.resolve_paths(self.directory).format_command("", "")[0]
        ):
            yield Finding("error", "caps", f"launcher.command: {program} is no executable file")
        if (cpus := self._local_count * launcher.worker_cpus) > (core_count := get_core_count()):
            text = f"{cpus:g} worker CPUs exceed the {core_count} cores; lower pool.workers"
            yield Finding("warning", "caps", text)

    def _check_memory(self) -> Iterator[Finding]:
        launcher, limit_bytes = self.config.launcher, get_memory_limit_bytes()
        config, plan = self.config, self._plan_memory()
        budget = PeerBudget(self.directory, config, self.run, self.engine, plan, len(self.members))
        memory, spilled_bytes = budget.sizing.memory, budget.sizing.spilled_bytes
        self._spill_disk_bytes = memory.get_spill_disk_bytes(budget.sizing.budget_bytes)
        worker_bytes = self._local_count * launcher.memory_cap_bytes
        text = (
            f"of {_format_size(limit_bytes)}, the peer needs about "
            f"{_format_size(memory.total_bytes)}, and {self._local_count} workers up to "
            f"{_format_size(worker_bytes)}"
        )
        if spilled_bytes:
            text += f"; the peer streams {_format_size(spilled_bytes)} from its disk"
        if memory.total_bytes - spilled_bytes + worker_bytes > limit_bytes:
            advice = "lower pool.workers or launcher.worker_memory, or add memory"
            yield Finding("warning", "memory", f"{text}; {advice}")
        else:
            yield Finding("ok", "memory", text)

    def _check_disk(self) -> Iterator[Finding]:
        run, layout = load_amended_run(self.directory), self.engine.layout
        gradient_bytes = max(estimate_gradient_bytes(item, layout) for item in run.list_settings())
        storage, data_path = self.config.storage, self.directory / DATA_DIRECTORY_NAME
        use = predict_disk_use(
            run, layout, storage, run.last_step, gradient_bytes, len(self.members), data_path
        )
        path = data_path if data_path.exists() else self.directory
        if not (os.access(path, os.W_OK) or self._is_running):
            raise InputError(f"this user cannot write to {path}")
        available_bytes = shutil.disk_usage(path).free
        for stored_path in data_path.glob("*"):
            with contextlib.suppress(FileNotFoundError):  # A running peer prunes.
                available_bytes += stored_path.stat().st_size
        needed_bytes = sum(msgspec.structs.astuple(use))
        needed_bytes += 0 if self._is_running else self._spill_disk_bytes
        text = (
            f"the run needs about {_format_size(needed_bytes)} by step {run.last_step:,}, and "
            f"{path} has room for {_format_size(available_bytes)}"
        )
        if needed_bytes <= available_bytes:
            yield Finding("ok", "disk", text)
            return
        advice = "free space, lower storage.snapshot_interval_steps"
        advice += ", raise storage.keep_interval_steps, set storage.keep_last" * bool(
            use.permanent_bytes
        )
        yield Finding("error", "disk", f"{text}; {advice}, or move the directory")

    def _check_ports(self) -> Iterator[Finding]:
        address, listen = self.own_member.address, self.config.listen
        if address and not (listen and _is_listening_at(listen, address)):
            text = (
                f"the others dial {address}, but listen in peer.toml is {listen or 'unset'}; "
                "change it, unless a forwarder connects the two"
            )
            yield Finding("warning", "ports", text)
        if listen and ":" not in parse_address(listen)[0]:
            for dialled in filter(None, (address, self.config.launcher.peer_address)):
                if is_ipv6_only(parse_address(dialled)[0]):
                    text = (
                        f"{dialled} has only an IPv6 address, but listen in peer.toml is {listen}; "
                        f'set listen = "[::]:{parse_address(listen)[1]}"'
                    )
                    yield Finding("error", "ports", text)
        addresses = {"listen": listen, "metrics.listen": self.config.metrics.listen}
        with contextlib.ExitStack() as listeners:  # The peer holds both at once.
            for key, value in addresses.items():
                if value and parse_address(value)[1] and not self._is_running:
                    try:
                        listeners.enter_context(open_listener(value))
                        yield Finding("ok", "ports", f"{value} is free")
                    except InputError as error:
                        yield Finding("error", "ports", f"{error}; change {key} in peer.toml")

    def _check_launcher(self) -> Iterator[Finding]:
        plan = create_host_plan(self.run, 0, self.engine.layout, self._plan_memory())
        return check_launcher(self.directory, self.config, self.own_member.address, plan)

    def _plan_memory(self) -> MemoryPlan:
        """`_check_caps` reports a cap that is too small."""
        cap_bytes = self.config.launcher.memory_cap_bytes
        return plan_memory(
            self.run, self.engine, max(cap_bytes, get_smallest_cap(self.run, self.engine))
        )


def _is_listening_at(listen: str, address: str) -> bool:
    (listen_host, listen_port), (host, port) = parse_address(listen), parse_address(address)
    return listen_port == port and (is_loopback_host(host) or not is_loopback_host(listen_host))


def _format_size(byte_count: float) -> str:
    return f"{byte_count / 1e9:,.1f} GB" if byte_count >= 1e9 else f"{byte_count / 1e6:.1f} MB"
