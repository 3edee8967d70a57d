"""The run config of `burstmesh local`, which is a small sample unless one is given."""

from pathlib import Path

from burstmesh.config.loader import load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.local.mesh import get_first_peer_path

SAMPLE_VOCAB_SIZE = 1024
SAMPLE_RUN = f"""\
steps = 200

[model]
family = "gpt2"
layers = 2
width = 128
heads = 4
vocab_size = {SAMPLE_VOCAB_SIZE}
context_length = 64

[data]
files = ["corpus/train-*.npy"]
tokenizer = "corpus"

[batch]
sequences = 18

[optimizer]
learning_rate = 2e-3
warmup_steps = 20
"""


def load_local_run(run_path: Path | None, directory: Path) -> RunConfig:
    """Load `run_path`. Without one, load the run of `directory`, or create the sample run there."""
    stored_path = get_first_peer_path(directory) / "run.toml"
    if run_path:
        resumed_run = load_run_config(stored_path) if stored_path.exists() else None
        return load_run_config(run_path, resumed_run)
    for path in (stored_path, directory / "run.toml"):
        if path.exists():
            return load_run_config(path)
    from burstmesh.data.sample import write_sample_corpus

    print(f"no run config given: writing {directory / 'run.toml'} and its corpus", flush=True)
    try:
        write_sample_corpus(directory / "corpus", SAMPLE_VOCAB_SIZE)
        (directory / "run.toml").write_text(SAMPLE_RUN)
    except OSError as error:
        raise InputError(f"--dir {directory}: {error.strerror}") from error
    return load_run_config(directory / "run.toml")
