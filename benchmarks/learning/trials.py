"""One training run's settings. This module needs only the standard library."""

from dataclasses import asdict, dataclass, replace

BRANCH_KEYS = (
    *("resolution", "delay_steps", "backward_bits", "forward_bits", "score_bits"),
    *("head_threshold", "branch_step"),
)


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
    """This and the fields up to `branch_step` are experiments, which only pytorch.py has."""
    muon_fit: str = "4"
    """A key of `emulation.FITTED_COEFFICIENTS`."""
    delay_steps: int = 1
    backward_bits: int = 8
    """Below 8, activations have rounding errors too, also in the forward pass."""
    forward_bits: int = 8
    score_bits: int = 16
    head_threshold: float = 0.0
    """The probability below which the head's backward pass samples the tokens."""
    branch_step: int = 0
    """The last step that has the settings of `get_trunk`. Sharing those steps reduces the noise."""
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

    def get_trunk(self) -> "Trial":
        return replace(self, **{key: getattr(Trial, key) for key in BRANCH_KEYS})

    def format_name(self) -> str:
        return ",".join(f"{key}={value}" for key, value in asdict(self).items())


def parse_trial(name: str) -> Trial:
    """`name` is KEY=VALUE,... with the fields of Trial."""
    pairs = (pair.split("=") for pair in name.split(","))
    return Trial(**{key: type(getattr(Trial, key))(value) for key, value in pairs})
