"""Fault-tolerant, bit-reproducible language model training on disposable CPU workers."""
