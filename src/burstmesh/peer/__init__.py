"""The peer process, the reference run, verification and monitoring."""
