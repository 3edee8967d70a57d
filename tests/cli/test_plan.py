"""The `plan` command and its roofline model."""

import json

import pytest

from burstmesh.config.peer import StorageConfig
from burstmesh.config.run import MUON_RESOLUTION
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.planning.disk_use import _count_permanent_steps
from tests.support.runs import create_run, run_cli, write_run

MODEL_355M = {"layers": 24, "width": 1024, "heads": 16, "vocab_size": 50257, "context_length": 1024}


@pytest.fixture
def run_path(tmp_path):
    return write_run(tmp_path, model=MODEL_355M, batch={"sequences": 128})


def get_prediction(run_path, *options):
    return json.loads(run_cli("plan", run_path, "--json", *options).stdout)["prediction"]


def test_slow_cores_make_compute_the_bottleneck(run_path):
    prediction = get_prediction(run_path, "--gflops=20", "--worker-memory=4GiB")
    assert prediction["forward_bottleneck"] == prediction["backward_bottleneck"] == "worker compute"
    # 6 FLOPs for each parameter and token, and a little more for attention.
    assert 1 < prediction["roofline_s"] / (6 * 354e6 * 1024 / 20e9) < 1.1
    assert prediction["roofline_s"] < prediction["step_s"] < prediction["faulty_step_s"]


def test_a_pool_without_spares_pays_for_a_retry(run_path):
    spared, exposed = (
        get_prediction(run_path, "--gflops=100", f"--workers={count}") for count in (200, 128)
    )
    assert exposed["step_s"] == spared["step_s"]
    shard_s = exposed["forward_s"] + exposed["backward_s"]
    assert 0.5 < (exposed["faulty_step_s"] - spared["faulty_step_s"]) / shard_s < 1


@pytest.mark.parametrize(
    ("options", "shard_times", "round_count"),
    [
        (["--workers=200", "--hosts=15", "--host-cores=8"], 9 / 8 + 0.06 * 7 / 8, 1),
        (["--workers=400", "--hosts=15", "--host-cores=8"], 9 / 8 + 0.06 * 7 / 8, 1),
        (["--workers=32", "--host-cores=8"], 4 + 0.06 * 7 / 8, 4),
        (["--workers=128", "--worker-cpus=4"], 0.06 + 0.94 / 4, 1),
        (["--workers=512", "--host-cores=4"], 0.06 + 0.94 / 4, 1),
        (["--workers=128", "--hosts=64", "--host-cores=8"], 1 + 0.06 / 2, 1),
        (["--workers=128", "--worker-cpus=0.5", "--hosts=4", "--host-cores=8"], 4, 2),
    ],
)
def test_compute_time_follows_cores_and_threads(run_path, options, shard_times, round_count):
    common = ["--gflops=100", "--worker-memory=2GB"]
    alone, prediction = (
        get_prediction(run_path, *common),
        get_prediction(run_path, *common, *options),
    )
    shard_s = alone["forward_s"] + alone["backward_s"]
    assert prediction["forward_s"] + prediction["backward_s"] == pytest.approx(
        shard_times * shard_s
    )
    assert prediction["round_count"] == round_count


def test_idle_workers_and_cores_are_named(run_path):
    alone, shared, slow_link = (
        run_cli("plan", run_path, "--gflops=100", *options).stdout
        for options in ([], ["--hosts=16", "--host-cores=8"], ["--peer-mbit=50"])
    )
    assert "72 of 200 workers are spares" in alone and "36% of the core time is idle" in alone
    assert "128 cores" in shared and "Warning" not in shared
    assert "wait for links" in slow_link


def test_slowest_link_is_named(run_path):
    prediction = get_prediction(
        run_path, "--gflops=300", "--workers=1,160,1", "--peer-mbit=900,100,900"
    )
    assert prediction["forward_bottleneck"] == prediction["backward_bottleneck"] == "peer 1 link"
    assert prediction["forward_phase_s"] == pytest.approx(355e6 * 4.3 / 100e6, rel=0.03)


