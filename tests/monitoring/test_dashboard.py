"""The dashboard in a real browser, while a mesh trains and loses peers."""

import os
import shutil
import signal
import threading
import time
from urllib.request import urlopen

import msgspec
import pytest
from msgspec.structs import replace
from selenium import webdriver

from burstmesh.config.peer import MetricsConfig, format_peer_config, load_peer_config
from burstmesh.directory.sockets import hold_socket
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.status import STARTING_SOCKET_NAME, fetch_status
from burstmesh.monitoring.step_metrics import read_step_metrics
from tests.support.deployment import reserve_address
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import create_run, run_cli

THROTTLING_SWITCHES = [
    "disable-background-timer-throttling",
    "disable-backgrounding-occluded-windows",
]
"""chromedriver adds these, so that hidden tabs would not be throttled as a user's are."""
MARKUP = "<img id=injected src=x>"
PHONE_METRICS = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": False}


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for option in ("headless", "disable-background-networking", "window-size=1280,1000"):
        options.add_argument(f"--{option}")
    options.add_experimental_option("excludeSwitches", THROTTLING_SWITCHES)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


@pytest.fixture
def browser():
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        pytest.skip("needs chromium and chromedriver")
    with start_browser() as browser:
        yield browser


def get_text(browser, element_id):
    return browser.find_element("id", element_id).text


def get_member_rows(browser):
    script = "return [...members.rows].map(row => [...row.cells].map(cell => cell.textContent))"
    return {name: cells for name, *cells in browser.execute_script(script)}


def get_plotted_losses(browser, trace_index=0):
    traces = browser.execute_script("return document.getElementById('loss-chart').data")
    trace = traces[trace_index] if traces else {"x": [], "y": []}
    return dict(zip(trace["x"], trace["y"], strict=True))


def test_dashboard_follows_a_run_with_killed_peers(tmp_path, browser):
    run = create_run(tmp_path, steps=1_000_000, evaluation={"sequences": 2, "interval_steps": 4})
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 1, 1])) as mesh:
        mesh.wait_for_step(5)
        url = fetch_status(mesh.peers[0].directory).metrics_url
        browser.get(url)
        wait_until(lambda: get_plotted_losses(browser))
        wait_until(lambda: get_member_rows(browser)["peer-2"][-1].endswith(" ms"))
        assert browser.find_elements("css selector", "#goodput-chart path.js-line")
        assert get_text(browser, "step").endswith(" of 1,000,000")

        mesh.peers[2].send_signal(signal.SIGKILL)
        assert mesh.peers[2].wait_for_exit() == -signal.SIGKILL
        wait_until(lambda: get_member_rows(browser)["peer-2"][0].startswith("unreachable"))
        assert get_member_rows(browser)["peer-2"][-3:] == ["-"] * 3
        wait_for_text(browser, "health", "healthy; not voting: peer-2")
        assert browser.title.startswith("healthy; not voting: peer-2 - peer-0")
        step_at_kill = max(get_plotted_losses(browser))
        wait_until(lambda: max(get_plotted_losses(browser)) > step_at_kill)
        assert get_text(browser, "remaining")[0].isdigit()
        losses, held_out_losses = get_plotted_losses(browser), get_plotted_losses(browser, 1)
        log = mesh.read_steps()[0]
        first_bin = [entry.loss for entry in log[: min(losses)]]
        assert losses[min(losses)] == pytest.approx(sum(first_bin) / len(first_bin))
        first_bin = [e.held_out_loss for e in log[: min(held_out_losses)] if e.held_out_loss]
        expected_loss = pytest.approx(sum(first_bin) / len(first_bin))
        assert held_out_losses[min(held_out_losses)] == expected_loss
        resources = browser.execute_script("return performance.getEntriesByType('resource')")
        assert resources and all(resource["name"].startswith(url) for resource in resources)
        assert [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"] == []

        with urlopen(f"{url}/dashboard.json") as response:
            data = msgspec.json.decode(response.read())
        mesh.peers[0].send_signal(signal.SIGKILL)
        wait_until(lambda: get_text(browser, "health") == "the peer does not answer")

    data["status"]["members"][1] |= {"is_reachable": True, "is_voting": True, "shortfall": "2x it"}
    browser.execute_script("renderPage(arguments[0])", data)
    assert get_member_rows(browser)["peer-1"][0].endswith(", lagging: needs 2x it")

    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE_METRICS)
    script = "return document.getElementById('goodput-chart').getBoundingClientRect().top"
    wait_until(lambda: browser.execute_script("return document.body.scrollWidth") <= 390)
    chart_top = browser.execute_script(script)
    data["headline"][0] = data["status"]["waiting_for"] = "a long cause " * 20
    data["open_steps"] = dict.fromkeys("123456", "computing")
    assert browser.execute_script(f"renderPage(arguments[0]); {script}", data) == chart_top

    data["status"] |= {"name": MARKUP, "waiting_for": MARKUP}
    data["status"]["members"][2] |= {"name": MARKUP, "error": MARKUP}
    browser.execute_script("renderPage(arguments[0])", data)
    assert get_member_rows(browser)[MARKUP][0] == f"unreachable: {MARKUP}"
    assert MARKUP in get_text(browser, "waiting-for") and MARKUP in get_text(browser, "name")
    assert not browser.find_elements("id", "injected")


