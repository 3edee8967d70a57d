"""`doctor` names each fault of a lab's set-up, and what to change."""

import subprocess
from types import SimpleNamespace

import pytest

from burstmesh.config.toml import format_toml
from burstmesh.directory.upgrades import Upgrade, UpgradeFile
from burstmesh.doctor.checks import check_peer
from burstmesh.doctor.links import LinkProbe
from burstmesh.version import get_version
from tests.peer.test_earlier_lone_member import read_refusal, reboot_machine
from tests.support.deployment import reserve_address
from tests.support.member_histories import extract_histories
from tests.support.running_peers import wait_for_status
from tests.support.runs import CLI_COMMAND, append_text, run_cli, write_run


def list_errors(directory, wait_s=None):
    return {f.subject: f.text for f in check_peer(directory, 1, wait_s) if f.level == "error"}


def test_faults_of_the_machine_are_all_reported(deployment, tmp_path):
    write_run(tmp_path, steps=2_000_000_000)
    deployment.run_init("--peer=a")
    corpus = (tmp_path / "corpus").rename(tmp_path / "moved")
    directory = deployment.directory / "a"
    text = (path := directory / "peer.toml").read_text()
    append_text(path, '[launcher]\nworker_memory = "1MB"\n[storage]\nkeep_interval_steps = 1')
    output = run_cli("doctor", directory, "--workers", 10**8, expected_status=1).stdout
    lines = dict(line.split(": ", 1) for line in output.splitlines())
    assert f"set `corpus` to this lab's copy of {tmp_path}/corpus/" in lines["error    corpus"]
    assert "[launcher]" in lines["error    caps"]
    assert "raise storage.keep_interval_steps" in lines["error    disk"]
    assert "lower pool.workers" in lines["error    memory"]

    path.write_text(text.replace('# corpus = "/data/corpus"', 'corpus = "../../moved"'))
    assert list_errors(directory).keys() <= {"disk"}
    content = (corpus / "train-1.bin").read_bytes()
    (corpus / "train-1.bin").write_bytes(content[:-2] + bytes([content[-2] ^ 1, 0]))
    assert "moved/train-1.bin" in list_errors(directory)["corpus"]


