"""A private one-node Slurm or HTCondor, with its own configuration, state and loopback ports."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from datetime import datetime
from functools import partial
from pathlib import Path

import pytest

from burstmesh.parent_death import set_parent_death_signal
from tests.support.meshes import wait_until

SLURM_CONFIG = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmdPort={ports[1]}
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
AuthType=auth/none
CredType=cred/none
SlurmUser=root
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
JobCompType=jobcomp/filetxt
JobCompLoc={directory}/accounting
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
SlurmdParameters=config_overrides
NodeName=localhost NodeAddr=127.0.0.1 CPUs={cpu_count} RealMemory=64000
PartitionName=main Nodes=localhost Default=YES PriorityTier=1
PartitionName=urgent Nodes=localhost PriorityTier=2
"""
HTCONDOR_CONFIG = """RELEASE_DIR = {root}/usr
LIBEXEC = $(RELEASE_DIR)/libexec/condor
LOCAL_DIR = {directory}
LOCAL_CONFIG_FILE =
LOCAL_CONFIG_DIR =
LOG = $(LOCAL_DIR)/log
LOCK = $(LOG)
RUN = $(LOG)
SPOOL = $(LOCAL_DIR)/spool
EXECUTE = $(LOCAL_DIR)/execute
SEC_PASSWORD_DIRECTORY = $(LOG)
SEC_TOKEN_SYSTEM_DIRECTORY = $(LOG)/tokens
DAEMON_SOCKET_DIR = $(LOG)
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
CONDOR_HOST = 127.0.0.1
COLLECTOR_HOST = 127.0.0.1:{ports[0]}
NETWORK_INTERFACE = 127.0.0.1
NETWORK_HOSTNAME = localhost
BIND_ALL_INTERFACES = false
ENABLE_IPV6 = false
USE_SHARED_PORT = false
UID_DOMAIN = localhost
ENABLE_KERNEL_TUNING = false
DISCARD_SESSION_KEYRING_ON_STARTUP = false
BASE_CGROUP =
MOUNT_UNDER_SCRATCH =
CONDOR_ADMIN =
CONDOR_DEVELOPERS = NONE
CONDOR_DEVELOPERS_COLLECTOR = NONE
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
ALLOW_READ = *
ALLOW_WRITE = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_ADMINISTRATOR = *
NUM_CPUS = {cpu_count}
MEMORY = 64000
use feature : PartitionableSlot
START = true
RUNBENCHMARKS = false
STARTD_DETECT_GPUS =
SINGULARITY =
DOCKER =
JAVA =
NEGOTIATOR_INTERVAL = 1
NEGOTIATOR_MIN_INTERVAL = 1
NEGOTIATOR_CYCLE_DELAY = 1
SCHEDD_MIN_INTERVAL = 1
SCHEDD_INTERVAL = 2
UPDATE_INTERVAL = 2
PERIODIC_EXPR_INTERVAL = 2
"""


class BatchSystem:
    """`environment` has the variables with which the clients reach it."""

    environment: dict[str, str]
    prefix = ()
    """The arguments before each client, and before a peer that runs clients."""

    def __init__(self, resources, cpu_count):
        self.directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        self._resources = resources
        self._fields = {"directory": self.directory, "cpu_count": cpu_count}
        self._fields["ports"] = [self._reserve_port() for _ in range(2)]

    def run_command(self, *command, **options):
        environment = os.environ | self.environment
        return subprocess.run(
            [*self.prefix, *command],
            env=environment,
            capture_output=True,
            text=True,
            cwd=self.directory,
            **options,
        ).stdout

    def _reserve_port(self):
        reservation = self._resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]

    def _start_daemon(self, *command, stop_signal=signal.SIGTERM, **options):
        with open(self.directory / "daemons.log", "a") as log:
            daemon = subprocess.Popen(
                command,
                env=os.environ | self.environment,
                stdout=log,
                stderr=log,
                preexec_fn=partial(set_parent_death_signal, stop_signal, os.getpid()),
                **options,
            )
        self._resources.callback(daemon.wait)
        self._resources.callback(daemon.send_signal, stop_signal)


