"""Faults of a peer's whole directory: failed writes and damage of its files, and moves."""

from collections.abc import Callable
from functools import partial
from itertools import product
from typing import NamedTuple

from burstmesh.mesh.decisions.requests import RequestFile
from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.testbed.simulator.checker import Checker
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.testbed.simulator.network import Network
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.peer_faults import MembersBackup, PeerFaultInjector

FILE_PREFIXES = (
    *("members", "members_copy", "requests", "upgrade", "witness"),
    *("gradient", "log", "vote", "partial"),
)


class _MachineCopy(NamedTuple):
    """What a lab leaves on the machine that it moves away from."""

    files: dict[str, bytes]
    vote_digest_files: dict[str, bytes]
    request_file: RequestFile
    members_file: MembersBackup


def set_write_errors(peer: SimulatedPeer, get_error: Callable[[str], WriteError | None]) -> None:
    """Make each change of a file of `peer` fail with the error that its name gives, if any."""

    def change_file(change: Callable[..., None], name: str, *arguments: object) -> None:
        if error := get_error(name):
            raise error
        change(name, *arguments)

    peer.get_write_error = get_error
    for disk, method_name in product(
        (peer.disk, peer.vote_digest_disk), ("write", "truncate", "rename")
    ):
        change = partial(getattr(SimulatedDisk, method_name), disk)
        vars(disk)[method_name] = partial(change_file, change)


class DirectoryFaultInjector(PeerFaultInjector):
    def __init__(self, network: Network, checker: Checker) -> None:
        super().__init__(network, checker)
        self._old_copies: dict[tuple[str, str], _MachineCopy] = {}

    def discard_backups(self) -> None:
        super().discard_backups()
        self._old_copies.clear()

    def inject_write_failure(self) -> None:
        """Fail the writes of one kind of file, or of all, for a while."""
        error_type = self._random.choice([WriteError, DiskFullError])
        prefix = self._random.choice(["", "", "", *FILE_PREFIXES])

        def get_write_error(peer: SimulatedPeer, name: str) -> WriteError | None:
            if not name.startswith(prefix) or self._world.draw_boolean(0.3):
                return None
            self._record_fault("write_failure", (peer.name, name))
            kind = "location" if name.endswith("-location") else name.partition("-")[0]
            self._world.record_event(f"failed_write:{kind}")
            return error_type(f"cannot write {name}")

        def start_failures(peer: SimulatedPeer) -> None:
            set_write_errors(peer, partial(get_write_error, peer))
            self._schedule_end(partial(set_write_errors, peer, lambda name: None))

        self._schedule_fault(start_failures)

    def inject_request_damage(self) -> None:
        """Both copies of the lab's requests and quarantines are corrupt."""

        def damage_requests(peer: SimulatedPeer) -> None:
            self._stop_peer("request_damage", peer, loses_power=False)
            self._replace_request_file(peer, RequestFile(is_incomplete=True))

        self._schedule_fault(damage_requests)

    def inject_directory_move(self) -> None:
        """Move a directory to another machine, and soon fall back to the copy on the first.

        That copy still matches the vote digest there.
        """

        def move_directory(peer: SimulatedPeer) -> None:
            self._stop_peer("directory_move", peer, loses_power=False)
            files = (disk.copy_contents() for disk in (peer.disk, peer.vote_digest_disk))
            key = (peer.name, peer.member.certificate)
            self._old_copies[key] = _MachineCopy(
                next(files),
                next(files),
                peer.request_file,
                self._back_up_members(peer),
            )
            peer.vote_digest_disk.replace_contents({})
            self._schedule_end(partial(return_to_copy, peer), self._random.uniform(1, 12))

        def return_to_copy(peer: SimulatedPeer) -> None:
            copy = self._old_copies.pop((peer.name, peer.member.certificate), None)
            if copy and self._claim_bad_disk(peer):
                self._checker.record_old_copy(peer)
                self._stop_peer("return_to_old_copy", peer, loses_power=False)
                peer.disk.replace_contents(copy.files)
                peer.vote_digest_disk.replace_contents(copy.vote_digest_files)
                peer.request_file = copy.request_file
                self._restore_members(peer, copy.members_file)

        self._schedule_fault(move_directory)