def test_all_reduce_overlaps_the_backward_pass(run_path):
    options = ["--peers=4", "--workers=32", "--peer-mbit=200", "--lan-mbit=1000"]
    hidden, exposed = (get_prediction(run_path, *options, f"--gflops={g}") for g in (5, 200))
    # Each of 4 peers sends 3/4 of its sum, and its finished quarter to 3 others.
    expected_s = 1.5 * 0.88 * exposed["gradient_bytes"] * 8 / 200e6
    assert expected_s < exposed["all_reduce_s"] == hidden["all_reduce_s"] < 1.5 * expected_s
    assert hidden["roofline_s"] == pytest.approx(hidden["forward_s"] + hidden["backward_s"])
    assert exposed["roofline_s"] == pytest.approx(exposed["forward_s"] + exposed["all_reduce_s"])


def test_relays_and_slow_peers_lengthen_the_step(run_path):
    options = ["--gflops=200", "--peers=8", "--workers=16", "--peer-mbit=500", "--lan-mbit=1000"]
    step_s = get_prediction(run_path, *options)["step_s"]
    assert get_prediction(run_path, *options, "--addresses=2")["step_s"] == step_s
    for slower in (["--addresses=2", "--relayed=6"], ["--peer-speed=0.05"]):
        assert get_prediction(run_path, *options, *slower)["step_s"] > 1.4 * step_s


def test_a_gradient_delay_hides_the_all_reduce(tmp_path):
    options = ["--gflops=100", "--peers=4", "--workers=32", "--peer-mbit=200", "--lan-mbit=1000"]
    settings = {"model": MODEL_355M, "batch": {"sequences": 128}}
    synchronous, delayed = (
        get_prediction(
            write_run(tmp_path, optimizer={"gradient_delay": delay}, **settings), *options
        )
        for delay in (0, 1)
    )
    assert delayed["roofline_s"] == pytest.approx(delayed["forward_s"] + delayed["backward_s"])
    assert delayed["roofline_s"] <= delayed["step_s"] < 0.8 * synchronous["step_s"]


@pytest.mark.parametrize("resolution", [16, None], ids=["stated", "default"])
def test_muon_lengthens_the_optimizer_pass(tmp_path, resolution):
    settings = {"model": MODEL_355M, "batch": {"sequences": 32}}
    adamw, muon = (
        get_prediction(
            write_run(tmp_path, optimizer=optimizer, **settings), "--gflops=900", "--workers=32"
        )
        for optimizer in (
            {"name": "adamw", "gradient_resolution": resolution or MUON_RESOLUTION},
            {"name": "muon"} | ({"gradient_resolution": resolution} if resolution else {}),
        )
    )
    assert adamw["step_s"] < muon["step_s"] < adamw["step_s"] + 4


@pytest.mark.parametrize(("peer_mbit", "verdict"), [(50, "pays"), (50_000, "does not pay")])
def test_coarse_resolution_pays_only_on_slow_links(tmp_path, peer_mbit, verdict):
    path = write_run(tmp_path, model=MODEL_355M, optimizer={"name": "muon", "gradient_delay": 1})
    result = run_cli("plan", path, "--peers=4", "--gflops=100", f"--peer-mbit={peer_mbit}")
    assert f"gradient_resolution = 4 {verdict}:" in result.stdout


def test_finer_resolution_lengthens_the_transfers(tmp_path):
    settings = {"model": MODEL_355M, "batch": {"sequences": 32}}
    coarse, fine = (
        get_prediction(
            write_run(tmp_path, optimizer={"gradient_resolution": resolution}, **settings),
            "--gflops=900",
            "--workers=32",
        )
        for resolution in (16, 1024)
    )
    assert fine["step_s"] > 1.3 * coarse["step_s"]


def test_a_lab_whose_link_would_lengthen_the_step_does_not_count(run_path):
    options = ["--gflops=300", "--workers=64"]
    without = get_prediction(run_path, *options, "--peer-mbit=900,900")
    prediction = get_prediction(run_path, *options, "--peer-mbit=900,100,900")
    assert prediction["shard_counts"] == [64, 0, 64]
    assert prediction["step_s"] == pytest.approx(without["step_s"], rel=0.02)


