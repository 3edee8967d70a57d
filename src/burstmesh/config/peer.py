"""The peer config: one lab's own settings, which don't affect results."""

import socket
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from burstmesh.config.amendments import map_held_out_files, relocate_streams
from burstmesh.config.corpus_root import CorpusMove, find_corpus_root
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.limits import LimitsConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.locations import resolve_path, resolve_patterns, resolve_source
from burstmesh.config.members import (
    check_relay_addresses,
    format_address,
    is_loopback_host,
    parse_address,
)
from burstmesh.config.model_code import use_model_code
from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import DEFAULT_SOURCE_NAME, FilePatterns, PositiveInt, RunConfig, Section
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.errors import InputError

LISTEN_ADVICE = (
    "peer.toml has no `listen`, so the peer has only a random loopback port, which no pilot and no "
    'worker on another host can dial; add a line such as listen = "0.0.0.0:7000" above its tables'
)
_HEADER = """\
# This lab's own settings. None of them affects the result, and the peer reads them when it starts.
# docs/configuration.md has every key, and `burstmesh doctor` checks them.

"""
_EXAMPLES = {
    "pool": """
# [pool]
# workers = 4                  # The most workers that the peer launches.
""",
    "launcher": """
# [launcher]
# kind = "local"               # Or "slurm", "htcondor", or "external" for your own pilot jobs.
# worker_memory = "2GiB"       # The cap of each worker.
""",
    "metrics": """
# [metrics]
# listen = "127.0.0.1:9464"    # The dashboard, /metrics and /health. Default: a free port.
""",
}


class LocalDataConfig(Section, frozen=True, kw_only=True):
    """The locations of this lab's copies. Each one replaces its counterpart in the run config."""

    files: FilePatterns | None = None
    held_out_files: FilePatterns | None = None
    sources: dict[str, FilePatterns] | None = None
    """The files of each source, by name. The names of held-out ones start with "evaluation-"."""
    init_from: str | None = None
    tokenizer: str | None = None


class StorageConfig(Section, frozen=True, kw_only=True):
    snapshot_interval_steps: PositiveInt | None = None
    keep_interval_steps: PositiveInt | None = None
    """The state of every multiple of this is kept permanently."""
    keep_last: PositiveInt | None = None
    """Only the latest this many of those multiples stay."""

    def __post_init__(self) -> None:
        if self.keep_last and not self.keep_interval_steps:
            raise ValueError(
                "keep_last counts the multiples of keep_interval_steps, which is unset"
            )


class MetricsConfig(Section, frozen=True, kw_only=True):
    listen: str = "127.0.0.1:0"
    """The HOST:PORT of /metrics and /health. Port 0 selects a free port."""


class PeerConfig(Section, frozen=True, kw_only=True):
    name: str
    listen: str | None = None
    """The HOST:PORT to bind, or None for a peer that can only dial out."""
    relays: tuple[str, ...] = ()
    """The HOST:PORT of each `burstmesh relay`. Members with an address are relays too."""
    hole_punching: bool = True
    """Whether this lab's relayed links are replaced by direct ones, where the NATs allow it."""
    corpus: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    """The directory or URL of this lab's copy, or "mesh". The keys of `data` have precedence."""
    pool: PoolConfig = PoolConfig()
    launcher: LauncherConfig = LauncherConfig()
    data: LocalDataConfig = LocalDataConfig()
    storage: StorageConfig = StorageConfig()
    metrics: MetricsConfig = MetricsConfig()
    limits: LimitsConfig = LimitsConfig()

    def __post_init__(self) -> None:
        try:
            if self.listen is not None:
                parse_address(self.listen)
        except InputError as error:
            raise ValueError(f"listen: {error}") from error  # load_toml adds the file's name.
        try:
            check_relay_addresses(self.relays)
        except InputError as error:
            raise ValueError(f"relays: {error}") from error

    @property
    def needs_listen(self) -> bool:
        """A launch command may run its worker on this host, and is told the random port."""
        return self.launcher.kind not in ("local", "command")

    def get_worker_address(self, advertised_address: str | None, local_address: str) -> str:
        """Return what launched workers dial. `local_address` reaches the peer from its machine."""
        launcher = self.launcher
        if launcher.kind == "local":
            return launcher.peer_address or local_address
        host, port = parse_address(self.listen or local_address)[0], parse_address(local_address)[1]
        if launcher.submits_jobs and host in ("0.0.0.0", "::"):
            local_address = format_address(socket.gethostname(), port)
        return launcher.peer_address or advertised_address or local_address

    def describe_loopback_dial(self, worker_address: str) -> str | None:
        """Return a warning if workers on other hosts would dial their own machine."""
        launcher = self.launcher
        is_remote = launcher.kind not in ("local", "external") and not launcher.peer_address
        host = parse_address(worker_address)[0]
        is_local = is_loopback_host(host) or host in ("0.0.0.0", "::")
        if not (is_remote and self.listen and is_local):
            return None
        return (
            "launched workers dial a loopback address, which only this machine reaches; for other "
            "hosts, set launcher.peer_address in peer.toml, and a `listen` that they reach"
        )


