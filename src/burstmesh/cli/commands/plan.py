"""The `plan` command."""

import contextlib
import math
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerMemoryOption, RunSource, parse_size_option
from burstmesh.cli.worker_options import (
    WorkerCpusOption,
    WorkerMemoryOption,
    create_launcher_config,
)
from burstmesh.config.sizes import format_size
from burstmesh.errors import InputError

if TYPE_CHECKING:
    from burstmesh.config.run import Precision, RunConfig
    from burstmesh.peer.memory_use import PeerMemory
    from burstmesh.planning.host_setup import HostSetup
    from burstmesh.planning.roofline import Prediction
    from burstmesh.planning.run_totals import RunTotals
    from burstmesh.transfer.budget import MemoryPlan

NOTABLE_IDLE_SHARE = 0.2
INT8_EVIDENCE = (
    "int8 needed 0 to 1% more tokens for an equal loss, up to 124M parameters and 33M tokens.\n"
    '  Its 7 bits cost 1 to 2% more at 1M. Longer runs are untested. Fine-tune in "mixed".'
)
"""See docs/internals/accuracy.md."""
COARSE_TOKEN_RATIO = 1.05
"""Muon's tokens for an equal loss at `gradient_resolution = 4`, over those at 16 (same page)."""

app = typer.Typer()


