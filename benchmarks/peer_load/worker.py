"""A real worker or aggregator, whose tasks wait for the weights and then emit synthetic sums."""

from benchmarks.peer_load.workload import create_sum
from burstmesh.worker import __main__ as process


class SyntheticExecutor(process.Executor):
    """Canaries have an executor of their own, so they stay real."""

    def run_task(self, step, shards, tokens, gradient_indices, io, *_):
        layout = self.engine.layout
        for chunk in layout.chunks:
            io.get_weights(chunk)
        for count, index in enumerate(gradient_indices, 1):
            io.emit_gradient(index, create_sum(layout.gradient_chunks[index], shards[0]))
            io.report_progress(count / len(gradient_indices))


if __name__ == "__main__":
    process.Executor = SyntheticExecutor
    process.main()
