"""Continues a prompt with a stored run's model, and the tokenizer that its export would have."""

import logging
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME
from burstmesh.config.run import RunConfig
from burstmesh.data.parallel import get_core_count
from burstmesh.data.tokenizer import load_tokenizer
from burstmesh.directory.amendments import get_trained_run
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.relocation import relocate_stored_run
from burstmesh.errors import InputError
from burstmesh.generation.decoder import Decoder
from burstmesh.kernels.threads import set_thread_count
from burstmesh.model.huggingface.provenance import Provenance, hash_tokenizer, read_provenance
from burstmesh.model.huggingface.separator import iterate_prepared_corpora
from burstmesh.model.huggingface.tokenizer import export_tokenizer, find_tokenizer_source
from burstmesh.model.native.workspace import get_thread_product_bytes
from burstmesh.model.stage import Floats
from burstmesh.storage.reader import StoredRun

MAX_THREAD_COUNT = 8
"""A token reads all weights once, so further threads only wait for the memory."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Sampling:
    max_tokens: int
    temperature: float
    """0 selects the most probable token."""
    top_k: int
    seed: int | None


def sample_token(logits: Floats, sampling: Sampling, generator: np.random.Generator) -> int:
    if not np.isfinite(logits).all():
        raise InputError("the model's logits are not finite; use an earlier kept --step")
    ids = np.argsort(-logits, kind="stable")[: sampling.top_k or None]
    noise = sampling.temperature * generator.gumbel(size=len(ids))
    return int(ids[np.argmax(logits[ids] + noise)])


def generate_text(
    path: Path, step: int | None, prompt: str, sampling: Sampling, tokenizer_source: str | None
) -> Iterator[str]:
    """Yield `prompt`, and then each piece of its continuation by the kept `step` under `path`."""
    relocate_stored_run(stored := StoredRun(path))
    if stored.identity.run.model.family == "custom":
        raise InputError(f'{path} has model.family = "custom", which the native engine cannot run')
    with limit_command_memory(path):
        state = stored.restore_kept_state(step).state
        weights = state.weights
        state.release_arrays()
        run = get_trained_run(path, state.run.apply_model_amendments(state.step), state.step)
        provenance = read_provenance(path, stored.identity.fingerprint) or Provenance()
        tokenizer, stop_ids = _load_trained_tokenizer(run, provenance, tokenizer_source)
        ids, model = tokenizer.encode(prompt).ids or stop_ids[:1], run.model
        if not 0 < len(ids) <= model.context_length:
            raise InputError(
                f"--prompt has {len(ids)} tokens; expected 1 to model.context_length = "
                f"{model.context_length}"
            )
        if max(ids) >= model.vocab_size:
            raise InputError(
                f"--prompt has token id {max(ids)}, outside model.vocab_size = {model.vocab_size}"
            )
        logger.info("sampling from step %d", state.step)
        thread_count = min(get_core_count(), MAX_THREAD_COUNT)
        workspace_bytes = get_thread_product_bytes(model.width)
        set_thread_count(threading.current_thread(), thread_count, workspace_bytes)
        yield prompt
        decoder = Decoder(model, state.layout, weights)
        # A padded vocabulary has ids that the tokenizer lacks.
        id_count = max(tokenizer.get_vocab().values()) + 1
        yield from _decode_pieces(
            tokenizer, ids, _sample_ids(decoder, ids, id_count, stop_ids, sampling)
        )


def _sample_ids(
    decoder: Decoder, ids: list[int], id_count: int, stop_ids: list[int], sampling: Sampling
) -> Iterator[int]:
    generator = np.random.default_rng(sampling.seed)
    for _ in range(sampling.max_tokens):
        if decoder.is_full:
            logger.warning("stopping at model.context_length = %d", decoder.length)
            return
        ids = [sample_token(decoder.append_tokens(ids)[:id_count], sampling, generator)]
        if ids[0] in stop_ids:
            return
        yield ids[0]


def _decode_pieces(
    tokenizer: Tokenizer, prompt_ids: list[int], new_ids: Iterator[int]
) -> Iterator[str]:
    """A token's text can depend on its predecessors, and can end within a character."""
    ids, length = list(prompt_ids), len(tokenizer.decode(prompt_ids))
    for token_id in new_ids:
        ids.append(token_id)
        if text := tokenizer.decode(ids)[length:].rstrip("\ufffd"):
            length += len(text)
            yield text
    yield tokenizer.decode(ids)[length:]


def _load_trained_tokenizer(
    run: RunConfig, provenance: Provenance, override: str | None
) -> tuple[Tokenizer, list[int]]:
    """Also return the ids that end a document."""
    try:
        if not (source := override or find_tokenizer_source(run, iterate_prepared_corpora(run))):
            raise InputError("the run names none")
        if not override and provenance.tokenizer_digest not in (None, hash_tokenizer(source)):
            raise InputError("it gives other ids than it did when the run began")
        with tempfile.TemporaryDirectory() as name:
            settings, formats = provenance.base_generation or {}, provenance.source_formats
            exported = export_tokenizer(
                run, source, Path(name), None, settings, {}, formats, bool(override)
            )
            if not (path := Path(name, TOKENIZER_FILE_NAME)).exists():
                raise InputError(f"{source} has no {TOKENIZER_FILE_NAME}")
            stop_ids = exported.token_ids["eos_token_id"]
            return load_tokenizer(str(path)), [] if stop_ids is None else np.ravel(
                stop_ids
            ).tolist()
    except InputError as error:
        raise InputError(f"cannot load the tokenizer: {error}; name one with --tokenizer") from None
