"""A simulated mesh with one miscomputing host. Its checker sees every committed term."""

import dataclasses

from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import Amendment, BatchConfig, OptimizerChange
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from burstmesh.testbed.simulator.workers import WorkerProfile

HOST_COUNT = 3
TIMEOUT_S = 60.0
DELAY_AMENDMENT = Amendment(from_step=3, optimizer=OptimizerChange(gradient_delay=1))
"""All pools then begin step 4 together, and have the weights of step 5."""


class FaultyLab:
    """A mesh in which one host of `peer` miscomputes from `step` on, unless `is_healthy`."""

    def __init__(
        self,
        member_count,
        is_leader,
        is_healthy=False,
        gradient_delay=0,
        host_count=HOST_COUNT,
        audit_fraction=0,
        workers_per_host=1,
        version_count=0,
    ):
        scenario = create_scenario(0, member_count)
        run = replace(
            scenario.run,
            steps=8,
            model=replace(scenario.run.model, engine="native"),
            batch=BatchConfig(sequences=host_count * member_count),
            evaluation=None,
        )
        self.simulation = simulation = Simulation(
            dataclasses.replace(
                scenario,
                run=run,
                pool_configs=(
                    PoolConfig(
                        workers=host_count * workers_per_host, audit_fraction=audit_fraction
                    ),
                )
                * member_count,
                worker_profile=WorkerProfile(
                    model=FakeModel(0.3),
                    launch_s=0.05,
                    bytes_per_s=1e6,
                    workers_per_machine=workers_per_host,
                    has_host_aggregators=bool(version_count),
                    version_counts=(version_count,),
                ),
                latency_s=0.002,
                bytes_per_s=1e6,
                job_duration_s=0.0003,
            )
        )
        self.world, peers = simulation.world, list(simulation.peers.values())
        if gradient_delay:
            simulation.operators.approve_list(peers, (DELAY_AMENDMENT,))
        simulation.require_step("at the start", 3, lambda: peers)
        self.leader = next(peer for peer in peers if peer.node.consensus.is_leader)
        self.peer = next(peer for peer in peers if (peer is self.leader) == is_leader)
        self.others = [peer for peer in peers if peer is not self.peer]
        self.step = self.peer.node.contribution.working_step
        steps = reversed(list(self.peer.pool.steps))
        self.worker = next(worker for step in steps for worker in step.scheduler.running)
        self.compute = self.peer.launcher.workers[self.worker.name].compute
        self.compute.wrong_stage_index = None if is_healthy else 0

    def wait_until(self, condition):
        assert self.world.run_until(condition, TIMEOUT_S)

    def wait_for_scatter(self):
        """Pause another lab's workers, and wait until the owners hold this lab's sums."""
        paused = [worker.process for worker in self.others[-1].launcher.workers.values()]
        for process in paused:
            process.pause()
        self.wait_until(lambda: self.peer.node.contribution.computed)
        self.world.run_until(lambda: False, 0.1)
        assert len(self.simulation.checker.records) == self.step - 1
        return paused

    def wait_for_early_work(self):
        """Stall the leader's disk, and wait until the pool has delivered the next step too."""
        disk = SimulatedSlowDisk(self.leader.process, 2.0)
        contribution = self.peer.node.contribution
        self.wait_until(lambda: contribution.working_step > self.step and contribution.computed)
        assert not self.leader.node.consensus.proposal
        assert len(self.simulation.checker.records) == self.step - 1
        return disk

    def quarantine_host(self, is_excluded):
        if is_excluded:
            self.peer.pool.hosts.exclude_host(self.worker, "is faulty")
        else:
            self.peer.pool.hosts.quarantine_hosts([self.worker], "has had a mismatch")

    def finish_run(self):
        """Return the names of the lab's quarantined and excluded hosts."""
        self.simulation.finish_run()
        status = self.peer.pool.get_status()
        return list(status.quarantined_hosts | status.excluded_hosts)
