"""Benchmark scenarios. Run one with `make bench SCENARIO=name`."""
