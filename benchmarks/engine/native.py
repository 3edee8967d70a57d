"""The native engine's side: whole tasks of one sequence, with fixed point and checksums."""

import ctypes
import subprocess
import threading
import time
from pathlib import Path

from blake3 import blake3

from burstmesh.config.run import RunConfig
from burstmesh.data.corpus import open_corpus
from burstmesh.data.parallel import get_core_count
from burstmesh.kernels.threads import set_thread_count
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import Chunk
from burstmesh.reference.shard_processes import ShardProcesses
from burstmesh.reference.trainer import LocalTrainer
from burstmesh.runtime import Buffer
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.codec import summarize_packed
from burstmesh.training.record import ChainHead
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory

MEMORY_CAP_BYTES = 4 << 30
"""Enough to keep all activations, as PyTorch does."""

PEAK_LOOPS = {
    ("avx2", "mixed"): ("run_avx2", 16),
    ("avx2", "int8"): ("run_avx2_int16", 32),
    ("avx512", "mixed"): ("run_avx512", 32),
    ("avx512", "int8"): ("run_avx512_int16", 64),
    ("avx512vnni", "mixed"): ("run_avx512", 32),
    ("avx512vnni", "int8"): ("run_avx512vnni", 128),
    ("avx512bf16", "mixed"): ("run_avx512bf16", 64),
    ("avx512bf16", "int8"): ("run_avx512vnni", 128),
}
"""A function of peak.c, and the operations of each of the 12 multiply-adds in its loop."""


def train_first_step(run: RunConfig, manifest_path: Path) -> list[bytes]:
    """Return the weight buffers of step 2, the first step whose quanta are typical."""
    with ShardProcesses(run, get_core_count()) as processes:
        state = create_initial_state(run, processes.layout)
        corpus = open_corpus(run, manifest_path)
        LocalTrainer(state, ChainHead.from_fingerprint(b""), corpus, processes).train_step(b"")
    return [bytes(state.build_weights(chunk)) for chunk in state.layout.chunks]


class NativeContender:
    """Computes shard 0 of step 2. It is its own TaskIO."""

    def __init__(self, run: RunConfig, manifest_path: Path, weights: list[bytes]) -> None:
        engine = create_engine(run)
        self._executor = Executor(run, engine, plan_memory(run, engine, MEMORY_CAP_BYTES))
        self._tokens = open_corpus(run, manifest_path).read_shards(2, [0])
        self._indices = range(len(engine.layout.gradient_chunks))
        self._weights = weights
        self._hasher: blake3 | None = None

    def measure_seconds(self) -> float:
        start = time.process_time()
        self._executor.run_task(2, [0], self._tokens, self._indices, self)
        return time.process_time() - start

    def measure_threads(self, thread_count: int) -> tuple[float, float]:
        """Return the wall and the CPU seconds."""
        caller, helper_bytes = threading.current_thread(), self._executor.sizes.helper_bytes
        set_thread_count(caller, thread_count, helper_bytes)
        start = time.perf_counter()
        cpu_s = self.measure_seconds()
        wall_s = time.perf_counter() - start
        set_thread_count(caller, 1, helper_bytes)
        return wall_s, cpu_s

    def compute_checksum(self, thread_count: int = 1) -> str:
        hasher = self._hasher = blake3()
        self.measure_threads(thread_count)
        self._hasher = None
        return hasher.hexdigest(16)

    def get_weights(self, chunk: Chunk) -> Buffer:
        return self._weights[chunk.index]

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        summarize_packed(packed, self._executor.engine.layout.gradient_chunks[gradient_index].size)
        if self._hasher:
            self._hasher.update(bytes(packed))

    def report_progress(self, fraction: float) -> None:
        pass

    def save_boundary(self, *_: object) -> None:
        pass


def measure_peak_gflops(directory: Path, function_name: str, operation_count: int) -> float:
    source, path = Path(__file__).with_name("peak.c"), directory / "peak.so"
    if not path.exists() or path.stat().st_mtime < source.stat().st_mtime:
        subprocess.run(["cc", "-O3", "-shared", "-fPIC", source, "-o", path], check=True)
    run_loop, round_count = ctypes.CDLL(str(path))[function_name], 10**8
    start = time.process_time()
    run_loop(ctypes.c_long(round_count), ctypes.c_float(0.7))
    return round_count * 12 * operation_count / (time.process_time() - start) / 1e9
