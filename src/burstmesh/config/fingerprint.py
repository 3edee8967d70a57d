"""The run settings that members must agree on."""

import json
from collections.abc import Mapping

import msgspec

from burstmesh.config.run import RunConfig

# Locations differ between labs. The corpus digest and the initial checksum cover their contents.
_LOCAL_KEYS = (
    "data.dtype",
    "data.files",
    "data.manifest",
    "data.sources",
    "data.tokenizer",
    "evaluation.files",
    "evaluation.sources",
    "model.init_from",
    "model.max_context_length",
)

# Keys that format version 1 began without. At these values they leave a fingerprint unchanged.
_OMITTED_DEFAULTS = {
    "model.head_dim": "null",
    "model.qk_norm": "false",
    "model.attention_bias": "false",
    "model.attention_output_bias": "false",
    "model.rope_scaling": "null",
    "model.pad_token_id": "null",
    "model.source_files": "null",
    "model.requirements": "null",
    "model.environment": "null",
    "optimizer.name": '"adamw"',
    "optimizer.momentum": "0.95",
    "optimizer.ns_steps": "5",
    "optimizer.muon_precision": '"bf16"',
    "optimizer.decay_steps": "null",
    "optimizer.decay_type": "null",
    "optimizer.min_learning_rate": "0.0",
    "optimizer.gradient_delay": "0",
    "optimizer.gradient_resolution": "16",
    "loss.z_loss": "0.0",
}


def get_config_fields(run: RunConfig) -> dict[str, str]:
    """Return the settings before any amendment that determine results, as JSON by dotted key."""
    fields: dict[str, str] = {}
    for name, value in msgspec.to_builtins(run).items():
        if isinstance(value, dict):
            fields |= {f"{name}.{key}": json.dumps(item) for key, item in value.items()}
        elif value is not None and name != "amendments":
            fields[name] = json.dumps(value)
    fields = {
        key: text
        for key, text in fields.items()
        if not key.startswith(_LOCAL_KEYS) and text != _OMITTED_DEFAULTS.get(key)
    }
    if sources := run.data.sources:
        fields["data.sources"] = json.dumps({source.name: source.weight for source in sources})
    if run.evaluation and run.evaluation.sources:
        fields["evaluation.sources"] = json.dumps([s.name for s in run.evaluation.sources])
    return fields


def find_differing_keys(first: Mapping[str, str], second: Mapping[str, str]) -> list[str]:
    """Return the keys that have different values, or that only one of the mappings has."""
    return [key for key in {**first, **second} if first.get(key) != second.get(key)]


def describe_differences(stored: Mapping[str, str], given: Mapping[str, str]) -> str:
    """Return how a directory's `stored` fields differ from `given`, or "" if they are equal."""
    return "; ".join(
        f"{key} is {stored.get(key)} there and {given.get(key)} here"
        for key in sorted(find_differing_keys(stored, given))
    )
