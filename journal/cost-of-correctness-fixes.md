# What the fixes after 4aa466f6 cost together

Each file in [bugs/](bugs) has its own fix's cost. This is the wall time of `burstmesh local --peers 3 --workers 4` without faults, for the 150 steps of
examples/demo.toml, on an otherwise idle virtual machine with 32 AMD EPYC cores. The two commits ran alternately.

| Seconds | 4aa466f6 | With the fixes of identifiers, audits, spill files and numerics |
|---|---|---|
| AdamW | 21.0, 22.1, 24.7 | 21.4, 26.7, 25.3 |
| Muon with the gradient delay, at its default resolution | 27.1, 28.4, 32.0 | 30.1, 36.1, 33.5 |

The medians differ by 15% and 18%. In the second run with the fixes, the virtual CPUs waited 46 s for their host, against at most 6 s in the others. The other
two pairs differ by 2 to 3% with AdamW, and by 5 to 11% with Muon. The model has 0.7M parameters, so this says little about 355M.

The same comparison at commit 6be42e12, which adds the later fixes of audits, storage and pilots:

| Seconds | 4aa466f6 | 6be42e12 |
|---|---|---|
| AdamW | 19.0, 18.4, 33.2, 21.9 | 21.0, 20.6, 32.1, 23.7 |
| Muon with the gradient delay | 24.4, 24.8, 46.0, 28.2 | 25.6, 30.3, 38.1, 29.1 |

The medians differ by 9% and 12%, which is within the earlier commit's range. In the third pair, the virtual CPUs waited over 140 s for their host.

At commit 3da4a9f3, which adds a peer's checks of its own inputs and further limits on outliers:

| Seconds | 4aa466f6 | 3da4a9f3 |
|---|---|---|
| AdamW | 24.5, 19.6, 25.8 | 24.9, 26.6, 26.4 |
| Muon with the gradient delay | 31.8, 37.9, 31.3 | 28.3, 35.0, 32.8 |

The medians differ by 8% and 3%, and single runs of one commit by up to 32%.
[One run at full size](time-breakdown.md) has the cost of auditing a pool's first step.

## `prepare`

User and system CPU time of `burstmesh prepare` on local JSON Lines, with the tokenizer and the template of SmolLM2-135M-Instruct and `RAYON_NUM_THREADS=2`. The two commits
ran alternately on the same machine, which other jobs kept at a load of 33 to 50. The text is source code of Python's standard library.

| CPU seconds | 8596c830 | ca1d807d, with the checks of message fields, inputs and stop tokens |
|---|---|---|
| Plain text, 19.5 MB | 19.9, 19.6, 19.8 | 20.2, 20.2, 16.9 |
| 8,000 chats of four messages, 11.2 MB | 16.5, 15.7, 16.1 | 15.4, 15.9, 15.3 |

The medians differ by +2% and -4%, less than the runs of one commit can differ. Both commits wrote the same token files and masks. The messages had no unknown
field, each of which costs a further rendering.
