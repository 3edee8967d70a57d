"""A plain PyTorch training loop. It imports nothing from burstmesh."""

import copy
import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
from transformers import AutoModelForCausalLM

# OpenMP threads spin while other tests use the cores, and the models here are tiny.
torch.set_num_threads(1)


def load_pretrained(directory: Path | str) -> torch.nn.Module:
    """Load a model, and assert that the files supply exactly its tensors."""
    model, report = AutoModelForCausalLM.from_pretrained(
        directory, dtype=torch.float32, output_loading_info=True
    )
    assert not any(report.values()), report
    return model.eval()


def compute_loss(model: torch.nn.Module, tokens: np.ndarray) -> torch.Tensor:
    """Return the summed token loss of `tokens`, of shape (sequences, context_length + 1)."""
    ids = torch.from_numpy(tokens).long()
    outputs = model(ids[:, :-1])
    logits = getattr(outputs, "logits", outputs)
    return torch.nn.functional.cross_entropy(
        logits.flatten(0, 1), ids[:, 1:].flatten(), reduction="sum"
    )


def compute_masked_losses(model, tokens, loss_mask, document_ids):
    """Return the targets' mean loss and mean squared log-sum-exp, from each document alone."""
    loss = penalty = 0
    for row, mask, ids in zip(tokens, loss_mask, document_ids, strict=True):
        for document_id in np.unique(ids):
            document = torch.from_numpy(row[ids == document_id]).long()
            if (is_target := torch.from_numpy(mask[ids == document_id][1:])).any():
                outputs = model(document[None, :-1])
                logits = getattr(outputs, "logits", outputs)[0, is_target]
                targets = document[1:][is_target]
                loss += torch.nn.functional.cross_entropy(logits, targets, reduction="sum")
                penalty += logits.logsumexp(1).square().sum()
    return loss / loss_mask.sum(), penalty / loss_mask.sum()


def train_model(
    model: torch.nn.Module, batches: Sequence[np.ndarray], token_count: int, settings: dict
) -> list[float]:
    """Apply one AdamW step for each batch, with warm-up and cosine decay. Return the losses.

    `settings["delays"]` may hold the gradient delay of each step.
    """
    parameters = list(model.parameters())
    optimizer = torch.optim.AdamW(
        [
            {"params": [p for p in parameters if p.ndim >= 2]},
            {"params": [p for p in parameters if p.ndim < 2], "weight_decay": 0.0},
        ],
        lr=settings["learning_rate"],
        betas=settings["betas"],
        eps=settings["eps"],
        weight_decay=settings["weight_decay"],
    )
    warmup_steps = settings["warmup_steps"]

    def get_rate_factor(index: int) -> float:
        if index < warmup_steps:
            return (index + 1) / warmup_steps
        return (1 + math.cos(math.pi * (index - warmup_steps) / (len(batches) - warmup_steps))) / 2

    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, get_rate_factor)
    losses, delays = [], [0, *settings.get("delays", [0] * len(batches))]
    versions = [copy.deepcopy(model)]
    for step, tokens in enumerate(batches, 1):
        version = versions[step - 1 - delays[step - 1]]
        loss = compute_loss(version, tokens) / token_count
        gradients = torch.autograd.grad(loss, list(version.parameters()))
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        torch.nn.utils.clip_grad_norm_(parameters, settings["clip_norm"])
        versions.append(copy.deepcopy(model))
        optimizer.step()
        scheduler.step()
        for old, new in zip(versions[-1].parameters(), parameters, strict=True):
            old.data = new.data + delays[step] * (new.data - old.data)
        losses.append(loss.item())
    return losses
