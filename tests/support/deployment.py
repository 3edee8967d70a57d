"""Peers and relays that a test starts one by one, as separate labs do."""

import signal

from burstmesh.local.mesh import LocalMesh, LocalPeer
from tests.support.meshes import write_reference
from tests.support.running_peers import get_status
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli, write_run


class Deployment:
    def __init__(self, directory, cleanups):
        self.run_path = write_run(directory, steps=100_000)
        self.directory = directory / "mesh"
        self.cleanups = cleanups
        self.peers = []
        self.hole_punching = True
        """On loopback it always succeeds, so a test of relays turns it off."""
        self.command_prefixes = {}

    def run_init(self, *arguments):
        return run_cli("init", self.run_path, "--dir", self.directory, *arguments).stdout

    def start_peer(self, name, worker_count=1, **environment):
        prefix, path = self.command_prefixes.get(name, []), self.directory / name / "peer.toml"
        if not self.hole_punching and "hole_punching" not in path.read_text():
            path.write_text(f"hole_punching = false\n{path.read_text()}")
        peer = LocalPeer(path.parent, prefix, ["--workers", str(worker_count)])
        peer.environment = environment
        self.peers.append(peer)
        return self.start_process(peer)

    def start_relay(self, name, address, command=CLI_COMMAND):
        prefix = self.command_prefixes.get(name, [])
        relay = LocalPeer(self.directory / name, prefix, ["--listen", address])
        relay.command = [*command, "relay"]
        return self.start_process(relay)

    def start_process(self, process):
        process.start()
        self.cleanups.callback(process.wait_for_exit)
        self.cleanups.callback(process.send_signal, signal.SIGTERM)
        return process

    def add_member(self, name, approvers, *options):
        founders_path = approvers[0].directory / "founders.toml"
        self.run_init("--peer", name, "--founders", founders_path, *options)
        joiner = self.start_peer(name)
        for peer in approvers:
            certificate_path = joiner.directory / "certificate.pem"
            run_cli("members", "add", peer.directory, name, "--certificate", certificate_path)
        return joiner

    def check_reference(self):
        self.cleanups.close()
        logs = [list_checksums(peer.directory) for peer in self.peers]
        reference = write_reference(self.run_path, "--until-step", max(map(len, logs)))
        expected = list_checksums(reference)
        for checksums in logs:
            assert checksums and checksums == expected[: len(checksums)]


def reserve_address():
    return f"127.0.0.1:{LocalMesh._reserve_port(None)}"


def get_relays(peer):
    """Return the relay of each reachable member that has one."""
    members = status.members if (status := get_status(peer)) else []
    return {member.name: member.relay for member in members if member.is_reachable and member.relay}


def read_output(process):
    path = process.directory / "peer.log"
    return path.read_text() if path.exists() else ""
