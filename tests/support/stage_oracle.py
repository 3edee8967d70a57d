"""The results of `run_stages` in float64, optionally with the native engine's roundings to bf16.

With them it is the exact value of the mixed-precision algorithm, however much its terms cancel.
"""

from functools import partial

import numpy as np
import torch
from torch.nn import functional

from burstmesh.model.engines import get_layout
from burstmesh.model.pytorch.blocks import _apply_rotation, apply_norm
from burstmesh.model.stage import get_loss_scale
from tests.support.stages import create_tokens, create_weights


def replace_values(tensor, values):
    """Return `values` with the derivative of `tensor`."""
    return values.detach() + (tensor - tensor.detach())


class Attention(torch.autograd.Function):
    @staticmethod
    def forward(context, queries, keys, values, round_values):
        scale = queries.shape[-1] ** -0.5
        scores = queries @ keys.mT * scale
        scores = scores.masked_fill(torch.ones_like(scores).triu(1).bool(), -torch.inf)
        powers = (scores - scores.amax(-1, keepdim=True)).exp()
        outputs = round_values(round_values(powers) @ values / powers.sum(-1, keepdim=True))
        context.save_for_backward(queries, keys, values, scores.softmax(-1), outputs)
        context.round_values, context.scale = round_values, scale
        return outputs

    @staticmethod
    def backward(context, gradient):
        queries, keys, values, weights, outputs = context.saved_tensors
        offsets = (gradient * outputs).sum(-1, keepdim=True)
        terms = context.round_values(weights * (gradient @ values.mT - offsets) * context.scale)
        return terms @ keys, terms.mT @ queries, context.round_values(weights).mT @ gradient, None


class StageOracle:
    def __init__(self, run, rounds_to_bf16):
        """`run` has the precision "full"."""
        self.run, self.model, self.layout = run, run.model, get_layout(run)
        self.dtype = torch.bfloat16 if rounds_to_bf16 else torch.float64
        self.tokens = torch.from_numpy(create_tokens(run)).long()

    def compute_results(self):
        weights = create_weights(self.run)
        stages = [self.load_parameters(chunks, weights) for chunks in self.layout.stage_chunks]
        positions = stages[0].get("position_embedding", 0)
        outputs = [stages[0]["token_embedding"][self.tokens[:-1]] + positions]
        for index, parameters in enumerate(stages[1:-1]):
            outputs.append(self.apply_block(parameters, f"blocks.{index}.", outputs[-1]))
        for tensor in outputs:
            tensor.retain_grad()
        loss = self.differentiate_head(stages[-1], outputs[-1])
        parts = {
            self.layout.get_gradient_index(index, chunk.index): [
                stages[index][s.tensor.name].grad.view(s.tensor.row_count, -1)[s.first_row :][
                    : s.row_count
                ]
                for s in chunk.segments
            ]
            for index, chunks in enumerate(self.layout.stage_chunks)
            for chunk in chunks
        }
        empty = torch.empty(0)
        results = [loss, empty, *outputs, empty, empty, *(x.grad for x in outputs), empty]
        results += [part for index in sorted(parts) for part in parts[index]]
        return [result.detach().numpy().reshape(-1) for result in results]

    def load_parameters(self, chunks, weights):
        rows = {}
        for chunk in chunks:
            for segment in chunk.segments:
                rows.setdefault(segment.tensor, []).append(
                    weights[chunk.index].get_segment(segment)
                )
        return {
            spec.name: torch.tensor(np.concatenate(parts))
            .double()
            .view(spec.shape)
            .requires_grad_()
            for spec, parts in rows.items()
        }

    def round_values(self, tensor):
        return replace_values(tensor, tensor.to(self.dtype).double())

    def round_gradient(self, tensor):
        (result := tensor.clone()).register_hook(self.round_values)
        return result

    def round_both(self, tensor):
        return self.round_gradient(self.round_values(tensor))

    def apply_block(self, parameters, prefix, inputs):
        model = self.model

        def normalize(norm, x):
            return self.round_values(apply_norm(model, parameters, prefix + norm, x))

        def project(layer, x, round_product=torch.clone):
            product = round_product(x @ parameters[f"{prefix}{layer}.weight"].T)
            return product + parameters.get(f"{prefix}{layer}.bias", 0)

        # The gradient of the residual is rounded only as a product's operand, not for a bias.
        project_residual = partial(project, round_product=self.round_gradient)
        qkv = self.round_both(project("qkv", normalize("attention_norm", inputs)))
        heads = qkv.unflatten(1, (-1, model.head_size)).transpose(0, 1)
        queries, keys, values = heads.split([model.heads, model.kv_heads, model.kv_heads])
        if model.qk_norm:
            queries = self.round_gradient(normalize("query_norm", queries))
            keys = self.round_gradient(normalize("key_norm", keys))
        if model.family == "llama":
            queries, keys = (self.round_both(_apply_rotation(model, x)) for x in (queries, keys))
        keys, values = (
            x.repeat_interleave(model.heads // model.kv_heads, 0) for x in (keys, values)
        )
        attended = self.round_gradient(Attention.apply(queries, keys, values, self.round_values))
        residual = inputs + project_residual(
            "attention_output", attended.transpose(0, 1).flatten(1)
        )

        exact_up = project("ffn_up", normalize("ffn_norm", residual))
        up = self.round_both(exact_up)
        if model.family == "llama":
            gates, values = up.chunk(2, -1)
            hidden = self.round_both(functional.silu(gates) * values)
            return residual + project_residual("ffn_down", hidden)
        # The forward pass applies GELU before the rounding, and the backward pass after it.
        backward_outputs, forward_outputs = (
            project_residual("ffn_down", self.round_values(functional.gelu(x, approximate="tanh")))
            for x in (up, exact_up)
        )
        return residual + replace_values(backward_outputs, forward_outputs)

    def differentiate_head(self, parameters, inputs):
        """Run the backward pass of the whole model, and return the summed loss."""
        normalized = self.round_values(apply_norm(self.model, parameters, "final_norm", inputs))
        logits = normalized @ parameters.get("head", parameters.get("token_embedding")).T
        log_probabilities, targets = logits.detach().log_softmax(-1), self.tokens[1:, None]
        slice_sizes = [
            sum(segment.row_count for segment in chunk.segments if segment.tensor.is_matrix)
            for chunk in self.layout.stage_chunks[-1]
        ]
        slices = []
        for part in log_probabilities.split(list(filter(None, slice_sizes)), -1):
            maxima = part.amax(-1, keepdim=True)
            slices.append(self.round_values((part - maxima).exp()) * maxima.exp())
        target_terms = log_probabilities.gather(1, targets)
        gradient = torch.cat(slices, -1).scatter(1, targets, target_terms.exp() - 1)
        logits.backward(self.round_values(gradient * get_loss_scale(self.run)))
        return -target_terms.sum()
