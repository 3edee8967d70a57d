"""The run settings that members must agree on."""

import json

import msgspec

from burstmesh.config.run import RunConfig

# Locations differ between labs. The corpus digest and the initial checksum cover their contents.
_LOCAL_KEYS = ("data.", "evaluation.files", "model.init_from")


def get_config_fields(run: RunConfig) -> dict[str, str]:
    """Return every setting that determines the results, as JSON text by dotted key."""
    fields: dict[str, str] = {}
    for name, value in msgspec.to_builtins(run).items():
        if isinstance(value, dict):
            fields |= {f"{name}.{key}": json.dumps(item) for key, item in value.items()}
        elif value is not None:
            fields[name] = json.dumps(value)
    return {key: text for key, text in fields.items() if not key.startswith(_LOCAL_KEYS)}
