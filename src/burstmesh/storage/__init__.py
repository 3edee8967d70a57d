"""A peer's durable state: records, votes, gradients and snapshots."""