@pytest.mark.parametrize(
    ("hole_punching", "expected_route"),
    [
        ("true", "direct, by hole punching"),
        ("false", "through relay r (hole punching is off, since a sets hole_punching = false)"),
    ],
)
def test_stopped_labs_check_their_links_together(
    deployment, monkeypatch, hole_punching, expected_route
):
    monkeypatch.setattr("burstmesh.doctor.links.PROBE_TIMEOUT_S", 120)
    deployment.run_init(f"--peer=r={reserve_address()}", "--peer=a", "--peer=b")
    path = deployment.directory / "a/peer.toml"
    path.write_text(f"hole_punching = {hole_punching}\n{path.read_text()}")
    for name in "rb":
        command = [*CLI_COMMAND, "doctor", deployment.directory / name, "--wait-s", "600"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        deployment.cleanups.enter_context(process)
        deployment.cleanups.callback(process.terminate)
        assert any("disk:" in line for line in process.stdout)
    findings = [f for f in check_peer(deployment.directory / "a", 1, None) if "link" in f.subject]
    assert findings == [("ok", "link to r", "direct"), ("ok", "link to b", expected_route)]


def test_links_of_a_running_mesh(deployment):
    relay_address = reserve_address()
    members = (f"--peer={name}={reserve_address()}" for name in "abc")
    deployment.run_init(*members, f"--relay=east={relay_address}")
    a, b = map(deployment.start_peer, "ab")
    for peer in (a, b):
        wait_for_status(peer, lambda status: status.members[2].error and status.reaches_majority)
    errors = list_errors(a.directory)
    assert errors.keys() == {"link to c", f"relay {relay_address}"}
    assert "nothing listens there" in errors["link to c"]

    path = deployment.directory / "c/run.toml"
    path.write_text(path.read_text().replace("seed = 1", "seed = 2"))
    assert "seed differs" in list_errors(path.parent)["link to a"]


@pytest.mark.parametrize("settings", ['kind = "external"', 'kind = "lambda"\nfunction = "f"'])
def test_remote_workers_need_a_listen_address(deployment, settings):
    deployment.run_init(f"--peer=r={reserve_address()}", "--peer=a")
    directory = deployment.directory / "a"
    append_text(directory / "peer.toml", f"[launcher]\n{settings}")
    assert "listen = " in list_errors(directory, 0.1)["ports"]
    assert "listen = " in run_cli("peer", directory, expected_status=2, timeout_s=60).stderr
    assert "listen = " in run_cli("credential", directory, "--output", directory / "token").stderr


def test_init_refuses_a_relay_at_the_address_of_a_member(deployment):
    options = ["--peer=a=a.invalid:7000", "--peer=b", "--relay=hub=a.invalid:7000"]
    arguments = ["init", deployment.run_path, "--dir", deployment.directory, *options]
    assert "the address of member a" in run_cli(*arguments, expected_status=2).stderr


def test_loopback_listener_of_a_public_address_is_reported(deployment):
    port = reserve_address().rpartition(":")[2]
    deployment.run_init(f"--peer=a=lab.invalid:{port}")
    path = deployment.directory / "a/peer.toml"
    path.write_text(path.read_text().replace("0.0.0.0:", "127.0.0.1:"))
    findings = check_peer(path.parent, 1, 0.1)
    assert any(f.level == "warning" and f"dial lab.invalid:{port}" in f.text for f in findings)


def test_closed_address_is_reported_although_its_lab_dials(deployment, monkeypatch):
    addresses = {name: reserve_address() for name in "ab"}
    deployment.run_init(*(f"--peer={name}={address}" for name, address in addresses.items()))
    path = deployment.directory / "b/peer.toml"
    path.write_text(path.read_text().replace(addresses["b"], reserve_address()))
    command = [*CLI_COMMAND, "doctor", path.parent, "--wait-s", "600"]
    process = deployment.cleanups.enter_context(subprocess.Popen(command))
    deployment.cleanups.callback(process.terminate)
    # The probe's time ends once b has dialled.
    clock, handle_open = SimpleNamespace(monotonic=lambda: 0), LinkProbe.handle_open

    def record_open(probe, link):
        handle_open(probe, link)
        clock.monotonic = lambda: 1000

    monkeypatch.setattr("burstmesh.doctor.links.time", clock)
    monkeypatch.setattr(LinkProbe, "handle_open", record_open)
    [finding] = [f for f in check_peer(deployment.directory / "a", 1, 1) if "link" in f.subject]
    assert finding.level == "warning"
    assert f"{addresses['b']} did not accept" in finding.text


def test_closed_address_is_reported_beside_a_running_peer(deployment):
    addresses = {name: reserve_address() for name in "ab"}
    deployment.run_init(*(f"--peer={name}={address}" for name, address in addresses.items()))
    path = deployment.directory / "b/peer.toml"
    path.write_text(path.read_text().replace(addresses["b"], reserve_address()))
    a, b = map(deployment.start_peer, "ab")
    for peer in (a, b):
        wait_for_status(peer, lambda status: status.reaches_majority)
    [closed], [opened] = (
        [f for f in check_peer(peer.directory, 1, None) if "link" in f.subject] for peer in (a, b)
    )
    assert closed.level == "warning" and f"{addresses['b']} did not accept" in closed.text
    assert opened == ("ok", "link to a", "direct")
    assert "refused a connection" not in a.read_output()


def test_lone_directory_that_the_peer_refuses_is_an_error(tmp_path):
    directory = extract_histories(tmp_path)["backup"][0].directory
    assert "directory" not in list_errors(directory, 0.1)
    reboot_machine(directory)
    assert list_errors(directory, 0.1)["directory"] in read_refusal(directory)


def test_replaced_version_is_an_error(deployment):
    deployment.run_init("--peer=a")
    upgrade = Upgrade(step=1, program="/new", old_version=get_version(), new_version="99.0")
    path = deployment.directory / "a/upgrades.toml"
    path.write_text(format_toml(UpgradeFile(applied=(upgrade,))))
    assert "has already upgraded" in list_errors(path.parent, 0.1)["directory"]


@pytest.mark.parametrize("name", ["requests.json", "ancestors.toml", "upgrades.toml"])
def test_corrupt_file_that_the_peer_refuses_is_an_error(deployment, name):
    deployment.run_init("--peer=a")
    (path := deployment.directory / "a" / name).write_text("{[")
    (path.parent / "requests-copy.json").unlink()
    error = list_errors(path.parent, 0.1)["directory"]
    assert name in error and error in run_cli("peer", path.parent, expected_status=2).stderr


def test_metrics_on_the_peers_own_port_are_an_error(deployment):
    deployment.run_init(f"--peer=a={(address := reserve_address())}")
    directory = deployment.directory / "a"
    assert "ports" not in list_errors(directory, 0.1)
    append_text(directory / "peer.toml", f'[metrics]\nlisten = "{address}"')
    assert "change metrics.listen" in list_errors(directory, 0.1)["ports"]
    assert address in run_cli("peer", directory, expected_status=2).stderr