def wait_for_text(browser, element_id, expected_text):
    wait_until(lambda: get_text(browser, element_id) == expected_text)


def get_speed_texts(browser):
    return get_text(browser, "goodput"), get_text(browser, "remaining")


def check_remaining_time(status, remaining_s):
    """Return whether the page has a remaining time, and assert that it follows from the speed."""
    if remaining_s and status["latest_step"]:
        token_count = (status["run_last_step"] - status["step"]) * status["latest_step"]["tokens"]
        assert remaining_s == pytest.approx(token_count / status["tokens_per_second"])
    return remaining_s


def create_mesh(tmp_path, worker_counts, until_step=None, **run_settings):
    """The first peer has a reserved metrics port. Also return its URL."""
    settings = MeshSettings(worker_counts=worker_counts, until_step=until_step)
    mesh = LocalMesh(create_run(tmp_path, **run_settings), tmp_path / "mesh", settings)
    directory, address = mesh.peers[0].directory, reserve_address()
    config = replace(load_peer_config(directory), metrics=MetricsConfig(listen=address))
    (directory / "peer.toml").write_text(format_peer_config(config))
    return mesh, f"http://{address}"


def test_stall_has_no_speed_and_names_the_present_outage(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [1, 0], steps=1_000_000)
    with mesh:
        mesh.wait_for_step(5)
        browser.get(url)
        peer, voter = mesh.peers
        voter.send_signal(signal.SIGKILL)
        voter.wait_for_exit()
        wait_until(lambda: "Errno" in get_member_rows(browser).get("peer-1", [""])[0])
        wait_for_text(browser, "health", "stalled: no majority")
        assert get_speed_texts(browser) == ("-", "-")
        assert browser.title.startswith("stalled: no majority")
        assert "tokens/s" not in run_cli("status", peer.directory).stdout
        voter.start()
        wait_until(lambda: get_text(browser, "remaining")[0].isdigit())
        wait_until(lambda: get_member_rows(browser)["peer-1"][0] in ("leader", "voting"))
        script = "return [latestData.status, latestData.remaining_s]"
        wait_until(lambda: check_remaining_time(*browser.execute_script(script)))
        voter.send_signal(signal.SIGSTOP)
        wait_until(lambda: get_member_rows(browser)["peer-1"][0].startswith("unreachable"))
        state = get_member_rows(browser)["peer-1"][0]
        assert "no connection yet" not in state and "Errno" not in state


def test_page_survives_a_pause_and_a_restart_of_its_peer(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [1], until_step=6, steps=900)
    with mesh:
        mesh.wait_for_step()
        browser.get(url)
        (peer,) = mesh.peers
        wait_for_text(browser, "health", "paused")
        assert (get_text(browser, "step"), *get_speed_texts(browser)) == ("6 of 900", "-", "-")
        assert "paused at --until-step 6" in get_text(browser, "waiting-for")

        wait_until(lambda: get_plotted_losses(browser))
        # No request times out, so only the age of the data can cause the notice.
        browser.execute_script("AbortSignal.timeout = () => undefined")
        peer.send_signal(signal.SIGSTOP)
        wait_until(lambda: "data from" in get_text(browser, "data-age"))
        browser.set_window_size(700, 900)
        script = "return document.querySelector('#loss-chart svg').getBoundingClientRect()"
        wait_until(lambda: browser.execute_script(script)["width"] > 600)
        assert browser.execute_script(script)["height"] == 250
        peer.send_signal(signal.SIGCONT)
        wait_for_text(browser, "data-age", "")

        wait_until(lambda: len(read_step_metrics(peer.directory)) == 6)
        peer.send_signal(signal.SIGKILL)
        peer.wait_for_exit()
        wait_until(lambda: "data from" in get_text(browser, "data-age"))
        # A peer that fetches a snapshot writes no metrics for the steps that it has missed.
        lines = (path := peer.directory / "metrics.jsonl").read_text().splitlines(keepends=True)
        path.write_text("".join(lines[:2] + lines[4:]))
        peer.start()
        script = "return document.getElementById('goodput-chart').data[0].y.map(y => y === null)"
        wait_until(lambda: browser.execute_script(script) == [False, False, True, False, False])
        assert get_plotted_losses(browser) == {s.step: s.loss for s in mesh.read_steps()[0]}


def test_page_says_that_its_peer_is_starting(tmp_path, browser):
    with (
        serve_metrics(tmp_path, "127.0.0.1:0") as url,
        hold_socket(tmp_path / STARTING_SOCKET_NAME),
    ):
        browser.get(url)
        wait_until(lambda: "is starting" in get_text(browser, "health"))
    wait_for_text(browser, "health", "the peer does not answer")


