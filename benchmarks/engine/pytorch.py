"""Plain PyTorch's side: forward and backward only, with the fastest of several settings."""

import itertools
import time
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional
from transformers import LlamaConfig, LlamaModel

from benchmarks.baselines.model import Gpt2
from burstmesh.config.run import ModelConfig


def compute_loss(hidden: Tensor, weight: Tensor, targets: Tensor) -> Tensor:
    logits = functional.linear(hidden, weight)
    return functional.cross_entropy(logits.flatten(0, 1).float(), targets.flatten())


def create_model(
    config: ModelConfig, fused_attention: bool
) -> tuple[nn.Module, Callable[[Tensor], Tensor]]:
    """Return a model and its loss function. Each block and the head are compiled."""
    compute_compiled_loss = torch.compile(compute_loss, dynamic=False)
    if config.family == "gpt2":
        names = ("layers", "width", "heads", "vocab_size", "context_length")
        model = Gpt2({name: getattr(config, name) for name in names}, fused_attention)
        blocks, weight = model.blocks, model.token_embedding.weight

        def encode_tokens(tokens: Tensor) -> Tensor:
            hidden = model.token_embedding(tokens) + model.position_embedding
            return model.final_norm(model.blocks(hidden))
    else:
        model = LlamaModel(
            LlamaConfig(
                num_hidden_layers=config.layers,
                hidden_size=config.width,
                num_attention_heads=config.heads,
                num_key_value_heads=config.kv_heads,
                intermediate_size=config.ffn_width,
                vocab_size=config.vocab_size,
                use_cache=False,
                attn_implementation="sdpa" if fused_attention else "eager",
            )
        )
        blocks, weight = model.layers, model.embed_tokens.weight

        def encode_tokens(tokens: Tensor) -> Tensor:
            return model(tokens).last_hidden_state

    for block in blocks:
        block.compile(dynamic=False)
    return model, lambda tokens: compute_compiled_loss(
        encode_tokens(tokens[:, :-1]), weight, tokens[:, 1:]
    )


class TorchContender:
    def __init__(self, config: ModelConfig, uses_bf16: bool) -> None:
        torch.set_num_threads(1)
        self._config = config
        self._uses_bf16 = uses_bf16

    def tune_settings(self, batch_sizes: list[int]) -> dict[str, float]:
        """Select the fastest settings. Returns the seconds a sequence of each."""
        settings = list(itertools.product([False, True], batch_sizes))
        seconds = {}
        for setting in settings:
            self._select_settings(*setting)
            seconds[setting] = min(self.measure_seconds() for _ in range(2))
        self._select_settings(*min(settings, key=seconds.__getitem__))
        return {
            f"{'fused' if is_fused else 'unfused'} attention, batch {size}": value
            for (is_fused, size), value in seconds.items()
        }

    def measure_seconds(self) -> float:
        start = time.process_time()
        self._model.zero_grad()
        with torch.autocast("cpu", torch.bfloat16, enabled=self._uses_bf16):
            loss = self._compute_loss(self._tokens)
        loss.backward()
        return (time.process_time() - start) / len(self._tokens)

    def _select_settings(self, fused_attention: bool, batch_size: int) -> None:
        config = self._config
        self._model, self._compute_loss = create_model(config, fused_attention)
        self._tokens = torch.randint(config.vocab_size, (batch_size, config.context_length + 1))
        self.measure_seconds()  # Compiles.
