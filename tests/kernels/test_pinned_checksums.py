"""One checksum after 200 steps, on every instruction set and on any mix of them."""

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.testbed.local_workers import inject_worker_faults
from burstmesh.testbed.worker_faults import WorkerFaults
from tests.support.pinned_runs import CHECKSUMS, write_pinned_run
from tests.support.runs import read_log, run_cli

ISAS = get_supported_isas()


@pytest.mark.parametrize("isa", ISAS)
@pytest.mark.parametrize(("family", "precision", "version"), CHECKSUMS)
def test_reference_gives_the_pinned_checksum(tmp_path, family, precision, version, isa):
    run_path = write_pinned_run(tmp_path, family, precision, version)
    directory = tmp_path / "reference"
    environment = {"BURSTMESH_MAX_ISA": isa}
    run_cli("reference", run_path, "--dir", directory, "--processes", 1, environment=environment)
    steps = read_log(directory)
    assert steps[-1]["loss"] < 0.7 * steps[0]["loss"]
    assert steps[-1]["checksum"] == CHECKSUMS[family, precision, version]


def test_torch_engine_refuses_int8(tmp_path):
    path = write_pinned_run(tmp_path, "gpt2", "int8", 3)
    path.write_text(path.read_text().replace('"native"', '"torch"'))
    with pytest.raises(InputError, match=r'"int8" needs model\.engine = "native"'):
        load_run_config(path)


@pytest.mark.parametrize("precision", ["mixed", "int8", "int8-mixed-int8"])
def test_mesh_of_different_instruction_sets_gives_the_pinned_checksum(tmp_path, precision):
    def get_prefix(index):
        return ["env", f"BURSTMESH_MAX_ISA={ISAS[index % len(ISAS)]}"]

    settings = MeshSettings(
        worker_counts=[1, 1, 1],
        get_peer_prefix=get_prefix,
        configure_launcher=inject_worker_faults(
            WorkerFaults(), get_worker_prefix=lambda index: get_prefix(index + 1)
        ),
    )
    run = load_run_config(write_pinned_run(tmp_path, "gpt2", precision, 3))
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
    expected = CHECKSUMS["gpt2", precision, 3]
    assert [steps[-1].checksum for steps in mesh.read_steps()] == [expected] * 3
