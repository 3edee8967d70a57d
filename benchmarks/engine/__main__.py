"""One core: the native engine against the best plain PyTorch, under the same instruction set.

The two sides run alternately, each in a process of its own. Times are CPU seconds a sequence.
Then the native engine runs alternately on one thread and on several.
"""

import argparse
import statistics
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from benchmarks.engine import native
from benchmarks.engine.process import ContenderProcess
from benchmarks.engine.startup import measure_startup
from benchmarks.harness.report import Figures, Report
from benchmarks.harness.workloads import MODELS, create_run
from burstmesh.config.run import RunConfig
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.model.engines import get_layout
from burstmesh.planning.roofline import count_forward_flops

SHAPES = MODELS | {
    "llama": {
        "family": "llama",
        "layers": 30,
        "width": 576,
        "heads": 9,
        "kv_heads": 3,
        "ffn_width": 1536,
        "vocab_size": 50257,
        "context_length": 1024,
        "tie_embeddings": True,
    }
}
SPEEDUP_TARGETS = {"mixed": 1.5, "int8": 2.0}
THREAD_TARGETS = {("355m", 8): 6.0}
TORCH_LIMITS = {
    "avx2": {
        "ATEN_CPU_CAPABILITY": "avx2",
        "ONEDNN_MAX_CPU_ISA": "AVX2",
        "MKL_ENABLE_INSTRUCTIONS": "AVX2",
    },
    "avx512": {"ONEDNN_MAX_CPU_ISA": "AVX512_CORE"},
    "avx512vnni": {"ONEDNN_MAX_CPU_ISA": "AVX512_CORE_VNNI"},
}
ALLOCATOR_SETTINGS = {"GLIBC_TUNABLES": "glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=-1"}
"""Avoids a page fault for each page of each of PyTorch's large tensors."""


def compare_engines(
    arguments: argparse.Namespace, run: RunConfig, isa: str, processes: dict[str, ContenderProcess]
) -> dict[str, Figures]:
    """Return the figures of each precision in `processes`, against the same runs of PyTorch."""
    # Without bf16 instructions, PyTorch's bf16 is several times slower than its float32.
    uses_bf16 = isa in ("avx512bf16", "amx")
    environment = ALLOCATOR_SETTINGS | TORCH_LIMITS.get(isa, {})
    seconds, peaks, torch_seconds = defaultdict(list), defaultdict(list), []
    with ContenderProcess(environment, "torch", run.model, uses_bf16) as torch_process:
        tuning = torch_process.call_method("tune_settings", arguments.torch_batches).result()
        for _ in range(arguments.repeats):
            for precision, process in processes.items():
                seconds[precision].append(process.call_method("measure_seconds").result())
                if loop := native.PEAK_LOOPS.get((isa, precision)):
                    peaks[precision].append(native.measure_peak_gflops(arguments.directory, *loop))
            torch_seconds.append(torch_process.call_method("measure_seconds").result())
    figures = {}
    for precision, native_seconds in seconds.items():
        median_s = statistics.median(native_seconds)
        gflops = 3 * count_forward_flops(run, get_layout(run)) / median_s / 1e9
        figures[precision] = {
            "tokens_per_s": run.model.context_length / median_s,
            "speedup": statistics.median(torch_seconds) / median_s,
            "gflops": gflops,
            "share_of_peak": gflops / statistics.median(peaks[precision]) if peaks else None,
            "native_s": native_seconds,
            "torch_s": torch_seconds,
            "torch_tuning_s": tuning,
        }
    return figures


def compare_thread_counts(
    arguments: argparse.Namespace, process: ContenderProcess
) -> dict[int, Figures]:
    """Return the figures of each thread count, against the same runs of one thread."""
    counts = [1, *arguments.threads]
    checksums = {count: process.call_method("compute_checksum", count).result() for count in counts}
    if len(set(checksums.values())) > 1:
        raise SystemExit(f"the gradients depend on the thread count: {checksums}")
    seconds = defaultdict(list)
    for count in counts * arguments.repeats:
        seconds[count].append(process.call_method("measure_threads", count).result())
    single_s = statistics.median(wall_s for wall_s, _ in seconds[1])
    return {
        count: {
            "speedup": single_s / statistics.median(wall_s for wall_s, _ in runs),
            "wall_s": [wall_s for wall_s, _ in runs],
            "cpu_s": [cpu_s for _, cpu_s in runs],
        }
        for count, runs in seconds.items()
    }


