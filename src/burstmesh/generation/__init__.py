"""Samples text from a committed step, without PyTorch."""
