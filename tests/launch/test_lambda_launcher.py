"""`launcher.kind = "lambda"`, with boto3 and a local mock of the service."""

import asyncio
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.launch import lambda_launcher
from burstmesh.launch.launcher import build_worker_environment
from burstmesh.launch.local_launcher import create_launcher
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.storage.reader import read_steps
from tests.support.lambda_service import FUNCTION_NAME, create_function_error, serve_lambda
from tests.support.meshes import wait_until, write_reference
from tests.support.running_peers import kill_peer, wait_for_progress
from tests.support.runs import write_run

CONFIG = LauncherConfig(kind="lambda", function=FUNCTION_NAME, worker_memory="256MiB")
THROTTLED = (429, {"X-Amzn-ErrorType": "TooManyRequestsException"}, {"message": "Rate Exceeded."})


@pytest.fixture
def service(tmp_path, monkeypatch):
    with serve_lambda(tmp_path, monkeypatch) as service:
        yield service


def launch_worker(is_terminated=False):
    """Return the exit of one launch with an invalid credential."""

    def get_environment(worker_id):
        return build_worker_environment("peer.invalid:7300", "invalid", worker_id)

    async def wait_for_exit():
        exits = asyncio.Queue()
        launcher = create_launcher(AsyncioRuntime(), CONFIG, get_environment)
        launcher.start(SimpleNamespace(handle_worker_exit=lambda *item: exits.put_nowait(item)))
        launcher.launch("launched-1")
        if is_terminated:
            launcher.terminate("launched-1")
        worker_id, reason = await exits.get()
        assert worker_id == "launched-1"
        return reason

    return asyncio.run(wait_for_exit())


def test_functions_are_invoked_again_after_their_deadline(tmp_path, service):
    run_path = write_run(tmp_path, steps=100_000)
    settings = MeshSettings(worker_counts=[2], launcher=CONFIG)
    service.responses = [THROTTLED]
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        peer = mesh.peers[0]
        wait_for_progress(peer)
        wait_until(lambda: len(service.running_indexes) == 2)
        first_indexes = set(service.running_indexes)
        service.expire_invocations()
        wait_until(lambda: len(service.running_indexes - first_indexes) == 2)
        wait_until(lambda: not service.running_indexes & first_indexes)
        wait_for_progress(peer)
        kill_peer(peer)
        wait_until(lambda: not service.running_indexes)
    tokens, output = {event["credential"] for event in service.events}, peer.read_output()
    assert len(tokens) == len(service.events) >= 5
    assert "Rate Exceeded" in output and not any(token in output for token in tokens)
    checksums = [summary.checksum for summary in read_steps(peer.directory)]
    reference = write_reference(run_path, "--until-step", len(checksums))
    assert checksums == [summary.checksum for summary in read_steps(reference)]


@pytest.mark.parametrize(
    ("response", "expected_kind", "expected_detail"),
    [
        (THROTTLED, "refused", "Rate Exceeded"),
        ((500, {}, {}), "refused", FUNCTION_NAME),
        ((200, {}, None), "exited", "timeout"),
        (create_function_error({"errorMessage": "Task timed out after 900 seconds"}), "exited", ""),
        (create_function_error({"errorType": "MemoryError"}), "out_of_memory", ""),
        (create_function_error({"errorType": "Runtime.OutOfMemory"}), "error", "OutOfMemory"),
        (create_function_error([]), "refused", FUNCTION_NAME),
    ],
)
def test_response_is_reported_without_a_retry(service, response, expected_kind, expected_detail):
    service.responses = [response]
    reason = launch_worker()
    assert reason.kind == expected_kind and expected_detail in reason.detail
    assert len(service.events) == 1


def test_error_of_the_worker_reaches_the_peer(service):
    reason = launch_worker()
    assert reason.kind == "error" and "not a valid token" in reason.detail


def test_lost_response_ends_the_launch(service, monkeypatch):
    monkeypatch.setattr(lambda_launcher, "READ_TIMEOUT_S", 0.1)
    service.responses = [None]
    assert "has not responded" in launch_worker().detail


def test_terminated_invocation_that_hangs_is_abandoned(service, monkeypatch):
    monkeypatch.setattr(lambda_launcher, "TERMINATION_GRACE_S", 0.1)
    service.responses = [None]
    assert launch_worker(is_terminated=True).kind == "killed"
    wait_until(lambda: service.events)


@pytest.mark.parametrize(
    ("name", "expected"), [("AWS_DEFAULT_REGION", "region"), ("AWS_ACCESS_KEY_ID", "credentials")]
)
def test_incomplete_aws_configuration_is_refused(service, monkeypatch, name, expected):
    monkeypatch.delenv(name)
    with pytest.raises(InputError, match=expected):
        launch_worker()


def test_missing_extra_is_named(service, monkeypatch):
    monkeypatch.setitem(sys.modules, "boto3", None)
    monkeypatch.delitem(sys.modules, lambda_launcher.__name__)
    with pytest.raises(InputError, match=r"burstmesh\[lambda\]"):
        launch_worker()


@pytest.mark.parametrize("fields", [{"kind": "lambda"}, {"function": FUNCTION_NAME}])
def test_function_and_kind_require_each_other(fields):
    with pytest.raises(ValueError, match="`function` must be set"):
        LauncherConfig(**fields)


def test_worker_requirements_are_dependencies_of_the_project():
    root = Path(__file__).parents[2]
    dependencies = tomllib.loads((root / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (root / "requirements-worker.txt").read_text().splitlines()
    assert {line for line in lines if not line.startswith("#")} < set(dependencies)