def test_peer_traffic_does_not_grow_with_a_relayed_pool(run_path):
    small, medium, large = (
        get_prediction(run_path, "--gflops=100", f"--workers={count}")["links"][0]
        for count in (32, 128, 200)
    )
    assert medium == large
    assert 3 < small["received_gradient_bytes"] / large["received_gradient_bytes"] < 4  # 4 rounds.
    assert small["weight_bytes"] == large["weight_bytes"] < 355e6


def test_weights_that_exceed_the_cap_are_relayed_too(run_path):
    options = ["--gflops=100", "--worker-memory=900MiB"]
    medium, large = (
        get_prediction(run_path, *options, f"--workers={count}")["links"][0]["weight_bytes"]
        for count in (128, 200)
    )
    assert medium == large == pytest.approx(2 * 355e6, rel=0.02)


def test_workers_without_inbound_connections_load_the_peer_unless_it_has_aggregators(run_path):
    relayed, direct, aggregated = (
        get_prediction(run_path, "--gflops=100", *options)["links"][0]
        for options in ([], ["--no-inbound"], ["--no-inbound", "--aggregators=4"])
    )
    assert aggregated == relayed
    assert direct["weight_bytes"] == 128 * relayed["weight_bytes"]
    assert direct["received_gradient_bytes"] > 50 * relayed["received_gradient_bytes"]


@pytest.mark.parametrize("aggregator_count", [1, 4, 16])
def test_step_includes_the_transfers_on_the_aggregators_links(run_path, aggregator_count):
    options = ["--gflops=100", "--no-inbound", f"--aggregators={aggregator_count}"]
    prediction = get_prediction(run_path, *options, "--worker-mbit=1000")
    worker_link = next(link for link in prediction["links"] if link["name"] == "worker")
    transfer_s = 128 / aggregator_count * worker_link["sent_gradient_bytes"] * 8 / 1e9
    assert transfer_s < prediction["roofline_s"] < 3 * transfer_s
    assert prediction["backward_bottleneck"] == "aggregator link"


def test_disk_use_is_that_of_a_trained_peer(tmp_path):
    """At step 47 the gradients of 31 steps are stored, which is nearly their peak."""
    run = create_run(tmp_path, steps=47, model={"width": 64}, batch={"sequences": 4})
    settings = MeshSettings(worker_counts=[1], storage=StorageConfig(keep_interval_steps=16))
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
    directory = mesh.peers[0].directory
    disk = json.loads(run_cli("plan", directory, "--json", "--gflops=1").stdout)["disk"]
    for pattern, key in (("snapshot-*", "snapshots_bytes"), ("gradient-*", "gradients_bytes")):
        stored_bytes = sum(path.stat().st_size for path in directory.glob(f"data/{pattern}"))
        assert disk[key] == pytest.approx(stored_bytes, rel=0.25)
    assert (disk["checkpoints_bytes"], disk["permanent_bytes"]) == (0, disk["snapshots_bytes"])
    # Steps 16 and 32 stay permanent. Of the new interval, only 40 is still to come.
    result = run_cli("plan", directory, "--json", "--gflops=1", "--keep-interval-steps=20")
    assert json.loads(result.stdout)["disk"]["permanent_bytes"] == 1.5 * disk["snapshots_bytes"]


@pytest.mark.parametrize(
    "optimizer",
    [
        pytest.param({}, id="adamw"),
        pytest.param({"name": "muon", "gradient_delay": 1}, id="muon"),
        pytest.param(
            {"clip_norm": 0.05},
            id="low_clip_norm",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the estimate ignores `clip_norm`"
            ),
        ),
    ],
)
def test_disk_use_covers_the_first_clipped_gradients(tmp_path, optimizer):
    run = create_run(tmp_path, steps=15, model={"width": 256}, optimizer=optimizer)
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        mesh.wait_for_step()
    directory = mesh.peers[0].directory
    disk = json.loads(run_cli("plan", directory, "--json", "--gflops=1").stdout)["disk"]
    sizes = [path.stat().st_size for path in directory.glob("data/gradient-*")]
    assert len(sizes) == 15
    assert sum(sizes) <= disk["gradients_bytes"] < 1.3 * sum(sizes)


