"""The dashboard in a real browser, while a mesh trains and loses peers."""

import os
import shutil
import signal
from urllib.request import urlopen

import msgspec
import pytest
from selenium import webdriver

from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from tests.support.meshes import wait_until
from tests.support.runs import create_run

MARKUP = "<img id=injected src=x>"


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for option in ("headless", "disable-background-networking", "window-size=1280,1000"):
        options.add_argument(f"--{option}")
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

    data["status"] |= {"name": MARKUP, "waiting_for": MARKUP}
    data["status"]["members"][2] |= {"name": MARKUP, "error": MARKUP}
    browser.execute_script("renderPage(arguments[0])", data)
    assert get_member_rows(browser)[MARKUP][0] == f"unreachable: {MARKUP}"
    assert MARKUP in get_text(browser, "waiting-for") and MARKUP in get_text(browser, "name")
    assert not browser.find_elements("id", "injected")
