"""Joining with a token: the inviter's service, the new lab's client, and the founders' wait."""
