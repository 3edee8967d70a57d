"""Operators' decisions. Whoever holds the directory's lock is their only writer."""
