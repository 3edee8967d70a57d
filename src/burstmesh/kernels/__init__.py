"""The C module and its bindings."""