def measure_under_load(processes: list[ContenderProcess], repeats: int) -> Figures:
    """Time the native engine while all `processes` compete for the caches and for memory."""
    rounds = [
        [
            future.result()
            for future in [process.call_method("measure_seconds") for process in processes]
        ]
        for _ in range(1 + repeats)
    ][1:]
    return {
        "median_s": [statistics.median(seconds) for seconds in rounds],
        "slowest_s": [max(seconds) for seconds in rounds],
    }


def measure_model(arguments: argparse.Namespace, report: Report, name: str) -> None:
    run = create_run(arguments.directory, SHAPES[name], 4, "native")
    manifest_path = arguments.directory / f"manifest-{run.model.vocab_size}.bin"
    weights = native.train_first_step(run, manifest_path)
    runs = {precision: replace(run, precision=precision) for precision in SPEEDUP_TARGETS}

    def start_contender(stack: ExitStack, isa: str, precision: str) -> ContenderProcess:
        contender = ("native", runs[precision], manifest_path, weights)
        return stack.enter_context(ContenderProcess({"BURSTMESH_MAX_ISA": isa}, *contender))

    checksums = set()
    for isa in arguments.isas if arguments.torch_batches else ():
        with ExitStack() as stack:
            processes = {precision: start_contender(stack, isa, precision) for precision in runs}
            futures = [process.call_method("compute_checksum") for process in processes.values()]
            checksums.add(tuple(future.result() for future in futures))
            if len(checksums) > 1:
                raise SystemExit(f"the gradients of {name} differ on {isa}: {checksums}")
            for precision, figures in compare_engines(arguments, run, isa, processes).items():
                label, target = f"{name} {isa} {precision}", SPEEDUP_TARGETS[precision]
                report.add_part(label, figures)
                report.add_target(f"{label}: native / PyTorch", figures["speedup"], target)
    isa = arguments.isas[-1]
    for precision in runs if arguments.threads else ():
        with ExitStack() as stack:
            process = start_contender(stack, isa, precision)
            for count, figures in compare_thread_counts(arguments, process).items():
                label = f"{name} {isa} {precision}, threads = {count}"
                report.add_part(label, figures)
                if thread_target := THREAD_TARGETS.get((name, count)):
                    report.add_target(f"{label}: speedup", figures["speedup"], thread_target)
    for precision in runs if arguments.processes else ():
        with ExitStack() as stack:
            contenders = [
                start_contender(stack, isa, precision) for _ in range(arguments.processes)
            ]
            figures = measure_under_load(contenders, arguments.repeats)
            report.add_part(f"{name} {isa} {precision} under load", figures)


def main() -> None:
    isas = get_supported_isas()
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--models", nargs="*", choices=SHAPES, default=["30m", "355m", "llama"], help="to time")
    add("--isas", nargs="+", choices=isas, default=isas[-1:], help="to time and to compare")
    add("--repeats", type=int, default=5, help="timed runs of each side")
    add("--torch-batches", nargs="*", type=int, default=[1, 4], help="to try; none skips PyTorch")
    add("--threads", nargs="*", type=int, default=[2, 4, 8], help="to time on the last set")
    add("--processes", type=int, help="also time this many native engines at once")
    add("--directory", type=Path, default=Path("runs/benchmarks"), help="for corpora")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory.absolute()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    report = Report("engine")
    run = create_run(arguments.directory, MODELS["30m"], 4, "native")
    figures = measure_startup(arguments.directory / "startup", run, arguments.repeats)
    report.add_part("worker", figures)
    for name, limit in {"ready_s": 0.3, "resident_mb": 50}.items():
        report.add_target(
            f"worker {name}", statistics.median(figures[name]), limit, is_maximum=True
        )
    for name in arguments.models:
        measure_model(arguments, report, name)
    print(report.format_line())


if __name__ == "__main__":
    main()
