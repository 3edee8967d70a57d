"""A peer's side of its worker pool: scheduling, reduction and launchers."""
