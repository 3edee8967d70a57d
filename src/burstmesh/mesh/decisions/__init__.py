"""Operators' decisions: their commands, the state that the log gives, and their submission."""
