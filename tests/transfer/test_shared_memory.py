import resource

from burstmesh.model.engines import get_layout
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.transfer.weight_store import WeightStore
from tests.support.runs import create_run


def test_weights_above_the_file_size_limit_are_held_in_private_memory(tmp_path):
    store = WeightStore(get_layout(create_run(tmp_path)), "mixed", LinuxSharedMemory(), 0)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (20, limits[1]))
    try:
        segment = store.claim_own_segment()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    store.segments.view_chunk(segment, 0)[:4] = b"data"
    store.add_chunk(0, b"", segment)
    assert store.buffers[0][:4] == b"data"
    assert not store.shareable_mask


def test_only_a_live_process_with_the_same_host_name_is_reached(monkeypatch):
    first, second = LinuxSharedMemory(), LinuxSharedMemory()
    monkeypatch.setenv("BURSTMESH_HOST", "another-machine")
    other = LinuxSharedMemory()
    assert first.can_reach(second.beacon)
    assert not first.can_reach(other.beacon)
    assert first.host.failure_domain == second.host.failure_domain != other.host.failure_domain
    beacon = second.beacon
    del second
    assert not first.can_reach(beacon)
