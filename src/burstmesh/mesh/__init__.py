"""The protocol among peers: plan, all-reduce, commit, recovery and catch-up."""
