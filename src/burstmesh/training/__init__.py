"""Shard sets, fixed-point partials, the optimizer and the step record."""
