"""The file in which a lab's operator approves one change of members."""

from pathlib import Path

from burstmesh.config.members import Member, check_members
from burstmesh.config.run import Section
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.data.files import write_atomically
from burstmesh.mesh.membership import Approval

APPROVAL_FILE_NAME = "approval.toml"


class ApprovalFile(Section, frozen=True, kw_only=True):
    membership_step: int
    members: tuple[Member, ...]


def load_approval(peer_directory: Path) -> Approval | None:
    path = peer_directory / APPROVAL_FILE_NAME
    if not path.exists():
        return None
    approval = load_toml(path, ApprovalFile)
    check_members(approval.members)
    return Approval(approval.membership_step, approval.members)


def save_approval(peer_directory: Path, approval: Approval) -> None:
    contents = ApprovalFile(membership_step=approval.membership_step, members=approval.members)
    with write_atomically(peer_directory / APPROVAL_FILE_NAME) as stream:
        stream.write(format_toml(contents).encode())
