"""The checks of `burstmesh doctor`."""