def test_page_follows_a_run_from_no_workers_to_its_end(tmp_path, browser):
    evaluation = {"sequences": 2, "interval_steps": 1000}
    mesh, url = create_mesh(tmp_path, [0], steps=4, evaluation=evaluation)
    with mesh:
        mesh.wait_for_step(0)
        browser.get(url)
        wait_for_text(browser, "health", "stalled: no lab has workers")
        assert get_text(browser, "loss-chart") == "No steps yet"
        assert "computing in" not in get_text(browser, "open-steps")
        (peer,) = mesh.peers
        peer.send_signal(signal.SIGTERM)
        peer.wait_for_exit()
        wait_for_text(browser, "health", "the peer does not answer")
        peer.command = [*peer.command, "--workers", "1"]
        peer.start()
        wait_for_text(browser, "health", "finished")
    wait_until(lambda: "no longer answers" in get_text(browser, "data-age"))
    assert (get_text(browser, "health"), get_text(browser, "step")) == ("finished", "4 of 4")
    assert get_speed_texts(browser) == ("-", "-")
    assert get_text(browser, "held-out-step") == "at step 4"


def test_page_shows_a_divergence_after_its_peer_has_exited(tmp_path, browser):
    optimizer = {"learning_rate": 1e20, "warmup_steps": 0}
    mesh, url = create_mesh(tmp_path, [0, 2], steps=20, optimizer=optimizer)
    with run_peers([], until_step=20, other_peers=mesh.peers[:1]):
        wait_until(mesh.peers[0].get_status)
        browser.get(url)
        wait_for_text(browser, "health", "stalled: no majority")
        with run_peers([], until_step=20, other_peers=mesh.peers[1:]):
            assert mesh.peers[0].process.wait(300) == 2
    wait_until(lambda: "no longer answers" in get_text(browser, "data-age"))
    assert (get_text(browser, "health"), *get_speed_texts(browser)) == ("diverged", "-", "-")


def test_hidden_page_shows_the_end_that_another_page_fetched_first(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [0], steps=4)
    with mesh:
        mesh.wait_for_step(0)
        browser.get(url)
        wait_for_text(browser, "health", "stalled: no lab has workers")
        browser.execute_script("document.onvisibilitychange = () => (window.wasHidden = true)")
        hidden_page = browser.current_window_handle
        browser.switch_to.new_window("tab")
        browser.get(url)
        (peer,) = mesh.peers
        peer.send_signal(signal.SIGTERM)
        peer.wait_for_exit()
        peer.command = [*peer.command, "--workers", "1"]
        peer.start()
        wait_for_text(browser, "health", "finished")
    browser.switch_to.window(hidden_page)
    wait_until(lambda: "data from" in get_text(browser, "data-age"))
    assert browser.execute_script("return window.wasHidden")
    assert get_text(browser, "health") == "finished"


def test_page_loads_over_a_slow_link(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [1], until_step=3)
    with mesh:
        mesh.wait_for_step()
        browser.set_network_conditions(latency=50, throughput=100_000)
        browser.get(url)
        wait_for_text(browser, "health", "paused")
        assert get_text(browser, "loss-chart") == "Loading the charts"
        wait_until(lambda: len(get_plotted_losses(browser)) == 3)
        script = "return performance.getEntriesByName(plotly.src)[0].transferSize"
        assert 0 < browser.execute_script(script) < 2_000_000
        browser.get(url)
        wait_until(lambda: get_plotted_losses(browser))
        assert browser.execute_script(script) == 0


def test_page_names_a_peer_that_is_paused_repeatedly(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [1, 1], steps=1_000_000)
    is_done = threading.Event()

    def pause_repeatedly():
        while not is_done.is_set():
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                mesh.peers[1].send_signal(signal_number)
                time.sleep(0.8)

    with mesh:
        mesh.wait_for_step(5)
        browser.get(url)
        (thread := threading.Thread(target=pause_repeatedly)).start()
        try:
            wait_until(lambda: "peer-1's peer, unresponsive" in get_text(browser, "pace"))
        finally:
            is_done.set()
            thread.join()


def test_page_of_a_peer_that_was_down_has_the_totals_of_all_labs(tmp_path, browser):
    mesh, url = create_mesh(tmp_path, [0, 1, 1], steps=30)
    with mesh:
        mesh.wait_for_step(0)
        peer, *others = mesh.peers
        peer.send_signal(signal.SIGKILL)
        assert peer.wait_for_exit() == -signal.SIGKILL
        wait_until(lambda: all(other.has_step(30) for other in others))
        peer.start()
        mesh.wait_for_step()
        browser.get(url)

        def count_tokens():
            cells = [row[2] for row in get_member_rows(browser).values()]
            return sum(int(cell.replace(",", "")) for cell in cells if cell != "-")

        expected_count = sum(step.tokens for step in mesh.read_steps()[0])
        wait_until(lambda: count_tokens() == expected_count)