@pytest.mark.parametrize(
    ("names", "interval_steps", "expected_count"),
    [
        ([], 10, 10),
        (["permanent-checkpoint-4", "permanent-checkpoint-8", "snapshot-12", "keep-12"], 50, 5),
        (["permanent-checkpoint-4"], None, 1),
        (["checkpoint-40", "snapshot-88"], 10, 3),
    ],
)
def test_permanent_steps_are_the_stored_ones_and_the_later_multiples(
    tmp_path, names, interval_steps, expected_count
):
    for name in names:
        (tmp_path / name).touch()
    storage = StorageConfig(keep_interval_steps=interval_steps)
    assert _count_permanent_steps(storage, 100, tmp_path) == expected_count


def test_keep_last_bounds_only_the_multiples_of_the_present_interval(tmp_path):
    for step in (4, 10):
        (tmp_path / f"permanent-checkpoint-{step}").touch()
    storage = StorageConfig(keep_interval_steps=10, keep_last=3)
    assert _count_permanent_steps(storage, 100, tmp_path) == 4


@pytest.mark.parametrize(
    ("tokens", "expected_steps"), [("1", 1), ("256", 2), ("257", 3), ("1.5k", 8), ("3e8", 1171877)]
)
def test_tokens_give_the_first_step_that_reaches_them(tmp_path, tokens, expected_steps):
    """Steps 1 to 3 have 128 tokens, and later ones 256."""
    amendments = [{"from_step": 4, "batch": {"sequences": 16}}]
    path = write_run(tmp_path, batch={"sequences": 8}, amendments=amendments)
    result = json.loads(run_cli("plan", path, "--json", "--gflops=1", "--tokens", tokens).stdout)
    assert result["totals"]["steps"] == expected_steps
    assert result["totals"]["tokens"] == 128 * (expected_steps + max(0, expected_steps - 3))


def test_totals_are_the_steps_times_one_step(run_path):
    options = ("--gflops=100", "--peers=4", "--keep-interval-steps=512", "--tokens=300B")
    result = json.loads(run_cli("plan", run_path, "--json", *options, "--keep-last=5").stdout)
    totals, prediction, disk = result["totals"], result["prediction"], result["disk"]
    assert totals["days"] * 86_400 * prediction["tokens_per_s"] == pytest.approx(300e9, rel=1e-6)
    assert totals["core_hours"] == pytest.approx(prediction["core_count"] * totals["days"] * 24)
    assert sum(totals["sent_bytes"]) == pytest.approx(sum(totals["received_bytes"]))
    assert (
        totals["sent_bytes"][0] == totals["steps"] * prediction["links"][0]["sent_gradient_bytes"]
    )
    assert disk["permanent_bytes"] == 2.5 * disk["snapshots_bytes"]
    assert "2,288,819 steps" in run_cli("plan", run_path, *options).stdout


@pytest.mark.parametrize("option", ["--tokens=0", "--tokens=3GB", "--tokens=9e99", "--keep-last=1"])
def test_invalid_length_or_count_names_its_option(run_path, option):
    error = run_cli("plan", run_path, "--gflops=1", option, expected_status=2).stderr
    assert option.partition("=")[0] in error


def test_speed_is_measured_by_default(tmp_path):
    run_path = write_run(tmp_path, batch={"sequences": 6})
    output = run_cli("plan", run_path, "--peers=3", "--workers=2").stdout
    assert "6 workers of" in output
    assert "peer 0 (x3)" in output
    assert "int8 needed" in output


