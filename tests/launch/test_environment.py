import pytest

from burstmesh.launch.environment import describe_job_overrun, filter_environment


def test_command_inherits_the_settings_of_its_client():
    names = """
        DOCKER_HOST DOCKER_TLS_VERIFY DOCKER_CERT_PATH DOCKER_CONTEXT DOCKER_CONFIG HTTPS_PROXY
        no_proxy SSL_CERT_FILE AWS_PROFILE AWS_REGION CLOUDSDK_CONFIG X509_USER_PROXY
        BEARER_TOKEN_FILE _condor_SCHEDD_HOST APPTAINER_BIND
    """
    for value in ("ssh://user@host:22", "http://proxy:3128", "/a:/b@c"):
        environment = dict.fromkeys(names.split(), value)
        assert filter_environment(environment, is_command=True) == environment
        assert filter_environment(environment, is_command=False) == {}


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("SLURM_JWT", "SECRET"),
        ("APPTAINER_DOCKER_PASSWORD", "SECRET"),
        ("CLOUDSDK_AUTH_ACCESS_TOKEN", "SECRET"),
        ("HTTPS_PROXY", "http://user:SECRET@proxy:3128"),
        ("https_proxy", "user:SECRET@proxy:3128"),
        ("HTTPS_PROXY", "http://ada@lab.example:SECRET@proxy:3128"),
        ("HTTP_PROXY", "http://ada:1/SECRET@proxy:3128"),
        ("all_proxy", "ada@lab.example:a/SECRET@proxy:3128"),
        ("AWS_ENDPOINT_URL", "https://ada:a/SECRET@storage.example"),
        ("AWS_ENDPOINT_URL", "https://storage.example?token=SECRET"),
    ],
)
def test_command_inherits_a_secret_only_on_request(caplog, name, value):
    assert filter_environment({name: value}, is_command=True) == {}
    assert name in caplog.text and "SECRET" not in caplog.text
    environment = {name: value, "BURSTMESH_PASS_ENVIRONMENT": name}
    assert filter_environment(environment, is_command=True) == environment


def test_host_name_reaches_only_local_workers():
    environment = {"BURSTMESH_HOST": "login"}
    assert filter_environment(environment, is_command=False) == environment
    assert filter_environment(environment, is_command=True) == {}


def test_command_inherits_the_cluster_but_not_the_job_of_its_peer():
    settings = dict.fromkeys(["SLURM_CONF", "SLURM_PARTITION", "SBATCH_ACCOUNT", "PATH"], "x")
    job = dict.fromkeys(["SLURM_JOB_ID", "SLURM_MEM_PER_NODE", "SLURM_CPU_BIND", "TMPDIR"], "1")
    assert filter_environment(settings | job, is_command=True) == settings
    passed = settings | job | {"BURSTMESH_PASS_ENVIRONMENT": "SLURM_*,TMPDIR"}
    assert filter_environment(passed, is_command=True) == passed


def test_caps_are_compared_with_the_memory_of_the_job():
    job = {"SLURM_MEM_PER_CPU": "2000", "SLURM_CPUS_ON_NODE": "4"}
    assert "only 8000MiB" in describe_job_overrun(job, 4, 2 << 30)
    assert describe_job_overrun(job, 3, 2 << 30) is None
    assert describe_job_overrun({}, 99, 2 << 30) is None