def suggest_peer_directory(path: Path) -> str:
    """Return a suffix for an error message that names the peer directory that `path` is near."""
    candidates = [*sorted(path.glob("*/peer.toml")), path.parent / "peer.toml"]
    match = next((candidate for candidate in candidates if candidate.is_file()), None)
    return f"; did you mean {match.parent}?" if match else ""


def is_peer_directory(path: Path) -> bool:
    return (path / "peer.toml").exists()


def list_mesh_peers(directory: Path) -> list[Path]:
    """Return the peer directories that `burstmesh local` has created in `directory`."""
    paths = sorted(path.parent for path in directory.glob("peer-*/peer.toml"))
    return [path for path in paths if path.name.removeprefix("peer-").isdigit()]


def check_peer_directory(path: Path) -> Path:
    """Return `path`, or raise InputError if it has no peer.toml."""
    if not is_peer_directory(path):
        cause = "it has no peer.toml" if path.exists() else "it does not exist"
        raise InputError(f"{path} is not a peer's directory: {cause}{suggest_peer_directory(path)}")
    return path


def load_peer_config(peer_directory: Path) -> PeerConfig:
    use_model_code(check_peer_directory(peer_directory))
    return load_toml(peer_directory / "peer.toml", PeerConfig)


def format_peer_config(config: PeerConfig, run: RunConfig | None = None) -> str:
    """Omit default values, so that a later release's defaults apply and tables can be appended."""
    keys, separator, tables = format_toml(config, defaults=PeerConfig(name="")).partition("\n[")
    tables = separator + tables
    if run and not config.corpus:
        keys += (
            f"\n# The directory or URL of this lab's copy of the corpus {find_corpus_root(run)!a}."
            '\n# corpus = "/data/corpus"      # "mesh" if it has none.\n'
        )
    examples = (text for name, text in _EXAMPLES.items() if f"[{name}]" not in tables)
    return _HEADER + keys + tables + "".join(examples)


def load_run_source(source: Path, resumed_run: RunConfig | None = None) -> RunConfig:
    """Load a run config file, or a peer directory's run config with that lab's locations."""
    if source.is_dir():
        return load_peer_run_config(source, load_peer_config(source))
    return load_run_config(source, resumed_run)


def load_peer_run_config(peer_directory: Path, peer_config: PeerConfig) -> RunConfig:
    """Return the run config of `peer_directory`, with this lab's locations."""
    run = load_run_config(peer_directory / "run.toml")
    if peer_config.corpus:
        run = CorpusMove(run, peer_config.corpus, peer_directory).relocate_run()
    local = peer_config.data
    data, evaluation, model = run.data, run.evaluation, run.model
    if (manifest_path := peer_directory / "manifest.bin").exists():
        data = replace(data, manifest=resolve_path(manifest_path.name, peer_directory))
    locations = get_source_locations(peer_directory, peer_config)
    if data.sources:
        sources = tuple(replace(s, files=locations.get(s.name, s.files)) for s in data.sources)
        data = replace(data, sources=sources)
    elif DEFAULT_SOURCE_NAME in locations:
        data = replace(data, files=locations[DEFAULT_SOURCE_NAME])
    amendments = relocate_streams(run.amendments, locations)
    if local.files:
        data = replace(data, files=resolve_patterns(local.files, peer_directory))
    if local.tokenizer:
        data = replace(data, tokenizer=resolve_source(local.tokenizer, peer_directory))
    for key, is_unused in (
        ("files", local.files and data.sources),
        ("held_out_files", local.held_out_files and not (evaluation and evaluation.files)),
        ("init_from", local.init_from and not model.init_from),
    ):
        if is_unused:
            raise InputError(
                f"{peer_directory / 'peer.toml'}: data.{key} has no counterpart in run.toml"
            )
    if local.held_out_files and evaluation:
        files = resolve_patterns(local.held_out_files, peer_directory)
        evaluation = replace(evaluation, files=files)
    if evaluation:
        evaluation = map_held_out_files(
            evaluation, lambda source: locations.get(source.get_stream_name(), source.files)
        )
    if local.init_from:
        model = replace(model, init_from=resolve_source(local.init_from, peer_directory))
    return replace(run, data=data, evaluation=evaluation, model=model, amendments=amendments)


def get_source_locations(
    peer_directory: Path, peer_config: PeerConfig
) -> dict[str, tuple[str, ...]]:
    sources = peer_config.data.sources or {}
    return {name: resolve_patterns(files, peer_directory) for name, files in sources.items()}
