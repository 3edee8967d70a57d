# What the fixes after 4aa466f6 cost together

Each file in [bugs/](bugs) has its own fix's cost. This is the wall time of `burstmesh local --peers 3 --workers 4` without faults, for the 150 steps of
examples/demo.toml, on an otherwise idle virtual machine with 32 AMD EPYC cores. The two commits ran alternately.

| Seconds | 4aa466f6 | With the fixes of identifiers, audits, spill files and numerics |
|---|---|---|
| AdamW | 21.0, 22.1, 24.7 | 21.4, 26.7, 25.3 |
| Muon with the gradient delay, at its default resolution | 27.1, 28.4, 32.0 | 30.1, 36.1, 33.5 |

The medians differ by 15% and 18%. In the second run with the fixes, the virtual CPUs waited 46 s for their host, against at most 6 s in the others. The other
two pairs differ by 2 to 3% with AdamW, and by 5 to 11% with Muon. The model has 0.7M parameters, so this says little about 355M.
