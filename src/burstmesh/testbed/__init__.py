"""Local meshes, fault injection, the simulator and the checkers."""
