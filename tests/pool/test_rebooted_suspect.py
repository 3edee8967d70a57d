"""A suspect machine reboots in a pool whose machines all have one host name."""

import pytest

from burstmesh.directory.host_evidence import readmit_host
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.transfer.messages import Host
from tests.pool.test_evidence import FAULTY_HOST, HEALTHY_HOSTS, start_pool
from tests.pool.test_reboots import REBOOTED_HOST, add_faulty_machine
from tests.support.pool_simulation import SHARD_S

SAME_NAME_HOST = Host(FAULTY_HOST.name, "boot-2")


def add_healthy_machines(simulated, hosts):
    for host in hosts:
        simulated.add_machine(1, host)


def record_undecided_mismatch(directory):
    simulated = start_pool(directory, [FAULTY_HOST], audit_fraction=1, shard_count=2)
    add_healthy_machines(simulated, [SAME_NAME_HOST])
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["assignment_restart"])
    assert simulated.counters["audit_mismatch"] and not simulated.get_excluded_hosts()


def test_suspect_with_a_shared_name_stays_suspect_after_its_reboot():
    assert run_pool_seed(6917).failure is None


@pytest.mark.parametrize("host", [SAME_NAME_HOST, Host(FAULTY_HOST.name, "boot-5")], ids=str)
def test_a_suspicion_outlasts_the_confirmation_of_a_machine_with_its_shared_name(tmp_path, host):
    record_undecided_mismatch(tmp_path)
    simulated = start_pool(tmp_path, [], shard_count=4)
    add_healthy_machines(simulated, [host, *HEALTHY_HOSTS[1:], Host("third", "boot-6")])
    simulated.run_step()
    manager = simulated.pool.manager
    assert not any(map(manager.ledger.is_suspect, manager.ready))
    add_faulty_machine(simulated, REBOOTED_HOST)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [FAULTY_HOST.name]


def test_a_machine_with_the_shared_name_of_a_suspect_waits_until_its_readmission(tmp_path):
    record_undecided_mismatch(tmp_path)
    simulated = start_pool(tmp_path, [])
    add_healthy_machines(simulated, [SAME_NAME_HOST])
    simulated.start_step()
    simulated.advance_time(30 * SHARD_S)
    assert not simulated.sums and "suspect hosts" in simulated.pool.get_status().waiting_for
    readmit_host(tmp_path, FAULTY_HOST.name)
    simulated = start_pool(tmp_path, [])
    add_healthy_machines(simulated, [SAME_NAME_HOST])
    simulated.run_step()
