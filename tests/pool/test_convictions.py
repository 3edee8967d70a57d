"""The first conviction of a pool's only host, across restarts, readmissions and restores."""

import msgspec
import pytest

from burstmesh.directory.host_evidence import EVIDENCE_FILE_NAME, open_evidence, readmit_host
from burstmesh.pool.evidence import HostEvidence
from burstmesh.transfer.messages import Host
from tests.pool.test_evidence import FAULTY_HOST, start_pool
from tests.pool.test_faulty_peer_machine import attempt_step
from tests.support.faulty_hosts import flip_low_bit
from tests.support.pool_simulation import SHARD_S

FIELDS_OF_4AA466F6 = {
    *("version", "exclusions", "suspicions", "is_incomplete", "audited_steps", "retracted_steps"),
    *("revision", "readmissions", "accusations", "inactive_suspicions", "confirmed_domains"),
    "failure_domains",
}


def start_only_host(directory, host=FAULTY_HOST):
    simulated = start_pool(directory, [], audit_fraction=1)
    simulated.add_machine(1, host)
    return simulated


def inject_fault(simulated):
    """Return the excluded hosts after one fault of the pool's latest machine."""
    machine, fault_count = simulated.machines[-1], simulated.counters["faulty_worker"]
    simulated.corruptions[machine] = flip_low_bit
    attempt_step(simulated)
    simulated.corruptions[machine] = None
    assert simulated.counters["faulty_worker"] == fault_count + 1
    return simulated.get_excluded_hosts()


def confirm_host(simulated):
    simulated.start_worker(simulated.machines[-1])
    simulated.finish_step()
    simulated.advance_time(SHARD_S)
    assert not simulated.pool.manager.ledger.evidence.suspicions


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_only_host_is_excluded_at_its_second_fault_after_a_restart_of_the_peer(
    tmp_path, is_confirmed
):
    simulated = start_only_host(tmp_path)
    assert not inject_fault(simulated)
    if is_confirmed:
        confirm_host(simulated)
    assert inject_fault(start_only_host(tmp_path)) == [FAULTY_HOST.name]


def test_convicted_host_needs_no_audit_after_its_confirmation_and_a_restart(tmp_path):
    inject_fault(simulated := start_only_host(tmp_path))
    confirm_host(simulated)
    simulated = start_only_host(tmp_path)
    assert not simulated.pool.manager.ledger.has_suspect(simulated.pool.manager.ready)
    simulated.run_step()


@pytest.mark.parametrize("is_named", [False, True])
def test_conviction_outlasts_a_reboot_only_for_a_named_host(tmp_path, is_named):
    inject_fault(start_only_host(tmp_path, Host("node", "boot-1", is_named)))
    rebooted = start_only_host(tmp_path, Host("node", "boot-2", is_named))
    assert bool(inject_fault(rebooted)) == is_named


def test_file_with_a_conviction_has_only_fields_that_4aa466f6_accepts(tmp_path):
    inject_fault(start_only_host(tmp_path))
    assert inject_fault(start_only_host(tmp_path)) == [FAULTY_HOST.name]
    content = msgspec.json.decode((tmp_path / EVIDENCE_FILE_NAME).read_bytes())
    assert set(content) <= FIELDS_OF_4AA466F6
    assert [record["host"] for record in content["inactive_suspicions"]] == [
        record["host"] for record in content["exclusions"]
    ]


def test_two_verdicts_against_one_worker_are_one_conviction(tmp_path):
    simulated = start_only_host(tmp_path)
    (worker,) = simulated.pool.manager.ready
    for _ in range(2):
        simulated.pool.manager.exclude_host(worker, "is faulty")
    assert not simulated.get_excluded_hosts()


def test_fault_that_a_checksum_always_detects_is_no_conviction(tmp_path):
    simulated = start_only_host(tmp_path)
    (worker,) = simulated.pool.manager.ready
    simulated.pool.manager.exclude_host(worker, "holds a corrupt sum", is_always_detected=True)
    simulated.advance_time(SHARD_S)
    assert not inject_fault(start_only_host(tmp_path))


@pytest.mark.parametrize("is_running", [False, True])
def test_readmission_ends_the_conviction_of_a_confirmed_host(tmp_path, is_running):
    inject_fault(simulated := start_only_host(tmp_path))
    confirm_host(simulated)
    if is_running:
        simulated.pool.readmit_host(FAULTY_HOST.name)
    else:
        readmit_host(tmp_path, FAULTY_HOST.name)
        simulated = start_only_host(tmp_path)
    assert not inject_fault(simulated)
    assert inject_fault(start_only_host(tmp_path))


@pytest.mark.parametrize("name", [FAULTY_HOST.name, "other-container"])
def test_readmission_of_an_excluded_host_ends_the_conviction_of_its_failure_domain(tmp_path, name):
    host = Host(name, FAULTY_HOST.boot_id)
    inject_fault(start_only_host(tmp_path))
    assert inject_fault(start_only_host(tmp_path, host)) == [name]
    readmit_host(tmp_path, name)
    assert not inject_fault(start_only_host(tmp_path, host))


@pytest.mark.parametrize("is_readmitted", [False, True])
def test_copy_at_other_labs_restores_a_conviction_unless_it_is_readmitted(tmp_path, is_readmitted):
    inject_fault(simulated := start_only_host(tmp_path))
    confirm_host(simulated)
    content = msgspec.json.encode(open_evidence(tmp_path, None).initial.select_accusations())
    if is_readmitted:
        readmit_host(tmp_path, FAULTY_HOST.name)
    else:
        (tmp_path / EVIDENCE_FILE_NAME).unlink()
    simulated = start_only_host(tmp_path)
    simulated.pool.manager.merge_evidence(msgspec.json.decode(content, type=HostEvidence))
    assert bool(inject_fault(simulated)) != is_readmitted
