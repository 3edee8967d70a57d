"""Scenarios on separate machines: one command for each machine, and no shared files."""
