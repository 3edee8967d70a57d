"""Recognition of tokenizers whose ids cannot change if a text is divided before a word's space.

These need no windows (data/passages.py), which take twice as long: journal/input-faults.md.
"""

import json
from typing import Any

from tokenizers import Tokenizer, normalizers

_SPLIT_PATTERNS = [
    rf"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{{L}}\p{{N}}]?\p{{L}}+|{digits}"
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
    for digits in (r"\p{N}", r"\p{N}{1,3}")
]
"""Those of Qwen and Llama 3. As with GPT-2's, no match has a space after a visible character."""


def list_pre_tokenizers(tokenizer: Tokenizer) -> list[dict[str, Any]]:
    """Return the JSON of each step, or [{}]. `to_str` would also serialize the vocabulary."""
    component = tokenizer.pre_tokenizer
    content = {} if component is None else json.loads(component.__getstate__())
    return content.get("pretokenizers") or [content]


def is_divisible_between_words(tokenizer: Tokenizer) -> bool:
    *steps, last_step = list_pre_tokenizers(tokenizer)
    splits = [step for step in steps if step["type"] != "Digits"]
    known_splits = [
        {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}
        for pattern in _SPLIT_PATTERNS
    ]
    return (
        isinstance(tokenizer.normalizer, normalizers.NFC | None)
        and last_step.get("type") == "ByteLevel"
        and not last_step["add_prefix_space"]
        and bool(splits or last_step["use_regex"])
        and all(step in known_splits for step in splits)
        and not any(
            " " in token.content or token.lstrip or token.rstrip
            for token in tokenizer.get_added_tokens_decoder().values()
        )
    )
