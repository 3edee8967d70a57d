"""The data directory of a fork: the parent's log up to a step, and that step's state."""

from collections.abc import Iterable

from msgspec.structs import replace

from burstmesh.config.members import ForkPoint, Member, compact_certificate
from burstmesh.errors import MiscomputationError
from burstmesh.model.layout import Layout
from burstmesh.storage.files import Directory
from burstmesh.storage.identity import RunIdentity, claim_directory
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import LogEntry, StoredData, get_record_hash
from burstmesh.storage.snapshots import compute_header
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord, hash_bytes
from burstmesh.training.state import TrainingState


def derive_fork_id(parent_fork_id: str, fork_point: ForkPoint, name: str) -> str:
    """Labs that fork separately get the same id, and it differs from that of every ancestor.

    It omits the departed members, which depend on when a lab forks. The peers agree on those.
    """
    key = (parent_fork_id, fork_point.step, name)
    return hash_bytes(ascii(key).encode()).hex()[:16]


def derive_founding_id(fork_id: str, record: StepRecord, members: Iterable[Member]) -> str:
    """Return the id of a fork with other `members`, whose labs may hold different histories."""
    keys = sorted((member.name, compact_certificate(member.certificate)) for member in members)
    return hash_bytes(ascii((fork_id, get_record_hash(record), keys)).encode()).hex()[:16]


def write_fork_data(
    directory: Directory,
    layout: Layout,
    identity: RunIdentity,
    parent_log: RecordLog,
    record: StepRecord,
    state: TrainingState | None,
    *,
    is_reference: bool = False,
) -> None:
    """Fill the empty `directory` up to `record`. It receives no vote and no later record.

    Without `state` it is left as in a download, so its peer fetches the state before it votes.
    """
    claim_directory(directory, identity, is_reference=is_reference)
    store = Store(directory, identity.run, layout, identity.fingerprint, fork_id=identity.fork_id)
    parent_entries = filter(None, map(parent_log.read_entry, range(1, record.step)))
    entries = [replace(entry, stored_data=StoredData.NOTHING) for entry in parent_entries]
    last_entry = parent_log.read_entry(record.step)
    committed_at = last_entry.committed_at if last_entry else 0.0
    stored_data = StoredData.SNAPSHOT if state else StoredData.NOTHING
    store.log.add_entries([*entries, LogEntry(record, committed_at, stored_data)])
    if state:
        store.log.archive_before(record.step, ())
        if (header := compute_header(state)).checksum != record.checksum:
            raise MiscomputationError(f"the state of step {record.step} has changed in memory")
        store.snapshots.write_state(state)
        store.snapshots.finish(header)  # It reads the file back, and compares it with `header`.
