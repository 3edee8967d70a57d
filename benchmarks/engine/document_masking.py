"""CPU time of one shard by document length: `python -m benchmarks.engine.document_masking`."""

import time

from burstmesh.data.shard_rows import DOCUMENT_END
from tests.support.tasks import TaskRunner, create_run


def main() -> None:
    shape = {"layers": 4, "width": 576, "heads": 9, "kv_heads": 3, "ffn_width": 1536}
    runner = TaskRunner(create_run(family="llama", context_length=2048, vocab_size=6554, **shape))
    tokens = runner.tokens
    seconds: dict[int, list[float]] = {length: [] for length in (2049, 700, 150, 20, 1)}
    for _ in range(3):
        for length, samples in seconds.items():
            runner.tokens = tokens.copy()
            runner.tokens[:, length - 1 :: length] |= DOCUMENT_END
            started_at = time.process_time()
            runner.run_task([0], arena_bytes=400 << 20)
            samples.append(round(time.process_time() - started_at, 3))
    for length, samples in seconds.items():
        print(f"documents of {length} tokens: {samples} s")


if __name__ == "__main__":
    main()
