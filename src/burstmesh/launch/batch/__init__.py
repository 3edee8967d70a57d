"""The `slurm` and `htcondor` launchers, which submit pilot jobs to a batch system."""
