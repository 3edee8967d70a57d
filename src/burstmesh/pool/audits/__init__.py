"""How a pool finds the hosts that miscompute: canaries, and repetitions of real tasks."""
