"""Mutual TLS, frames and links."""
