"""Runs whose final checksums are pinned. They import neither PyTorch nor pytest.

A change of numerics needs a new NUMERICS_VERSION and new entries. This prints them:
`python -m tests.support.pinned_runs [FAMILY_PREFIX]`. It exits with status 1 if they differ from
those below.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from blake3 import blake3

from burstmesh.config.loader import load_run_config
from burstmesh.kernels.selected import ISA
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps

CHECKSUMS = {
    ("gpt2", "mixed", 2): "72e9b5231171a4668ac9f0d1e005a1e7d6e9c191600b2d101729528d4c34dee0",
    ("gpt2", "full", 2): "6585cd0811d347b55b2eadb509f42de63906ff2a0d3aecc43ee9dfed3de9a7dc",
    ("llama", "mixed", 2): "c5b84b14a821d29bbef6810806cd2308f2188705b06a1a19e5cb298f6806f4d7",
    ("llama", "full", 2): "0159beeef75e2416985449e71a0b93146ce8fa8b53394dcde5ea8dc51497d26e",
    ("llama-variants", "mixed", 2): (
        "2dc0ee90139ace43570b86d1f5ba7ed3cf23518366afd4e1150a30be8b6d5c38"
    ),
    ("gpt2", "mixed", 3): "b2e4d42e806a0000ee185de36ac008ed170b25bcf3dcbd950f8f44b4b4ca4cfa",
    ("gpt2", "full", 3): "fdcb231c684dd877a92802ff5fd865aea443f0840580a548558c653a69e19f42",
    ("gpt2", "int8", 3): "3bc2ed20167b717c09b84888672afddcfdae3a0ed951030f6838dd6b4c206db3",
    ("gpt2", "int8-mixed-int8", 3): (
        "8d245d60b16f826bea8e6079777cbf4a6f78cdf3b328650efbd4e487848b778c"
    ),
    ("llama", "mixed", 3): "68263458bb1dacd843b2ce6c72fa266bbb87d768401971cf83d20c9932b6b8d7",
    ("llama", "full", 3): "4c74ab90afbd12b097410cc7e61d94911ce78e07724d2abb981b859b66d7a103",
    ("llama", "int8", 3): "56f6a70a75f1f09ce57d72161314e45732762918e968d0e706b066610df4b6ce",
    ("llama-variants", "mixed", 3): (
        "29b19d3ec439309328705e45147752580ae09061870f2d4c8529ec4a4654073d"
    ),
    ("gpt2", "mixed", 4): "116ef4e2d2fdbb4042f344e3ff139ab2546378b0bb6f0f5b01ac6581b1f94059",
    ("gpt2", "full", 4): "f1ecda127896c4553e9138acb988d5c1c1574a04dd88ee1e5540c462d6209c77",
    ("llama", "int8", 4): "48b9594885cb097add3631d9f63fb19337bc0491b11404c97860ceed6492842b",
    ("gpt2", "mixed", 5): "116ef4e2d2fdbb4042f344e3ff139ab2546378b0bb6f0f5b01ac6581b1f94059",
    ("llama-recipe", "mixed-int8", 5): (
        "f08edb94ff3566b37d509314bd6c520a472a393c7bf39bfe3aa25d09de4685a9"
    ),
    ("gpt2-delay", "mixed", 5): "3cb01e918258493b5da1355b9340792060aa20da7e996ad1162cc0f20f937db5",
    ("gpt2-muon", "mixed", 5): "23eecd42949eb75468d0e4c8061cabc8c14aa04e5bbc50f5ab122cd0b938ed16",
    (
        "llama-pipelined",
        "int8",
        5,
    ): "b774a231e92c3ade022cc70b8279186ef765c1aa5f76658c0c307a274034dd50",
    ("llama-clipped", "mixed", 5): (
        "8639b88fa79aac3bc91ccd8c84e212584f508d8a96991066bcb721d1bb76d99d"
    ),
    ("llama-context", "mixed", 5): (
        "b8223fd1251c6ee5ec60e0d7b3b82a1380525cbb31c79db3eadec0a83220d1ae"
    ),
    ("gpt2-growth", "mixed", 5): "a594ab1a4f8e49f3967e9773f3a78b52bd767d8efc7a148015a692b271320689",
    ("gpt2", "mixed", 6): "116ef4e2d2fdbb4042f344e3ff139ab2546378b0bb6f0f5b01ac6581b1f94059",
    ("gpt2-growth", "mixed", 6): "3abdf42f4408848a51bfb9e7ccabfc7f1960a013968ad556beb14742d0502c82",
    ("llama-context", "mixed", 6): (
        "60baf15dc53d645d15498e2d1f465467679e4e6356a0ae627cabcc5c76841c3e"
    ),
    ("llama-clipped", "mixed", 6): (
        "7b26aff93d4b0362d0ff76b65e3ab9c299e38bd94b11b1f70742231c3b2fce79"
    ),
    ("llama-pipelined", "int8", 6): (
        "a8e2ac5e42e109566284d404d6ed3d38bdb8802e2f302a35f6b04ef4fc4c8aec"
    ),
    ("llama-pipelined-int8", "int8", 6): (
        "f317c1f7d65959a47d9dd33b3cdeaff4f387ab018d38660ecba3e8b693b5cd1c"
    ),
    ("gpt2", "mixed", 7): "116ef4e2d2fdbb4042f344e3ff139ab2546378b0bb6f0f5b01ac6581b1f94059",
    ("gpt2", "int8", 7): "be8985306c3c26a51cc95710e8a0acc43630bb746f3ab12a765d8d2aec826f65",
    ("llama-pipelined-int8", "int8", 7): (
        "46a68881798623637d0d781da619c3151be167c82e4eba83a459a0541833c84d"
    ),
}
_RUN = """
steps = 200
numerics_version = {version}
precision = "{precision}"
batch.sequences = 3
data = {{ files = ["tokens.bin"], dtype = "uint16" }}
optimizer = {{ learning_rate = 3e-3, warmup_steps = 10 }}

