"""The systems that `box` compares burstmesh with."""
