"""The peer process and the single-process reference run."""