[model]
family = "{family}"
engine = "native"
layers = 2
width = 36
heads = 2
kv_heads = {kv_heads}
ffn_width = 75
vocab_size = 131
context_length = 35
"""
_VARIANT_KEYS = """
head_dim = 22
qk_norm = true
attention_bias = true
rope_scaling.factor = 8
rope_scaling.low_freq_factor = 1
rope_scaling.high_freq_factor = 4
rope_scaling.original_max_position_embeddings = 64
"""
_OPTIMIZER_KEYS = {
    "delay": "gradient_delay = 1, gradient_resolution = 4",
    "muon": 'name = "muon"',
    "pipelined": 'name = "muon", momentum = 0.9, ns_steps = 4, gradient_delay = 1',
    "pipelined-int8": 'name = "muon", muon_precision = "int8", gradient_delay = 1, clip_norm = 0.7',
    "clipped": 'name = "muon", ns_steps = 7, clip_norm = 0.3',
}
_AMENDMENTS = {
    # From about step 182, sequences join the pieces that the first length has left.
    "context": {170: "model.context_length = 140"},
    "pipelined-int8": {
        150: 'optimizer.muon_precision = "bf16"',
        160: 'optimizer.muon_precision = "int8"',
    },
    "growth": {190: "batch.sequences = 192", 194: "batch.sequences = 3"},
}
_RECIPE_KEYS = {
    '"uint16" }': '"uint16", document_masking = true, separator_token_id = 1 }\nloss.z_loss = 1e-3',
    "warmup_steps = 10": 'schedule = "wsd", decay_steps = 50, decay_type = "sqrt"',
}


def write_pinned_run(directory: Path, family: str, precision: str, version: int) -> Path:
    """Write a run whose corpus, unlike a NumPy generator's output, is the same in every version."""
    random_bytes = np.frombuffer(blake3(b"tokens").digest(40_000), np.uint8).astype(np.int64)
    tokens = random_bytes**3 * 131 >> 24
    tokens[1::2] = (tokens[::2] * 7 + 3) % 131
    tokens.astype("<u2").tofile(directory / "tokens.bin")
    path = directory / "run.toml"
    family, _, variants = family.partition("-")
    precision, *later_precisions = precision.split("-")
    template = _RUN + _VARIANT_KEYS if variants == "variants" else _RUN
    kv_heads = 1 if family == "llama" else 2
    text = template.format(family=family, precision=precision, kv_heads=kv_heads, version=version)
    text += "pad_token_id = 0\n" * bool(variants and family == "llama" and version > 2)
    for old, new in _RECIPE_KEYS.items() if variants == "recipe" else ():
        text = text.replace(old, new)
    if keys := _OPTIMIZER_KEYS.get(variants):
        text = text.replace("warmup_steps = 10", f"warmup_steps = 10, {keys}")
    for index, later in enumerate(later_precisions, 1):
        text += f'[[amendments]]\nfrom_step = {70 * index}\nprecision = "{later}"\n'
    for step, change in _AMENDMENTS.get(variants, {}).items():
        text += f"[[amendments]]\nfrom_step = {step}\n{change}\n"
    path.write_text(text)
    return path


def compute_checksum(directory: Path, family: str, precision: str, version: int) -> str:
    run = load_run_config(write_pinned_run(directory, family, precision, version))
    run_reference(run, directory / "reference", 1, None)
    return read_steps(directory / "reference")[-1].checksum


if __name__ == "__main__":
    prefix = sys.argv[1] if sys.argv[1:] else ""
    expected = {key: value for key, value in CHECKSUMS.items() if key[0].startswith(prefix)}
    checksums = {}
    for key in expected:
        with tempfile.TemporaryDirectory() as directory:
            checksums[key] = compute_checksum(Path(directory), *key)
        print(ISA, key, checksums[key], flush=True)
    sys.exit(not expected or checksums != expected)
