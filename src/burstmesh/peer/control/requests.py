"""The requests of commands. A new kind is a subclass of Request that AnyRequest lists.

On the socket, each message is one line of JSON. The peer sends a Reply when it is the client's
turn, the client sends one request, and the peer sends a second Reply once the effect is durable.
"""

from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from burstmesh.config.amendments import MAX_LIST_BYTES
from burstmesh.config.approvals import ApprovalSet
from burstmesh.config.members import check_members
from burstmesh.directory.approval_files import JOINED_DIGEST_FILE_NAME
from burstmesh.directory.upgrades import Upgrade, load_upgrades
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerStatus
from burstmesh.net import revocation_file
from burstmesh.net.credential import Credential
from burstmesh.peer.control.store import DecisionStore
from burstmesh.version import get_version

SOCKET_NAME = "control.sock"
MAX_REQUEST_BYTES = 3 * MAX_LIST_BYTES
"""An approval of this size still fits in one message between peers."""


class Reply(msgspec.Struct, frozen=True, kw_only=True):
    error: str | None = None
    status: PeerStatus | None = None
    """Only for ConfirmApprovals."""


class Request(msgspec.Struct, frozen=True, tag=True):
    def apply_to(self, store: DecisionStore) -> None:
        """Raise InputError before any change. Write only through `store`.

        A client repeats its request if the peer ends before the reply.
        """


class SaveApproval(Request, frozen=True):
    """The approval's sequence identifies the request, so a repetition changes nothing."""

    decision: ApprovalSet
    is_joined: bool = False
    """It is a change of members from `amend --approve`."""

    def apply_to(self, store: DecisionStore) -> None:
        for approval in self.decision.members.values():
            check_members(approval.members)
        if not store.get_approvals().merge(self.decision).contains(self.decision):
            raise InputError(
                f"{store.directory} has received a later decision of this lab since this command "
                "started; see `burstmesh amend --pending`, and decide again"
            )
        for approval in self.decision.members.values() if self.is_joined else ():
            store.write_file(store.directory / JOINED_DIGEST_FILE_NAME, approval.digest.encode())
        store.add_approvals(self.decision)


class ConfirmApprovals(Request, frozen=True):
    """The reply waits until a majority is reachable, and all of it has saved this lab's decisions.

    It has no status if the peer is stopped or, with `is_optional`, reaches no majority.
    """

    is_optional: bool
    timeout_s: float


class StageUpgrade(Request, frozen=True):
    step: int
    new_version: str
    program: str

    def apply_to(self, store: DecisionStore) -> None:
        upgrades, version = load_upgrades(store.directory), get_version()
        upgrades.check_version(version)
        if self.new_version == version:
            raise InputError(
                f"{self.program} has version {version}, like the running peer or this command; "
                "run `upgrade` with the installation that the peer uses now"
            )
        staged = Upgrade(old_version=version, **msgspec.structs.asdict(self))
        store.save_upgrades(replace(upgrades, staged=staged), version)


class WithdrawUpgrade(Request, frozen=True):
    version: str
    """The command's, with which the lab stays."""
    is_reversion: bool
    """Whether the operator knows that the peer has upgraded."""

    def apply_to(self, store: DecisionStore) -> None:
        upgrades = load_upgrades(store.directory)
        if not self.is_reversion:
            upgrades.check_version(self.version)
        version = self.version if self.is_reversion else get_version()
        store.save_upgrades(upgrades.withdraw_upgrades(version), version)


class RevokeCredentials(Request, frozen=True):
    credential: Credential | None
    """None revokes all."""

    def apply_to(self, store: DecisionStore) -> None:
        if self.credential:
            revocation_file.revoke_credential(store.directory, self.credential, store.write_file)
        else:
            revocation_file.revoke_all_credentials(store.directory, store.write_file)


class ReadmitHost(Request, frozen=True):
    host_name: str | None
    """None readmits all that an unreadable hosts.json may have listed."""

    def apply_to(self, store: DecisionStore) -> None:
        store.readmit_host(self.host_name)


AnyRequest: TypeAlias = (
    SaveApproval
    | ConfirmApprovals
    | StageUpgrade
    | WithdrawUpgrade
    | RevokeCredentials
    | ReadmitHost
)


def encode_line(message: Request | Reply) -> bytes:
    return msgspec.json.encode(message) + b"\n"
