"""GPT-2 in plain PyTorch, as the other systems train it."""

import torch
from torch import Tensor, nn
from torch.nn import functional


class Block(nn.Module):
    def __init__(self, width: int, heads: int, fused_attention: bool) -> None:
        super().__init__()
        self.heads = heads
        self.fused_attention = fused_attention
        self.attention_norm = nn.LayerNorm(width)
        self.qkv = nn.Linear(width, 3 * width)
        self.attention_output = nn.Linear(width, width)
        self.ffn = nn.Sequential(
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width),
            nn.GELU(approximate="tanh"),
            nn.Linear(4 * width, width),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        projected = self.qkv(self.attention_norm(inputs)).unflatten(-1, (3, self.heads, -1))
        queries, keys, values = projected.permute(2, 0, 3, 1, 4)
        if self.fused_attention:
            mixed = functional.scaled_dot_product_attention(queries, keys, values, is_causal=True)
        else:
            length, head_width = queries.shape[-2:]
            mask = queries.new_full((length, length), -torch.inf).triu(1)
            scores = queries @ keys.mT * head_width**-0.5 + mask
            mixed = scores.softmax(-1).to(values.dtype) @ values
        hidden = inputs + self.attention_output(mixed.transpose(1, 2).flatten(2))
        return hidden + self.ffn(hidden)


class Gpt2(nn.Module):
    def __init__(self, shape: dict[str, int], fused_attention: bool) -> None:
        super().__init__()
        width = shape["width"]
        self.token_embedding = nn.Embedding(shape["vocab_size"], width)
        self.position_embedding = nn.Parameter(torch.empty(shape["context_length"], width))
        self.blocks = nn.Sequential(
            *(Block(width, shape["heads"], fused_attention) for _ in range(shape["layers"]))
        )
        self.final_norm = nn.LayerNorm(width)
        for parameter in self.parameters():
            if parameter.ndim == 2:
                nn.init.normal_(parameter, std=0.02)

    def forward(self, tokens: Tensor) -> Tensor:
        """Return the mean loss of `tokens`, of shape (sequences, context_length + 1)."""
        hidden = self.blocks(self.token_embedding(tokens[:, :-1]) + self.position_embedding)
        logits = functional.linear(self.final_norm(hidden), self.token_embedding.weight)
        return functional.cross_entropy(logits.flatten(0, 1).float(), tokens[:, 1:].flatten())