@app.command("plan")
def print_plan(
    run_path: RunSource,
    peers: Annotated[
        int | None, typer.Option(min=1, help="Default: as many as the lists below have values.")
    ] = None,
    workers: Annotated[
        str, typer.Option(metavar="N[,N...]", help="The pool size of all peers, or of each.")
    ] = "200",
    peer_mbit: Annotated[
        str, typer.Option(metavar="N[,N...]", help="The link rate of all peers, or of each.")
    ] = "1000",
    lan_mbit: Annotated[
        str | None,
        typer.Option(metavar="N[,N...]", help="Between a peer and its pool. Default: --peer-mbit."),
    ] = None,
    peer_speed: Annotated[
        str, typer.Option(metavar="N[,N...]", help="A peer's CPU, relative to 8 cores of Zen 5.")
    ] = "1",
    addresses: Annotated[
        int | None,
        typer.Option(min=1, help="Only the first N peers have an address, and can relay."),
    ] = None,
    relayed: Annotated[
        int,
        typer.Option(min=0, help="The last N peers cannot punch holes, as behind a symmetric NAT."),
    ] = 0,
    host_cores: Annotated[
        int | None,
        typer.Option(min=1, help="The cores of a host. Default: each worker is alone on its own."),
    ] = None,
    hosts: Annotated[
        str | None,
        typer.Option(metavar="N[,N...]", help="In each lab. Default: as its workers' cores need."),
    ] = None,
    host_memory: Annotated[
        str | None, typer.Option(metavar="SIZE", help="The memory of a host. Default: enough.")
    ] = None,
    worker_mbit: Annotated[float, typer.Option(min=0.001, help="Of a worker or aggregator.")] = 600,
    inbound: Annotated[bool, typer.Option(help="Whether workers accept connections.")] = True,
    aggregators: Annotated[int, typer.Option(min=0, help="In each lab, with --no-inbound.")] = 0,
    round_trip_ms: Annotated[float, typer.Option(min=0, help="Between peers.")] = 0,
    peer_memory: PeerMemoryOption = None,
    worker_memory: WorkerMemoryOption = "2GiB",
    worker_cpus: WorkerCpusOption = 1.0,
    gflops: Annotated[
        float | None,
        typer.Option(min=0.001, help="The speed of a worker's core. Default: measure this one."),
    ] = None,
    int8_gflops: Annotated[
        float | None,
        typer.Option(min=0.001, help='That speed in "int8". Default: --gflops, or measure it.'),
    ] = None,
    keep_interval_steps: Annotated[
        int | None, typer.Option(min=1, help="As in peer.toml. Default: that of a PEER_DIR.")
    ] = None,
    keep_last: Annotated[
        int | None, typer.Option(min=1, help="As in peer.toml. Default: that of a PEER_DIR.")
    ] = None,
    tokens: Annotated[
        str | None,
        typer.Option(metavar="COUNT", help="The run's length, such as 300B. Default: its steps."),
    ] = None,
    simulate: Annotated[
        int,
        typer.Option(
            min=0, metavar="STEPS", help="Also time this many steps with faults in the simulator."
        ),
    ] = 0,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Predict a run's memory, traffic, disk use, step time and cost. It reads no corpus."""
    from burstmesh.config.amendments import list_phases
    from burstmesh.config.loader import set_resolution
    from burstmesh.config.peer import StorageConfig, load_peer_config
    from burstmesh.config.pretrained import pin_revision
    from burstmesh.data.parallel import get_core_count
    from burstmesh.directory.amendments import load_amended_run
    from burstmesh.directory.memory_budget import get_memory_limit_bytes
    from burstmesh.model.engines import create_engine
    from burstmesh.peer.memory_use import (
        check_budget,
        estimate_first_start_bytes,
        estimate_peer_memory,
    )
    from burstmesh.planning.disk_use import predict_disk_use
    from burstmesh.planning.hardware import Hardware, Lab
    from burstmesh.planning.kernel_speed import measure_gflops
    from burstmesh.planning.roofline import predict_step
    from burstmesh.planning.run_totals import fit_phases, sum_phases
    from burstmesh.storage.reader import DATA_DIRECTORY_NAME
    from burstmesh.worker.amended_plans import plan_step_memory

    lists = (workers, peer_mbit, lan_mbit or "", peer_speed, hosts or "")
    peer_count = peers or max(text.count(",") for text in lists) + 1
    worker_counts = _parse_values("--workers", workers, int, peer_count)
    rates = _parse_values("--peer-mbit", peer_mbit, float, peer_count)
    lan_rates = _parse_values("--lan-mbit", lan_mbit, float, peer_count) if lan_mbit else rates
    peer_speeds = _parse_values("--peer-speed", peer_speed, float, peer_count)
    if addresses and addresses > peer_count:
        raise InputError(f"--addresses {addresses} exceeds the {peer_count} peers")
    if relayed > (outbound_count := peer_count - (addresses or peer_count)):
        raise InputError(
            f"--relayed {relayed} exceeds the {outbound_count} peers without an address"
        )
    host_counts = _parse_values("--hosts", hosts, int, peer_count) if hosts else [0] * peer_count
    memory_bytes = create_launcher_config(worker_memory, worker_cpus, "auto").memory_cap_bytes
    amended_run = load_amended_run(run_path)
    if base := amended_run.model.init_from:
        with contextlib.suppress(InputError):  # A complete [model] table needs no base here.
            pin_revision(base)  # It caches the list of files for an offline start.
    phases = list_phases(amended_run)
    phases = phases if tokens is None else fit_phases(phases, tokens)
    run = phases[-1].settings
    engine = create_engine(run)
    model_steps = {phase.settings.model: phase.steps.start for phase in phases}
    plans = {m: plan_step_memory(amended_run, s, memory_bytes) for m, s in model_steps.items()}
    memory_plan = plans[run.model]
    peer_use = estimate_peer_memory(amended_run, engine, peer_count)
    min_budget_bytes = max(peer_use.min_budget_bytes, estimate_first_start_bytes(run, engine))
    if (budget_bytes := parse_size_option("--peer-memory", peer_memory)) is None:
        budget_bytes = max(get_memory_limit_bytes(), min_budget_bytes)
    check_budget(budget_bytes, min_budget_bytes)
    thread_count = min(get_core_count(), int(sum(worker_counts)))
    has_int8 = run.precision != "full" and run.model.engine == "native"
    if int8_gflops and not has_int8:
        raise InputError('--int8-gflops needs model.engine = "native", and no precision = "full"')
    speeds: dict[Precision, float] = {}
    for precision in ("mixed", "int8") if has_int8 else (run.precision,):
        speed = (int8_gflops if precision == "int8" else None) or gflops
        speed = speed or measure_gflops(replace(run, precision=precision), thread_count)
        speeds[precision] = speed * min(worker_cpus, 1)
    hardware = Hardware(
        labs=[
            Lab(
                int(worker_counts[index]),
                rates[index],
                int(host_counts[index]) or None,
                lan_rates[index],
                peer_speeds[index],
                has_address=index < (addresses or peer_count),
                can_punch=index < peer_count - relayed,
            )
            for index in range(peer_count)
        ],
        worker_gflops=speeds[run.precision],
        worker_megabits_per_s=worker_mbit,
        worker_memory_bytes=memory_bytes,
        worker_cpus=worker_cpus,
        host_cores=host_cores,
        round_trip_s=round_trip_ms / 1000,
        accepts_connections=inbound,
        aggregator_count=aggregators,
    )
    if (host_bytes := parse_size_option("--host-memory", host_memory)) is not None:
        hardware = replace(hardware, host_memory_bytes=host_bytes)

    def predict_with_settings(settings: "RunConfig") -> "Prediction":
        own_hardware = replace(hardware, worker_gflops=speeds[settings.precision])
        return predict_step(settings, engine.layout, plans[settings.model], own_hardware)

    predictions = [predict_with_settings(phase.settings) for phase in phases]
    # --gflops alone says nothing about the difference between the precisions.
    compared = speeds if has_int8 and (int8_gflops or not gflops) else {}
    by_precision = {key: predict_with_settings(replace(run, precision=key)) for key in compared}
    step_s_by_resolution = {
        resolution: predict_with_settings(set_resolution(phases[-1].settings, resolution)).step_s
        for resolution in (16, 4)
        if run.optimizer.name == "muon" and run.precision != "full"
    }
    prediction = predictions[-1]
    totals = sum_phases(phases, predictions)
    storage = load_peer_config(run_path).storage if run_path.is_dir() else StorageConfig()
    if keep_interval_steps:
        storage = replace(storage, keep_interval_steps=keep_interval_steps)
    if keep_last and not storage.keep_interval_steps:
        raise InputError("--keep-last needs --keep-interval-steps")
    storage = replace(storage, keep_last=keep_last or storage.keep_last)
    gradient_bytes = max(p.gradient_bytes for p in predictions)
    data_path = run_path / DATA_DIRECTORY_NAME
    disk_use = predict_disk_use(
        run, engine.layout, storage, totals.steps, gradient_bytes, peer_count, data_path
    )
    disk_use = replace(disk_use, spill_bytes=peer_use.get_spill_disk_bytes(budget_bytes))
    simulated_times = []
    if simulate:
        from burstmesh.testbed.simulator.timing import simulate_steps
        from burstmesh.testbed.worker_faults import STANDARD_FAULTS

        faults = replace(STANDARD_FAULTS, step_seconds=prediction.step_s)
        simulated_times = simulate_steps(run, engine, memory_plan, hardware, faults, simulate)
    if as_json:
        result = {
            "hardware": hardware,
            "memory": memory_plan,
            "peer_memory": peer_use,
            "disk": disk_use,
            "prediction": prediction,
            "run_s": totals.days * 86_400,
            "totals": totals,
            "step_s_by_precision": {key: value.step_s for key, value in by_precision.items()},
            "step_s_by_resolution": step_s_by_resolution,
            "simulated_step_s": simulated_times,
        }
        print(msgspec.json.encode(result).decode())
        return
    scope = f" from step {phases[-1].steps.start}" if len(phases) > 1 else ""
    batch = f"{run.batch.sequences} sequences a step{scope}"
    print(f"{engine.layout.size / 1e6:.1f}M parameters, {batch}")
    print(f"{sum(worker_counts)} workers of {hardware.worker_gflops:.4g} GFLOP/s a thread")
    if idle := [str(index) for index, count in enumerate(prediction.shard_counts) if not count]:
        print(f"The step is shorter without the pools of peers {', '.join(idle)}")
    _print_memory(memory_plan, worker_memory)
    _print_host_memory(prediction.host, hardware.host_memory_bytes)
    _print_peer_memory(peer_use, budget_bytes, min_budget_bytes)
    _print_sizes("Disk of a peer, by the last step", disk_use)
    _print_traffic(prediction)
    _print_times(prediction, totals.steps, totals.days * 86_400)
    if simulated_times:
        print(f"  simulated      {', '.join(f'{time:.2f}' for time in simulated_times)} s")
    _print_core_use(prediction, int(sum(worker_counts)))
    _print_totals(totals, sum(msgspec.structs.astuple(disk_use)))
    if step_s_by_resolution:
        _print_resolutions(*step_s_by_resolution.values())
    if by_precision:
        _print_precisions(by_precision, speeds, run.precision)


def _parse_values(option: str, text: str, number_type: type[float], count: int) -> list[float]:
    try:
        values = [number_type(part) for part in text.split(",")]
    except ValueError:
        values = []
    if not all(0 < value < math.inf for value in values) or len(values) not in (1, count):
        raise InputError(
            f"{option} {text}: expected one positive {number_type.__name__}, "
            f"or one for each of the {count} peers, separated by commas"
        )
    return values * (count // len(values))


def _print_memory(plan: "MemoryPlan", cap: str) -> None:
    print(f"\nMemory of a worker ({cap})")
    for name, value in plan.get_budgets().items():
        if name != "total_bytes":  # Only an aggregator has those.
            print(f"  {name.removesuffix('_bytes'):<14}{format_size(value):>11}")
    print(f"  Weights are {'kept' if plan.keeps_weights else 'fetched again for backward'}.")
    print(
        f"  Shards in a task: at most {plan.max_shards}, "
        f"or {plan.max_shards_without_recomputation} without recomputation."
    )


def _print_host_memory(host: "HostSetup", available_bytes: int) -> None:
    print(
        f"\nMemory of a host\n"
        f"  {format_size(host.memory_bytes)} for {host.worker_count} workers, "
        f"{host.aggregator_count} aggregators and {host.cache_count} weight caches.\n"
        f"  It computes {'two steps at once' if host.max_open_steps > 1 else 'one step at a time'}."
    )
    if host.memory_bytes > available_bytes:
        print("  Warning: that exceeds --host-memory. Use fewer workers, or a lower cap.")
    if host.fastest_memory_bytes != host.memory_bytes:
        size = format_size(host.fastest_memory_bytes)
        print(f"  With {size}, further processes for weights and sums would make it faster.")


def _print_peer_memory(memory: "PeerMemory", budget_bytes: int, min_budget_bytes: int) -> None:
    _print_sizes(f"Memory of a peer ({format_size(budget_bytes)})", memory)
    if spilled_bytes := memory.get_spilled_bytes(budget_bytes):
        print(f"  It streams {format_size(spilled_bytes)} of that from spill files on its disk.")
    print(f"  The smallest budget is {format_size(min_budget_bytes)}.")


def _print_sizes(heading: str, parts: msgspec.Struct) -> None:
    print(f"\n{heading}")
    sizes = msgspec.structs.asdict(parts)
    for name, value in (sizes | {"total": sum(sizes.values())}).items():
        print(f"  {name.removesuffix('_bytes'):<14}{format_size(value):>11}")


def _print_traffic(prediction: "Prediction") -> None:
    print(f"\n{'Link, each step':<16}{'weights':>20}{'gradients in':>14}{'out':>11}")
    rows: dict[str, list[str]] = {}
    for link in prediction.links:
        row = (
            f"{format_size(link.weight_bytes):>11}{link.weights_s:>7.2f} s"
            f"{format_size(link.received_gradient_bytes):>14}"
            f"{format_size(link.sent_gradient_bytes):>11}{link.gradient_s:>7.2f} s"
        )
        rows.setdefault(row, []).append(link.name)
    for row, names in rows.items():
        label = names[0] + (f" (x{len(names)})" if len(names) > 1 else "")
        print(f"  {label:<14}{row}")


def _print_times(prediction: "Prediction", step_count: int, run_s: float) -> None:
    all_reduce = (
        f"  all-reduce     {prediction.all_reduce_s:.2f} s; "
        f"bottleneck: {prediction.all_reduce_bottleneck}\n"
    )
    print(
        f"\nStep, with at most {prediction.shards_per_worker} shards a worker\n"
        f"  rounds         {prediction.round_count}\n"
        f"  forward        {prediction.forward_s:.2f} s of compute; "
        f"bottleneck: {prediction.forward_bottleneck}\n"
        f"  backward       {prediction.backward_s:.2f} s of compute; "
        f"bottleneck: {prediction.backward_bottleneck}\n"
        f"{all_reduce if prediction.all_reduce_s else ''}"
        f"  roofline       {prediction.roofline_s:.2f} s\n"
        f"  predicted      {prediction.step_s:.2f} s, {prediction.tokens_per_s:,.0f} tokens/s, "
        f"{run_s / 3600:.1f} h for {step_count} steps\n"
        f"  with faults    {prediction.faulty_step_s:.2f} s (5% of workers slow, 2% killed)\n"
        f"  cost           {prediction.worker_gb_s_per_million_tokens:,.0f} worker GB-seconds "
        "per million tokens"
    )


def _print_core_use(prediction: "Prediction", worker_count: int) -> None:
    print(
        f"\n{prediction.core_count:,g} cores, "
        f"which compute shards {prediction.useful_core_share:.0%} of the time"
    )
    if prediction.idle_worker_count:
        print(f"  {prediction.idle_worker_count:,} of {worker_count:,} workers are spares.")
    if prediction.unused_core_share > NOTABLE_IDLE_SHARE:
        print(
            f"  Warning: {prediction.unused_core_share:.0%} of the core time is idle while the "
            "busiest host computes.\n  Use more sequences, fewer cores, or pilots whose workers "
            "share a host's cores (--host-cores)."
        )
    link_wait_s = prediction.roofline_s - prediction.forward_s - prediction.backward_s
    if link_wait_s > NOTABLE_IDLE_SHARE * prediction.roofline_s:
        print(f"  Warning: all cores wait for links for at least {link_wait_s:.2f} s of each step.")


def _print_totals(totals: "RunTotals", disk_bytes: int) -> None:
    print(
        f"\nWhole run, without faults\n"
        f"  length         {totals.steps:,} steps, {totals.tokens:,} tokens, "
        f"{totals.days:.3g} days\n"
        f"  all pools      {totals.core_hours:,.0f} core-hours\n"
        f"  a peer's disk  {format_size(disk_bytes)}"
    )
    for name, sizes in (("upload", totals.sent_bytes), ("download", totals.received_bytes)):
        daily_bytes = max(sizes) / totals.days
        print(
            f"  {name:<15}{format_size(max(sizes))} of the busiest peer between labs: "
            f"{format_size(daily_bytes)} a day, {daily_bytes * 8e-6 / 86_400:,.0f} Mbit/s"
        )


def _print_resolutions(fine_s: float, coarse_s: float) -> None:
    verdict = "pays" if fine_s > COARSE_TOKEN_RATIO**2 * coarse_s else "does not pay"
    print(
        f"\ngradient_resolution = 4 {verdict}: a step takes {coarse_s:.2f} s, and {fine_s:.2f} s "
        f"at 16.\n  It needs about {COARSE_TOKEN_RATIO - 1:.0%} more tokens, so it must gain twice "
        "as much."
    )


def _print_precisions(
    predictions: "dict[Precision, Prediction]", speeds: "dict[Precision, float]", current: str
) -> None:
    print(f'\nPrecision (above: "{current}")')
    for precision, prediction in predictions.items():
        ratio = prediction.tokens_per_s / predictions["mixed"].tokens_per_s
        print(
            f"  {precision:<15}{speeds[precision]:.4g} GFLOP/s, {prediction.step_s:.2f} s, "
            f"{prediction.tokens_per_s:,.0f} tokens/s ({ratio:.2f}x)"
        )
    print(f"  {INT8_EVIDENCE}")
