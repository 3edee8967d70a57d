"""Modelled pools whose sums have norm summaries, and that repeat shards and miscompute."""

import math
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs

from burstmesh.model.layout import LOSS_INDEX
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.training.codec import pack, summarize_packed
from burstmesh.training.norm_summary import NormSummary, RepeatedTerm, TermNorm
from tests.support import lab_model
from tests.support.lab_model import CHUNK_SIZE, Lab, ModelMesh, ModelPool

WRONG_SUM = pack(np.full(CHUNK_SIZE, 1 << 30))
WRONG_CHECKSUM = summarize_packed(WRONG_SUM, CHUNK_SIZE)[0]
LARGE_NORM = 17.0


@dataclass
class NormLab(Lab):
    wrong_norm: float | None = None
    """That of each assignment's first shard, whose gradient is wrong until a quarantine."""
    outlier_shards: set = field(default_factory=set)
    """The steps and shards that really have LARGE_NORM. All labs share this set."""
    sum_limit: float = math.inf
    """The further sums that the pool delivers."""
    repetition_s: float = 11.7
    repeated_norm: float | None = None
    """That of every repetition, if those are wrong."""
    repetitions: list = field(default_factory=list)
    samples: list = field(default_factory=list)
    quarantines: list = field(default_factory=list)


class NormPool(ModelPool):
    def __init__(self, mesh, peer):
        super().__init__(mesh, peer)
        self._open_ids = set()
        peer.handle_pool_sum = self._deliver_sum

    def publish_weights(self, step_id, chunk_index, buffer):
        super().publish_weights(step_id, chunk_index, buffer)
        self._open_ids.add(step_id)

    def close_step(self, step_id):
        super().close_step(step_id)
        self._open_ids.remove(step_id)

    def repeat_shards(self, step_id, shards, tokens, is_required):
        lab, (shard,) = self._lab, shards
        assert step_id in self._open_ids
        lab.repetitions.append((step_id.step, shard))
        term = RepeatedTerm(shard, self._get_true_norm(step_id.step, shard))
        if lab.repeated_norm is not None:
            term = RepeatedTerm(WRONG_CHECKSUM + 1, lab.repeated_norm)

        def finish_repetition():
            if step_id in self._open_ids:
                result = (term,) * len(self._mesh.sums)
                self._peer.node.repetitions.handle_pool_repetition(step_id, shards, result)

        if lab.repetition_s < math.inf:
            self._peer.process.call_later(lab.repetition_s, finish_repetition)

    def handle_remote_repetition(self, step_id, shards, result):
        self._lab.samples.append((step_id, shards, result))

    def quarantine_producers(self, step, shards, gradient_index, is_repetition, reason):
        self._lab.quarantines.append("repetition" if is_repetition else "task")
        if is_repetition:
            self._lab.repeated_norm = None
        else:
            self._lab.wrong_norm = None
            self._peer.node.pool_checks.handle_pool_quarantine("host", range(step, step + 3))

    def quarantine_peer_machine(self, reason):
        self._lab.quarantines.append("peer")

    def _get_true_norm(self, step, shard):
        return LARGE_NORM * 1.1 if (step, shard) in self._lab.outlier_shards else 1.0

    def _deliver_sum(self, pool_sum):
        lab, step, shards = self._lab, pool_sum.step_id.step, pool_sum.shards
        if lab.sum_limit <= 0:
            return
        lab.sum_limit -= 1
        norm, shard = max((self._get_true_norm(step, s), -s) for s in shards)
        term = TermNorm(norm, -shard, 1 - shard, -shard)
        if lab.wrong_norm and pool_sum.gradient_index != LOSS_INDEX:
            term = TermNorm(lab.wrong_norm, -shard, 1 - shard, WRONG_CHECKSUM)
            pool_sum = replace(pool_sum, packed=WRONG_SUM, checksum=WRONG_CHECKSUM)
        summary = NormSummary(len(shards), math.log(term.norm), (term,))
        self._peer.node.handle_pool_sum(replace(pool_sum, summary=summary))


def start_mesh(monkeypatch, lab_count=3, step_count=2, gradient_delay=0, engine="native"):
    """Return a mesh that has committed `step_count` steps, and its peers with the leader first."""
    monkeypatch.setattr(lab_model, "ModelPool", NormPool)
    scenario = create_scenario(0)
    run = structs.replace(scenario.run, model=structs.replace(scenario.run.model, engine=engine))
    monkeypatch.setattr(lab_model, "create_scenario", lambda seed: replace(scenario, run=run))
    outlier_shards = set()
    labs = [NormLab(outlier_shards=outlier_shards) for _ in range(lab_count)]
    mesh = ModelMesh(labs, 128 * lab_count, noise=0.0, gradient_delay=gradient_delay)
    mesh.run_steps(step_count)
    return mesh, sorted(mesh.peers, key=lambda peer: not peer.node.consensus.is_leader)


def has_wrong_step(mesh):
    return (
        max(r.gradient_norm for r in mesh.records.values()) > 1000 * mesh.records[1].gradient_norm
    )
