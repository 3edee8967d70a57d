"""No list of amendments makes a message exceed its limit."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.config.amendments import MAX_LIST_BYTES
from burstmesh.config.run import Amendment, EvaluationChange
from burstmesh.directory.amendments import CommittedAmendments, prepare_amendments
from burstmesh.errors import InputError
from burstmesh.mesh.messages import ItemKey
from burstmesh.mesh.replication.fetch_server import FetchServer
from burstmesh.mesh.replication.repair import decode_records
from burstmesh.peer.mesh_protocol import MAX_MESSAGE_BYTES
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import StoredRun
from burstmesh.training.record import extend_fingerprint
from tests.support.runs import create_run


def create_amendments(size_bytes):
    return (Amendment(from_step=2, evaluation=EvaluationChange(files=("f" * size_bytes,))),)


def test_reply_with_records_of_the_largest_list_fits(tmp_path):
    run_reference(create_run(tmp_path, steps=1), tmp_path / "run", 1)
    record = StoredRun(tmp_path / "run").store.log.read_record(1)
    fingerprint = extend_fingerprint(record.fingerprint, create_amendments(MAX_LIST_BYTES))
    store, runtime, neighbors = Mock(), Mock(), Mock()
    store.log.head.step = 10
    store.log.read_record = lambda step: replace(record, step=step, fingerprint=fingerprint)
    runtime.submit = lambda lane, function, finish, handle_error: finish(function())
    FetchServer(runtime, store, *2 * [Mock(snapshot_steps=[])], neighbors, None).handle_fetch(
        "b", ItemKey("records", 3)
    )
    payload = neighbors.get_link().send.call_args.args[1]
    assert len(payload) <= MAX_MESSAGE_BYTES
    assert decode_records(payload)[0].step == 3


def test_list_beyond_the_limit_is_refused_before_any_scan(tmp_path):
    run = replace(create_run(tmp_path), amendments=create_amendments(MAX_LIST_BYTES))
    with pytest.raises(InputError, match="use patterns"):
        prepare_amendments(run, tmp_path, CommittedAmendments(0, ()), Mock())
