"""An independent fault driver and checker that uses only burstmesh's command line."""
