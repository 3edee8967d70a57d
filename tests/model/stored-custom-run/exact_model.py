"""A model whose arithmetic is exact in fp32, so that its checksums are equal on all CPU types."""

import torch
from exact_layers import RoundedTable, SaturatedHead


def create_stages(model):
    values = torch.arange(model.vocab_size * model.width).reshape(model.vocab_size, model.width)
    return [RoundedTable((values % 7 - 3) / 8), SaturatedHead((values % 5 - 2) / 8)]