def test_each_phase_has_the_speed_of_its_precision(tmp_path):
    amendments = [{"from_step": 4, "precision": "mixed"}]
    run_path = write_run(tmp_path, model=MODEL_355M, precision="int8", amendments=amendments)
    result = json.loads(run_cli("plan", run_path, "--json", "--gflops=2", "--int8-gflops=4").stdout)
    step_s = result["step_s_by_precision"]
    assert 1.5 < step_s["mixed"] / step_s["int8"] < 2
    assert result["prediction"]["step_s"] == step_s["mixed"]
    assert result["run_s"] == pytest.approx(3 * step_s["int8"] + 2 * step_s["mixed"])
    assert "Precision" not in run_cli("plan", run_path, "--gflops=2").stdout


def test_int8_is_not_offered_to_the_torch_engine(tmp_path):
    run_path = write_run(tmp_path, model={"engine": "torch"})
    assert "int8" not in run_cli("plan", run_path, "--workers=1").stdout
    result = run_cli("plan", run_path, "--int8-gflops=4", expected_status=2)
    assert '--int8-gflops needs model.engine = "native"' in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--workers=0"], "--workers 0"),
        (["--workers=1.5"], "--workers 1.5"),
        (["--peers=3", "--peer-mbit=100,200"], "each of the 3 peers"),
        (["--lan-mbit=0"], "--lan-mbit 0"),
        (["--peer-speed=-1"], "--peer-speed -1"),
        (["--peers=2", "--addresses=3"], "--addresses 3 exceeds"),
        (["--peers=3", "--addresses=2", "--relayed=2"], "--relayed 2 exceeds"),
        (["--hosts=0"], "--hosts 0"),
        (["--peer-mbit=nan"], "--peer-mbit nan"),
        (["--worker-memory=lots"], "--worker-memory: invalid size 'lots'"),
        (["--worker-memory=100MiB"], "needs at least"),
    ],
)
def test_bad_input_is_named(run_path, options, expected):
    assert expected in run_cli("plan", run_path, *options, expected_status=2).stderr


def test_simulation_of_a_step_that_is_shorter_than_an_election_ends(tmp_path):
    options = ["--gflops=10", "--peers=3", "--workers=2", "--round-trip-ms=0", "--simulate=2"]
    result = json.loads(run_cli("plan", write_run(tmp_path), *options, "--json").stdout)
    assert len(result["simulated_step_s"]) == 2


HOST_OPTIONS = ["--gflops=100", "--worker-memory=2GB", "--workers=32", "--host-cores=8"]


def test_hosts_overlap_two_steps_only_with_enough_memory(tmp_path):
    optimizer = {"name": "muon", "gradient_delay": 1}
    path = write_run(tmp_path, model=MODEL_355M, batch={"sequences": 128}, optimizer=optimizer)
    overlapping = get_prediction(path, *HOST_OPTIONS)
    needed_bytes = overlapping["host"]["memory_bytes"]
    assert get_prediction(path, *HOST_OPTIONS, f"--host-memory={needed_bytes}") == overlapping
    uncached = get_prediction(path, *HOST_OPTIONS, f"--host-memory={needed_bytes - 1}")["host"]
    assert (uncached["aggregator_count"], uncached["cache_count"]) == (2, 0)
    serial = get_prediction(path, *HOST_OPTIONS, f"--host-memory={uncached['memory_bytes'] - 1}")
    assert (overlapping["host"]["aggregator_count"], serial["host"]["aggregator_count"]) == (2, 1)
    assert serial["host"]["fastest_memory_bytes"] == needed_bytes
    assert serial["useful_core_share"] < 0.8 < overlapping["useful_core_share"] < 1


def test_weight_caches_reduce_a_large_models_traffic_to_deltas(tmp_path):
    path = write_run(tmp_path, model=MODEL_355M | {"width": 2048}, batch={"sequences": 32})
    cached = get_prediction(path, *HOST_OPTIONS)
    uncached = get_prediction(path, *HOST_OPTIONS, "--host-memory=1GB")
    assert cached["host"]["cache_count"] > uncached["host"]["cache_count"] == 0
    assert cached["links"][-1]["weight_bytes"] < uncached["links"][-1]["weight_bytes"] / 6