class Slurm(BatchSystem):
    def __init__(self, resources, cpu_count):
        if os.geteuid() or not shutil.which("slurmctld"):
            pytest.skip("needs root, and Debian's slurmctld, slurmd and slurm-client")
        super().__init__(resources, cpu_count)
        path = self.directory / "slurm.conf"
        path.write_text(SLURM_CONFIG.format(**self._fields))
        self.environment = {"SLURM_CONF": str(path)}
        # The daemons listen on the address of their host name.
        prefix = ("unshare", "--uts", "sh", "-c", 'hostname localhost && exec "$@"', "sh")
        self._start_daemon(*prefix, "slurmctld", "-D")
        self._start_daemon(*prefix, "slurmd", "-D")
        wait_until(lambda: self.run_command("sinfo", "-h", "-p", "main", "-o", "%t") == "idle\n")
        resources.callback(wait_until, lambda: not self.list_jobs())
        resources.callback(self.run_command, "scancel", "--me")

    def list_jobs(self):
        """Return the name of each job by id, and whether it holds cores."""
        rows = map(str.split, self.run_command("squeue", "-h", "-o", "%A %j %t").splitlines())
        return {job_id: (name, state != "PD") for job_id, name, state in rows}

    def describe_jobs(self):
        return self.run_command("scontrol", "--details", "show", "job")

    def submit_other_job(self, name):
        self.run_command("sbatch", "--hold", f"--job-name={name}", "--wrap=true")

    def read_core_seconds(self):
        """Return the accounted time of the jobs that have ended."""
        total_s = 0.0
        for line in (self.directory / "accounting").read_text().splitlines():
            fields = dict(re.findall(r"(\w+)=(\S+)", line))
            start, end = (datetime.fromisoformat(fields[key]) for key in ("StartTime", "EndTime"))
            if fields["Name"].startswith("burstmesh-"):
                total_s += int(fields["ProcCnt"]) * (end - start).total_seconds()
        return total_s

    def preempt_job(self):
        """Run a job of a higher priority that needs one more CPU than is free."""
        idle_count = int(self.run_command("sinfo", "-h", "-p", "main", "-o", "%C").split("/")[1])
        options = ("--partition=urgent", f"--cpus-per-task={idle_count + 1}", "--mem=1M")
        self.run_command("sbatch", *options, "--wait", "--wrap=true", timeout=120)
        assert "JobState=PREEMPTED" in self.describe_jobs()


class HTCondor(BatchSystem):
    # A personal pool belongs to an ordinary user, so root has such an id in a user namespace.
    prefix = () if os.geteuid() else ("unshare", "--user", "--map-user=1", "--map-group=1")

    def __init__(self, resources, cpu_count):
        if not (root := os.environ.get("BURSTMESH_TEST_HTCONDOR")):
            pytest.skip("needs BURSTMESH_TEST_HTCONDOR, a directory from .ci/install-htcondor")
        super().__init__(resources, cpu_count)
        for name in ("log", "spool", "execute"):
            (self.directory / name).mkdir()
        path = self.directory / "condor_config"
        path.write_text(HTCONDOR_CONFIG.format(root=root, **self._fields))
        self.environment = {"CONDOR_CONFIG": str(path)}
        self.environment["PATH"] = f"{root}/usr/bin:{root}/usr/sbin:{os.environ['PATH']}"
        self._start_daemon(*self.prefix, "condor_master", "-f", stop_signal=signal.SIGQUIT)
        wait_until(lambda: self.run_command("condor_status", "-af", "Name"))
        wait_until(lambda: self.run_command("condor_status", "-schedd", "-af", "Name"))

    def list_jobs(self):
        output = self.run_command("condor_q", "-af", "ClusterId", "JobBatchName", "JobStatus")
        rows = map(str.split, output.splitlines())
        return {job_id: (name, status == "2") for job_id, name, status in rows}

    def describe_jobs(self):
        return self.run_command("condor_q", "-long")

    def submit_other_job(self, name):
        description = f"executable = /bin/true\nbatch_name = {name}\nhold = true\nqueue\n"
        self.run_command("condor_submit", "-", input=description)

    def read_core_seconds(self):
        output = self.run_command("condor_history", "-af", "RequestCpus * RemoteWallClockTime")
        return sum(map(float, output.split()))

    def preempt_job(self):
        job_id = next(key for key, (_, is_running) in self.list_jobs().items() if is_running)
        self.run_command("condor_vacate_job", job_id)
        query = ("condor_q", job_id, "-af", "LastVacateTime")
        wait_until(lambda: self.run_command(*query).strip() != "undefined")


@contextlib.contextmanager
def run_batch_system(kind, cpu_count):
    with contextlib.ExitStack() as resources:
        yield {"slurm": Slurm, "htcondor": HTCondor}[kind](resources, cpu_count)
