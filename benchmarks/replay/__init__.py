"""The recorded run of sixteen uneven labs, in the simulator."""
