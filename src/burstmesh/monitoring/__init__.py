"""A peer's status, step metrics and timeline."""
