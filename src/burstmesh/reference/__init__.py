"""The run on one machine, and the verification of stored runs against it."""
