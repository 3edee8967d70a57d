# Muon's clipped steps

## Problem

On four real labs, Muon's gradient norm stayed at 17 to 32 times `clip_norm` ([four-labs.md](four-labs.md)). That had two costs.

- The quantum followed the clipped gradient, so each value had 4 to 5 more bits: 1,310 to 1,520 MB into a peer, against 970 without clipping.
- The clipping factor needs every chunk and enters the momentum, so no direction could be computed during the gather.

## The quantum

| Option | Finding |
|---|---|
| Muon's mean square follows the unclipped gradient at a bounded rate | It leaves the embeddings, a seventh of the values, as they are. It also falls by only 2.5% a step, while the norm falls from 30 to 1, so those steps would be noisy |
| **Version 3's `clip_factor`, which takes step 1's value at once** | It covers every tensor, rises at once when the norm falls, and is already in the state |
| A factor that never falls | It is immune to any spike, but one small gradient would cost bits for the rest of the run |

Version 3's decay of 0.99 left an error of 33% after a spike of 200 steps. With 0.998, that spike coarsens the quantum 1.5 times.
The floor of 1/32 bounds the noise of step 2 if step 1's gradient is abnormally large. AdamW keeps its checksums, and so its bits.

## The direction

| Option | Finding |
|---|---|
| Muon's matrices are not clipped, or each by itself | A spike would stay in the momentum |
| The previous step's factor for everything | The same, for a spike's first step |
| `clip_factor` for the direction only | During a spike it is far too large, which would remove the momentum from the direction just then |
| Each matrix's running share of the norm | The best estimate, but the total needs every chunk of the previous step's application |
| **The direction limits the matrix's gradient to its usual clipped norm** | The stored momentum keeps the exact factor, so an estimate affects one direction only |

Only the choices in bold were built. A run that never clips keeps its checksums.
