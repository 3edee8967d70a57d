"""A pilot whose workers fail while its peer does not accept them."""

import asyncio
from unittest.mock import Mock

from burstmesh.config.launcher import LauncherConfig
from burstmesh.launch import pilot as pilot_module
from burstmesh.launch.launcher import WorkerExit
from burstmesh.launch.pilot import Pilot, PilotSettings
from burstmesh.launch.pilot_credential import PilotCredential
from burstmesh.launch.pilot_link import PILOT_PROTOCOL, PilotClient, PilotServer
from burstmesh.net.credential import parse_token
from burstmesh.net.identity import create_member_credential, issue_worker_token
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.net.transport import Transport
from burstmesh.peer import worker_access
from tests.support.links import wait_until


def test_the_return_of_the_peer_ends_the_backoff_of_every_worker(monkeypatch):
    launcher, clients = Mock(), []

    def create_client(*arguments):
        clients.append(PilotClient(*arguments))
        return clients[-1]

    monkeypatch.setattr(pilot_module, "create_launcher", lambda *_: launcher)
    monkeypatch.setattr(pilot_module, "PilotClient", create_client)
    monkeypatch.setattr(pilot_module, "MIN_BACKOFF_S", 1e6)
    monkeypatch.setattr(pilot_module, "POLL_INTERVAL_S", 0.02)
    monkeypatch.setattr(pilot_module, "HAND_OFF_TIMEOUT_S", 0)

    async def run_pilot():
        credential, server = create_member_credential("peer"), PilotServer()
        transport = Transport(credential)
        settings = PilotSettings(
            peer_address=f"127.0.0.1:{transport.listen('127.0.0.1:0')}",
            credential=PilotCredential(None, issue_worker_token(credential, "pilot")),
            worker_count=2,
            worker_id=None,
            has_aggregator=True,
            failure_timeout_s=1e6,
            waits_for_peer=True,
        )
        pilot = Pilot(AsyncioRuntime(), LauncherConfig(), settings)
        task = asyncio.create_task(pilot.run())
        await wait_until(lambda: launcher.launch.call_count == 3)
        for call in launcher.launch.call_args_list:
            pilot._get_environment(*call.args)
            pilot.handle_worker_exit(*call.args, WorkerExit("error", "cannot connect"))
        await wait_until(lambda: clients and clients[0].failed_link)
        assert launcher.launch.call_count == 3
        transport.serve("worker", PILOT_PROTOCOL, server)
        await wait_until(lambda: launcher.launch.call_count == 6)
        await wait_until(lambda: server.announce_finished_run() or task.done())
        transport.close()
        assert task.result() == pilot_module.RUN_FINISHED

    asyncio.run(run_pilot())


def test_peer_tells_its_pilots_only_of_a_pause(monkeypatch):
    async def count_notices():
        credential, server = create_member_credential("a"), PilotServer()
        on_open, on_pause = Mock(), Mock()
        transport = Transport(credential)
        transport.serve("worker", PILOT_PROTOCOL, server)
        address = f"127.0.0.1:{transport.listen('127.0.0.1:0')}"
        token = parse_token(issue_worker_token(credential, "pilot"))
        client = PilotClient(address, token, on_open, Mock(), on_pause)
        await wait_until(lambda: on_open.called and server._uninformed_links)
        monkeypatch.setattr(worker_access, "create_host_plan", lambda *_: None)
        monkeypatch.setattr(
            worker_access, "is_receiving_paused", Mock(side_effect=[False, True, True])
        )
        for _ in range(3):
            worker_access.WorkerAccess.update_pilots(
                Mock(pilots=server, jobs=None), Mock(), Mock(), Mock()
            )
        server.announce_finished_run()
        await wait_until(lambda: client.is_run_finished)
        transport.close()
        client.transport.close()
        return on_pause.call_count

    assert asyncio.run(count_notices()) == 2
