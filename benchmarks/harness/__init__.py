"""What the scenarios share: workloads, measurement from outside, and the report."""
