import torch
from torch import nn


class RoundedTable(nn.Module):
    def __init__(self, values):
        super().__init__()
        self.weight = nn.Parameter(values)

    def round_weight(self):
        """Return multiples of 1/64, with the gradient of the identity."""
        return (self.weight.detach() * 64).round() / 64 + (self.weight - self.weight.detach())

    def forward(self, tokens):
        return self.round_weight()[tokens]


class SaturatedHead(RoundedTable):
    """Token 0 has the probability 1 exactly, so the softmax rounds nothing."""

    def forward(self, hidden):
        offsets = 256 * torch.arange(len(self.weight)).clamp(max=1)
        return hidden @ self.round_weight().T - offsets
