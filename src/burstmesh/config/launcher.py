"""The `[launcher]` table of peer.toml: how a peer starts its workers, and their resource caps."""

import os
import re
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from burstmesh.config.locations import resolve_path
from burstmesh.config.members import parse_address
from burstmesh.config.run import Section
from burstmesh.config.sizes import parse_size
from burstmesh.errors import InputError

Enforcement = Literal["auto", "cgroup", "rlimit", "address-space"]
MIN_AGGREGATED_WORKERS = 4
"""A pilot with at least this many workers also runs an aggregator."""
_WALLTIME = re.compile(r"(?:(\d{1,3})-)?(\d{1,4}):([0-5]\d):([0-5]\d)", re.ASCII)
_SUBMIT_OPTIONS = {
    "slurm": re.compile(r"(?!-[aJMtW]|--(ar|j|wr)|--(clusters?|time|wait)(=|$))[^\0]+"),
    "htcondor": re.compile(
        r"(?!(queue|executable|arguments|batch_name|initialdir|allowed_job_duration)\b)"
        r"\+?[\w.]+ *=[^\0\r\n]*(?<![\\\s])",
        re.IGNORECASE,
    ),
}
"""One option, other than those by which the launcher runs, finds and times its jobs."""


class LauncherConfig(Section, frozen=True, kw_only=True):
    kind: Literal["local", "command", "lambda", "slurm", "htcondor", "external"] = "local"
    """"local" starts child processes, "command" runs `command`, "lambda" invokes `function`,
    "slurm" and "htcondor" submit pilot jobs, and "external" starts nothing."""
    worker_memory: str = "2GiB"
    worker_cpus: Annotated[float, msgspec.Meta(ge=0.01, le=1024)] = 1.0
    """The CPU quota of one worker, in cores."""
    enforcement: Enforcement = "auto"
    """"auto" takes the first that holds of cgroups, RLIMIT_DATA and RLIMIT_AS. "rlimit" skips
    cgroups, and "address-space" is RLIMIT_AS."""
    supervisor: tuple[str, ...] | None = None
    """Python arguments that start another supervisor process, as fault injection does."""
    command: tuple[str, ...] | None = None
    """The argument template that runs one worker and exits when that worker does."""
    function: str | None = None
    """The name or ARN of the Lambda function that runs one worker."""
    workers_per_job: Annotated[int, msgspec.Meta(ge=1, le=4096)] = 8
    walltime: str = "12:00:00"
    submit_options: tuple[str, ...] = ()
    """Further arguments of sbatch, or lines of an HTCondor submit file."""
    program: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] | None = None
    """The arguments that start `burstmesh` in a job. By default, the peer's own installation."""
    credential_file: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    """A file from `burstmesh credential` that the peer renews while it runs."""
    publish_command: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] | None = None
    """The arguments of a program that reads each renewed credential from its standard input."""
    peer_address: str | None = None
    """The HOST:PORT that workers on other hosts dial, if not the peer's own address."""

    def __post_init__(self) -> None:
        try:
            parse_size(self.worker_memory)
            if self.peer_address is not None:
                parse_address(self.peer_address)
        except InputError as error:
            raise ValueError(str(error)) from error  # msgspec adds the table's name to ValueError.
        if (self.kind == "command") != bool(self.command):
            raise ValueError('`command` must be set if and only if `kind` is "command"')
        if (self.kind == "lambda") != bool(self.function):
            raise ValueError('`function` must be set if and only if `kind` is "lambda"')
        if self.publish_command and not self.credential_file:
            raise ValueError("`publish_command` requires `credential_file`")
        self._check_job_keys()
        try:
            self.format_command("", "")
        except (LookupError, ValueError, AttributeError) as error:
            raise ValueError(f"`command` has an invalid placeholder: {error}") from error

    def _check_job_keys(self) -> None:
        if self.walltime_s < 60:
            raise ValueError(
                f"`walltime` is {self.walltime!r}: expected [DAYS-]HH:MM:SS, at least 00:01:00"
            )
        if (self.submit_options or self.program) and not self.submits_jobs:
            raise ValueError('`submit_options` and `program` need `kind` "slurm" or "htcondor"')
        for option in self.submit_options:
            if not _SUBMIT_OPTIONS[self.kind].fullmatch(option):
                raise ValueError(
                    f"`submit_options` has {option!r}: expected one argument of sbatch or one line "
                    "KEY = VALUE of HTCondor, which does not set the job's name, time, program, "
                    "count or cluster"
                )

    @property
    def submits_jobs(self) -> bool:
        return self.kind in _SUBMIT_OPTIONS

    @property
    def walltime_s(self) -> int:
        match = _WALLTIME.fullmatch(self.walltime)
        days, hours, minutes, seconds = map(int, match.groups("0") if match else "0000")
        return ((24 * days + hours) * 60 + minutes) * 60 + seconds

    def resolve_paths(self, directory: Path) -> "LauncherConfig":
        """Make `credential_file` and the commands' programs absolute."""
        prefix = resolve_path(".", directory)
        return msgspec.structs.replace(
            self,
            # Braces in `directory` are no placeholders.
            command=_resolve_program(self.command, prefix.replace("{", "{{").replace("}", "}}")),
            program=_resolve_program(self.program, prefix),
            publish_command=_resolve_program(self.publish_command, prefix),
            credential_file=self.credential_file and _join_path(prefix, self.credential_file),
        )

    def format_command(self, worker_id: str, peer_address: str) -> list[str]:
        """Fill in the placeholders of each argument of `command`. No shell is involved."""
        values = {
            "worker_id": worker_id,
            "peer": peer_address,
            "memory_bytes": self.memory_cap_bytes,
            "memory_mib": -(-self.memory_cap_bytes // 2**20),
            "cpus": f"{self.worker_cpus:g}",
        }
        return [argument.format_map(values) for argument in self.command or ()]

    @property
    def memory_cap_bytes(self) -> int:
        return parse_size(self.worker_memory)


def _resolve_program(command: tuple[str, ...] | None, prefix: str) -> tuple[str, ...] | None:
    """A bare name is found in PATH."""
    if not command or "/" not in command[0]:
        return command
    return (_join_path(prefix, command[0]), *command[1:])


def _join_path(prefix: str, path: str) -> str:
    return os.path.join(prefix, os.path.expanduser(path))
