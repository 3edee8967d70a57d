"""Local meshes, fault injection, the simulator, the checkers and the roofline."""
