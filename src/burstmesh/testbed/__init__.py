"""Fault injection, the simulator, and the checkers of the promises."""
