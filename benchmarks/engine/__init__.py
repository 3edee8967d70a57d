"""The `engine` scenario."""
