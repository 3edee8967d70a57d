"""Token files, the corpus manifest and the sampler."""
