"""Recognition of tokenizers whose ids cannot change if a text is divided before a word's space.

These need no windows (data/passages.py), which take twice as long: journal/input-faults.md.
"""

import json

from tokenizers import Tokenizer

_SPLIT_PATTERNS = [
    rf"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{{L}}\p{{N}}]?\p{{L}}+|{digits}"
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
    for digits in (r"\p{N}", r"\p{N}{1,3}")
]
"""Those of Qwen and Llama 3. As with GPT-2's, no match has a space after a visible character."""


def is_divisible_between_words(tokenizer: Tokenizer) -> bool:
    content = json.loads(tokenizer.to_str())
    pre_tokenizer = content["pre_tokenizer"] or {}
    *steps, last_step = pre_tokenizer.get("pretokenizers") or [pre_tokenizer]
    splits = [step for step in steps if step["type"] != "Digits"]
    known_splits = [
        {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}
        for pattern in _SPLIT_PATTERNS
    ]
    return (
        content["normalizer"] in (None, {"type": "NFC"})
        and last_step.get("type") == "ByteLevel"
        and not last_step["add_prefix_space"]
        and bool(splits or last_step["use_regex"])
        and all(step in known_splits for step in splits)
        and not any(
            " " in token["content"] or token["lstrip"] or token["rstrip"]
            for token in content["added_tokens"]
        )
    )
