"""Disturbances under which goodput can fall far below what the remaining capacity allows."""
