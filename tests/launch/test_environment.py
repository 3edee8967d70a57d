import pytest

from burstmesh.launch.environment import filter_environment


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
