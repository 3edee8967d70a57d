"""Which members a fork counts as departed, and that it waits for none of them."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.config.members import format_members, load_fork_point, load_members
from burstmesh.mesh.divergence import Divergence
from burstmesh.net.identity import create_member_credential
from burstmesh.training.partial import StepId
from tests.peer.test_approvals import create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.support.meshes import run_peers


def test_log_that_ends_before_the_step_shows_no_departure(tmp_path):
    restored, *_ = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    # The new key may date from before step 5, and the change of step 9 be another one.
    *others, last = load_members(path := restored.directory / "members.toml")
    last = replace(last, certificate=create_member_credential(last.name).certificate)
    path.write_text(format_members([*others, last], 9))
    fork = fork_peer(restored, 5, fetches=True)
    assert load_fork_point(fork.directory / "founders.toml").departed == ()


@pytest.mark.parametrize("absent_names", [(), ("curie",)])
def test_divergence_needs_no_confirmation_by_an_absent_member(absent_names):
    consensus = Mock(state=Mock(vote_only_members=("bell",)), absent_names=absent_names)
    divergence, step_id = Divergence(Mock(), consensus, Mock()), StepId(1, b"")
    failure = Mock(step_id=step_id, shards=(0, 1))
    failure.name = "ada"
    divergence.start_step(step_id)
    divergence.add_failures([failure])
    expected = (failure,) if absent_names else ()
    assert divergence._find_verdict(["ada", "bell", "curie"]) == expected
