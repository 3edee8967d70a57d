"""With a gradient delay, slow links are never idle. The times are simulated."""

from msgspec.structs import replace

from tests.support import lab_model
from tests.support.lab_model import GRADIENT_S, Lab, ModelMesh

LINK_SHARE = 0.15


def test_steps_keep_the_pace_of_their_links_with_every_lab(monkeypatch):
    def add_delay(run, **changes):
        return replace(run, optimizer=replace(run.optimizer, gradient_delay=1), **changes)

    monkeypatch.setattr(lab_model, "replace", add_delay)
    mesh = ModelMesh([Lab(link_share=LINK_SHARE) for _ in range(4)], 512, has_shared_links=True)
    durations_s, transfer_s = mesh.run_steps(12)[6:], 1.5 * GRADIENT_S / LINK_SHARE
    assert sum(durations_s) < len(durations_s) * transfer_s
    assert max(durations_s) < 1.25 * transfer_s
    assert all(mesh.count_shards())
