# Monitoring, command times and packaging

## Phases of a step

Stages overlap, so adding up the time that each is busy gives more than the step. Instead five events
cut the interval between two commits, each clamped to follow the one before. The parts add up to the
step by construction, and work that was hidden behind other work counts as zero, which is the question
that an operator asks. The price is that `exchange` can't tell a slow link from another lab's slow
pool; that lab's own `pool` phase does.

The first report showed the demo's loss jumping from 6.4 to 8.58 for one step, which looked like a
numerics bug. Plain PyTorch on the same batches gave 8.61 at the same step. It was the learning rate.

## Endpoints and files

The HTTP threads read the status through the peer's own Unix socket, and not from its objects. That
needs no locks, and a stuck event thread makes `/health` fail instead of repeating an old answer.

TensorBoard's writer would bring in protobuf, gRPC and Werkzeug for three message fields. Encoding them
directly takes 50 lines, and the tests read the files back with TensorBoard's own reader. The JSON
lines and event files grew by 730 bytes a step in the demo.

## Each command on small and large input

Small is a model of 30k parameters. Large is the 355M model, a sparse 2 TB corpus with its manifest, 16
members, and a log of 50,000 steps (1.3 GB). One run each, at a load average above 100 on 32 cores, so
CPU seconds are shown.

| Command | Small | Large |
|---|---|---|
| `batch` | 1.4 | 2.5 |
| `init` | 1.5 | 7.7 (writes 16 manifests) |
| `reference --until-step 0` | 1.4 | 14.5 |
| `export` | 2.3 | 22.4 (writes 1.4 GB) |
| `verify` at step 0 | 1.7 | 3.8 |
| `log` | 1.8 | 5.5 |
| `report` | 2.3 | 5.9 |
| `prepare` | 1.8 | 42 (70 MB of text) |

Two things stood out.

- The largest gap was any command that had to build the manifest: 8 GiB took 9 s on eight threads,
  three times longer than on one. See [corpus-manifest.md](corpus-manifest.md).
- A command that does nearly nothing used more CPU time than wall time. Importing NumPy starts one
  OpenBLAS thread for each core, and they spin. With one thread, `log` on a tiny run went from 1.69,
  1.04 and 0.87 s to 0.75, 0.57 and 0.64 s of wall time, in alternating runs. Every peer paid that too.

`export` spends more than half of its time in the kernel, on fresh pages and on the write. It runs
once, so it was left.

## The reference run: processes instead of threads

With 32 threads, `reference` kept 7 to 11 cores busy on the 30M model and 18 at context 1,024. On the
1M model it kept 2 busy, and 8 threads were as fast as 32.

The first guesses were a kernel that holds the GIL, and packing under the per-chunk locks. Both were wrong:
every kernel releases the GIL, and py-spy showed the threads waiting to take it back after `multiply`
and `quantize_gradient`, not at the locks. Page faults were not the cause either, since steps without any were
as slow. A 30M shard causes 570 context switches and a 1M shard 137, and the whole process managed
13,000 and 25,000 a second. That is 40 to 80 µs for each hand-over, presumably because the
interpreter's state moves to another core each time.

| Option | Outcome |
|---|---|
| Fewer, larger kernel calls | Not built: it would move the stages into C for the sake of one command |
| Processes that return their sums through pipes | Not built: 32 sums of about 40 MB a step would pass through the parent |
| A fork for each step | Not built: the arenas' first page faults take over 2 s, and every step would repeat them |
| **Processes forked once, with the weights and sums in shared memory** | Chosen. They are forked before the state is loaded, so that the update in place copies no pages |

Zen 5 with 32 idle cores, three alternating runs each, with equal checksums:

| Model, sequences | Measured | 32 threads, s | 32 processes, s |
|---|---|---|---|
| 30M, 112 | Step 3 | 4.63, 4.39, 4.75 | 2.27, 2.30, 2.30 |
| | The whole run of 3 steps | 19.2, 18.7, 17.5 | 10.4, 11.5, 10.0 |
| 1M, 2,048 | Step 2 | 11.36, 9.73, 10.03 | 0.59, 0.59, 0.63 |
| | The whole run of 2 steps | 23.6, 21.4, 21.2 | 2.1, 1.8, 2.0 |

At context 1,024 with 128 sequences, step 2 went from 7.3 to 5.2 s in one run each. The 30M step is 28 tasks of
four shards of 0.5 s, and then the update on one core, so little remains. The cost is system time: 29 to
56 s instead of 9 to 11 s for the 30M run, presumably for 32 address spaces' page faults at once.

## Packaging

`make demo` worked in every development environment and failed in a fresh one. transformers, which the
tests install, bounds the version of tokenizers; without it pip chose tokenizers 1.0, which has no
`trainers` module. The dependency now has its own bound, and CI runs the main job from a wheel in an
environment without extras. The same script, and a direct `pip install git+file://...`, also passed as
the user `nobody` with Debian's Python, where the caps fall back to a hard rlimit.
