"""The driver's own faults."""

from types import SimpleNamespace

import pytest

from tests.audit.faults import back_up_disk, damage_disk


@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_peer_without_data_can_be_backed_up_and_damaged(tmp_path, kind):
    events = []
    mesh = SimpleNamespace(
        directory=tmp_path, damaged_names=set(), record_event=lambda _, **e: events.append(e)
    )
    back_up_disk(mesh, "a")
    damage_disk(mesh, "a", kind)
    assert events == [{"fault": f"disk_{kind}", "names": "a"}]
    assert not (tmp_path / "a/data").exists()
