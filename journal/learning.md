# What Muon, the delay and a lower resolution cost in tokens

## Problem

A change of the arithmetic counts only net of the tokens that it needs for the same held-out loss. `benchmarks/learning` measures that.
