"""The directory of a peer or a reference run: creation, startup, approvals and forks."""
