"""A deterministic discrete-event simulator that runs the real peer and worker state machines."""
