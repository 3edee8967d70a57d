"""Reads, writes and damages the decisions of a peer's directory."""

import itertools

from burstmesh.directory.amendments import find_amendment_approval as load_amendment_approval
from burstmesh.directory.decisions import (
    REQUEST_FILE_NAMES,
    build_revocations,
    draw_request_id,
    read_decisions,
    save_request_file,
)
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.transfer.messages import Host
from tests.support.meshes import wait_until

__all__ = ["load_amendment_approval"]

EXCLUSION = FaultRecord(Host("faulty"), "failed", frozenset([("faulty", "")]))


def load_member_approval(directory):
    return read_decisions(directory).find_approval("members")


def load_revocations(directory):
    return build_revocations(read_decisions(directory).lab)


def load_fault_records(directory):
    return read_decisions(directory).fault_records


def save_fault_records(directory, records=None):
    """Do what the pool of the directory's peer would."""
    records, request_ids = (
        FaultRecords((EXCLUSION,)) if records is None else records,
        itertools.count(draw_request_id()),
    )
    save_request_file(directory, read_decisions(directory).set_fault_records(records, request_ids))


def list_pending_changes(directory):
    return read_decisions(directory).preview.list_pending_changes()


def corrupt_request_files(directory, names=REQUEST_FILE_NAMES):
    for name in names:
        (directory / name).write_text("{")


def wait_for_logs(*directories):
    """Wait until no lab has an unlogged request, and all logs have the same ones."""

    def is_settled():
        decisions = list(map(read_decisions, directories))
        results = decisions[0].state.results
        return all(not d.unlogged_requests and d.state.results == results for d in decisions)

    wait_until(is_settled)
