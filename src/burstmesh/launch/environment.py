"""The environment variables that workers and launch commands inherit. All others may be secrets."""

import logging
import re
from collections.abc import Iterable, Mapping
from fnmatch import fnmatchcase

from burstmesh.config.locations import remove_url_credentials
from burstmesh.config.model_inputs import MACHINE_PATTERNS
from burstmesh.errors import InputError

logger = logging.getLogger(__name__)

PASS_VARIABLE = "BURSTMESH_PASS_ENVIRONMENT"
"""Holds further names, separated by commas. In a name, * matches any text."""

_WORKER_PATTERNS = f"{PASS_VARIABLE} BURSTMESH_MAX_ISA BURSTMESH_PORTS {MACHINE_PATTERNS}"

_LOCAL_PATTERNS = " BURSTMESH_HOST "
"""What describes this machine, and would be wrong on the machine that a command reaches."""

_COMMAND_PATTERNS = """
    SHELL XDG_RUNTIME_DIR XDG_CONFIG_HOME DBUS_SESSION_BUS_ADDRESS MODULEPATH MODULESHOME
    SSH_AUTH_SOCK KRB5CCNAME KRB5_CONFIG KUBECONFIG KUBERNETES_SERVICE_*
    SLURM_* SRUN_* SBATCH_* SALLOC_* CONDOR_CONFIG _CONDOR_* _condor_* PBS_* SGE_* LSF_* LSB_*
    DOCKER_HOST DOCKER_TLS DOCKER_TLS_VERIFY DOCKER_CERT_PATH DOCKER_CONTEXT DOCKER_CONFIG
    DOCKER_API_VERSION DOCKER_CONTENT_TRUST DOCKER_CONTENT_TRUST_SERVER DOCKER_DEFAULT_PLATFORM
    CONTAINER_HOST CONTAINER_CONNECTION CONTAINER_SSHKEY CONTAINERS_CONF REGISTRY_AUTH_FILE
    APPTAINER_* SINGULARITY_*
    HTTP_PROXY HTTPS_PROXY ALL_PROXY NO_PROXY http_proxy https_proxy all_proxy no_proxy
    SSL_CERT_FILE SSL_CERT_DIR REQUESTS_CA_BUNDLE CURL_CA_BUNDLE X509_* BEARER_TOKEN_FILE
    AWS_PROFILE AWS_DEFAULT_PROFILE AWS_REGION AWS_DEFAULT_REGION AWS_CONFIG_FILE AWS_CA_BUNDLE
    AWS_SHARED_CREDENTIALS_FILE AWS_ENDPOINT_URL* AWS_ROLE_ARN AWS_WEB_IDENTITY_TOKEN_FILE
    CLOUDSDK_* GOOGLE_APPLICATION_CREDENTIALS GOOGLE_CLOUD_PROJECT AZURE_CONFIG_DIR
    OS_CLOUD OS_CLIENT_CONFIG_FILE OS_CACERT
"""
"""What the clients of ssh, batch systems, containers and clouds read. srun and sbatch copy it to
other hosts, so a variable may name a file that holds a secret, but may not hold one."""

_JOB_ID_VARIABLES = {"SLURM_JOB_ID", "SLURM_JOBID", "_CONDOR_JOB_AD"}
_JOB_PATTERNS = """
    SLURM_* SRUN_CPUS_PER_TASK SRUN_DEBUG TMPDIR
    _CONDOR_ANCESTOR_* _CONDOR_*_AD _CONDOR_JOB_* _CONDOR_SCRATCH_DIR _CONDOR_SLOT* _CONDOR_CHIRP_*
"""
"""What describes the job in which the peer runs. With it, srun would start a step of that job."""
_CLUSTER_PATTERNS = """
    SLURM_CONF* SLURM_CLUSTERS SLURM_ACCOUNT SLURM_PARTITION SLURM_QOS SLURM_RESERVATION
    SLURM_CONSTRAINT SLURM_TIMELIMIT SLURM_JWT
"""
"""The user's settings among those."""

_SECRET_NAME = re.compile(r"(JWT|TOKEN|PASSWORD|PASSPHRASE|SECRET|_KEY|_PEM_DATA)$", re.IGNORECASE)
_PROXY_NAME = re.compile(r"(HTTPS?|ALL)_PROXY$", re.IGNORECASE)
_SCHEME = re.compile(r"^[\w+.-]+://")
_ADDRESS_WITH_PASSWORD = re.compile(r"[^/:]*:[^/]*@")


def filter_environment(environment: Mapping[str, str], *, is_command: bool) -> dict[str, str]:
    """Return the part of `environment` for a worker or, if `is_command`, a launch command."""
    patterns = (_WORKER_PATTERNS + (_COMMAND_PATTERNS if is_command else _LOCAL_PATTERNS)).split()
    passed_names = parse_passed_names(environment)
    inherited, is_new_job = {}, is_command and not _JOB_ID_VARIABLES.isdisjoint(environment)
    for name, value in environment.items():
        if _matches_pattern(name, passed_names):
            inherited[name] = value
        elif _matches_pattern(name, patterns) and not (is_new_job and _describes_job(name)):
            if is_command and _has_secret(name, value):
                message = "%s holds a secret, so launch commands inherit it only if %s names it"
                logger.warning(message, name, PASS_VARIABLE)
            else:
                inherited[name] = value
    return inherited


def describe_job_overrun(
    environment: Mapping[str, str], process_count: int, cap_bytes: int
) -> str | None:
    """Return a warning if the caps exceed the memory of this process's Slurm job."""
    names = ("SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU", "SLURM_CPUS_ON_NODE")
    texts = (environment.get(name, "") for name in names)
    node_mib, cpu_mib, cpu_count = (int(text) if text.isdecimal() else 0 for text in texts)
    job_mib, caps_mib = node_mib or cpu_mib * cpu_count, process_count * cap_bytes >> 20
    if not 0 < job_mib < caps_mib:
        return None
    return f"{process_count} caps total {caps_mib}MiB, but this Slurm job has only {job_mib}MiB"


def parse_passed_names(environment: Mapping[str, str]) -> list[str]:
    names = environment.get(PASS_VARIABLE, "").replace(",", " ").split()
    if not all(re.fullmatch(r"[\w*]+", name) for name in names):
        # The message omits the text, which may be a NAME=VALUE pair with a secret.
        raise InputError(f"{PASS_VARIABLE}: expected names such as NAME,PREFIX_*, without values")
    return names


def _describes_job(name: str) -> bool:
    is_setting = _matches_pattern(name, _CLUSTER_PATTERNS.split())
    return _matches_pattern(name, _JOB_PATTERNS.split()) and not is_setting


def _has_secret(name: str, value: str) -> bool:
    if _SECRET_NAME.search(name) or remove_url_credentials(value) != value:
        return True
    address = _SCHEME.sub("", value)
    # A proxy's URL has no path, and needs no scheme, so all that precedes an "@" is its login.
    if _PROXY_NAME.search(name):
        return ":" in address.rpartition("@")[0] and not address.startswith("/")
    return bool(_ADDRESS_WITH_PASSWORD.match(address))


def _matches_pattern(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns)
