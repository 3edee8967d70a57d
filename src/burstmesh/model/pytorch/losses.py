"""The loss of a stage that computes all logits at once."""

import torch
from torch import Tensor
from torch.nn import functional


def sum_token_losses(logits: Tensor, targets: Tensor, z_loss: float) -> Tensor:
    """Return the summed cross-entropy of the `targets` other than -1.

    The z-loss adds to the result's gradient, and not to its value.
    """
    loss = functional.cross_entropy(logits, targets, ignore_index=-1, reduction="sum")
    if not z_loss:
        return loss
    penalty = z_loss * torch.where(targets >= 0, logits.logsumexp(1).square(), 0).sum()
    return loss + (penalty - penalty.detach())
