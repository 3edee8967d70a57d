"""Run and peer settings."""
