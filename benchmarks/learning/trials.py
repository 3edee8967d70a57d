"""One training run's settings. This module needs only the standard library."""

from dataclasses import asdict, dataclass


@dataclass(frozen=True)
class Trial:
    optimizer: str = "muon"
    rate: float = 0.004
    delay: str = "none"
    """One of "none", "always", and "pipelined", which starts after the warm-up."""
    prediction: float = 1.0
    """The multiple of the last update that delayed weights add. The product's is 1."""
    beta1: float = 0.9
    momentum: float = 0.95
    clip_norm: float = 1.0
    resolution: int = 16
    precision: str = "mixed"
    muon_precision: str = "bf16"
    adamw_rate_factor: float = 1.0
    """This and the next three are experiments, which only pytorch.py has."""
    delay_steps: int = 1
    backward_bits: int = 8
    head_threshold: float = 0.0
    """The probability below which the head's backward pass samples the tokens."""
    model: str = "2m"
    """For the reference trainer. "240k" with 16 `sequences` screens ideas 25 times as fast."""
    steps: int = 2000
    sequences: int = 64
    seed: int = 1

    @property
    def warmup_steps(self) -> int:
        return self.steps // 20

    @property
    def decay_steps(self) -> int:
        return self.steps * 2 // 5

    def format_name(self) -> str:
        return ",".join(f"{key}={value}" for key, value in asdict(self).items())


def parse_trial(name: str) -> Trial:
    """`name` is KEY=VALUE,... with the fields of Trial."""
    pairs = (pair.split("=") for pair in name.split(","))
    return Trial(**{key: type(getattr(Trial, key))(value) for key, value in pairs})
