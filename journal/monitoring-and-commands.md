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

## Packaging

`make demo` worked in every development environment and failed in a fresh one. transformers, which the
tests install, bounds the version of tokenizers; without it pip chose tokenizers 1.0, which has no
`trainers` module. The dependency now has its own bound, and CI runs the main job from a wheel in an
environment without extras. The same script, and a direct `pip install git+file://...`, also passed as
the user `nobody` with Debian's Python, where the caps fall back to a hard rlimit.
