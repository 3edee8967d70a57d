"""Tokens to equal held-out loss, for each optimizer, delay, resolution and precision."""
