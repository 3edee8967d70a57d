"""A language model without attention, as an example of `family = "custom"`."""

from torch import Tensor, nn

from burstmesh.config.run import ModelConfig

KERNEL_SIZE = 5


class GatedConvolution(nn.Module):
    """A residual block that mixes each position with the KERNEL_SIZE - 1 before it."""

    def __init__(self, width: int, ffn_width: int) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.convolution = nn.Conv1d(width, 2 * ffn_width, KERNEL_SIZE)
        self.projection = nn.Linear(ffn_width, width)

    def forward(self, hidden: Tensor) -> Tensor:
        padded = nn.functional.pad(self.norm(hidden).transpose(1, 2), (KERNEL_SIZE - 1, 0))
        gated = nn.functional.glu(self.convolution(padded), dim=1)
        return hidden + self.projection(gated.transpose(1, 2))


def create_stages(model: ModelConfig) -> list[nn.Module]:
    """Return modules that map token ids to logits when applied in order."""
    embedding = nn.Embedding(model.vocab_size, model.width)
    nn.init.normal_(embedding.weight, std=0.02)
    blocks = [GatedConvolution(model.width, model.ffn_width) for _ in range(model.layers)]
    output = nn.Linear(model.width, model.vocab_size, bias=False)
    if model.tie_embeddings:
        output.weight = embedding.weight
    return [embedding, *blocks, nn.Sequential(nn.LayerNorm(model.width), output)]
