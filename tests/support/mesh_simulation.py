"""Simulated meshes whose faults a test arranges."""

import dataclasses

from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import BatchConfig
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation


def start_simulation(
    peer_count, step_count=20, worker_counts=None, sequence_count=2, **scenario_fields
):
    """Return a simulation in which every peer has step 1, and its peers."""
    scenario = create_scenario(1, peer_count)
    simulation = Simulation(
        dataclasses.replace(
            scenario,
            run=replace(
                scenario.run, steps=step_count, batch=BatchConfig(sequences=sequence_count)
            ),
            pool_configs=tuple(PoolConfig(workers=n) for n in worker_counts or [1] * peer_count),
            latency_s=0.01,
            bytes_per_s=1e6,
            **scenario_fields,
        )
    )
    peers = list(simulation.peers.values())
    simulation.require_step("at the start", 1, lambda: peers)
    return simulation, peers


def is_fenced(peer):
    return peer.node is not None and peer.node.consensus.state.is_fenced
