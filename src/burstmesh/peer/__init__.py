"""The peer: its pool and mesh node, assembled and run as a process."""
