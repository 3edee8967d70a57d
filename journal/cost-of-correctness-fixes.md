# What the fixes after 4aa466f6 cost

Each file in [bugs/](bugs) states its own fix's cost, and the sections from [Single fixes](#single-fixes) on have the methods.

## All fixes together

This is the wall time of `burstmesh local --peers 3 --workers 4` without faults, for the 150 steps of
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

At commit daf70fd7, which adds withdrawals of a restarted peer's sums, five pairs with AdamW took 21.8, 25.1, 21.2, 21.5 and 20.5 s at 4aa466f6, and 27.2, 22.8, 22.6, 22.2 and 21.6 s with the fixes.
The medians differ by 5%, which is within the earlier commit's range, and those of the CPU time by 2%.
[One run at full size](time-breakdown-equal-labs.md) has the cost of auditing a pool's first step.

## `prepare`

User and system CPU time of `burstmesh prepare` on local JSON Lines, with the tokenizer and the template of SmolLM2-135M-Instruct and `RAYON_NUM_THREADS=2`. The two commits
ran alternately on the same machine, which other jobs kept at a load of 33 to 50. The text is source code of Python's standard library.

| CPU seconds | 8596c830 | ca1d807d, with the checks of message fields, inputs and stop tokens |
|---|---|---|
| Plain text, 19.5 MB | 19.9, 19.6, 19.8 | 20.2, 20.2, 16.9 |
| 8,000 chats of four messages, 11.2 MB | 16.5, 15.7, 16.1 | 15.4, 15.9, 15.3 |

The medians differ by +2% and -4%, less than the runs of one commit can differ. Both commits wrote the same token files and masks. The messages had no unknown
field, each of which costs a further rendering.

## Single fixes

"With" is commit 86621c8c. "Without" is that commit with the one fix disabled, unless a commit is named. Times of real processes are from a virtual machine with
32 Intel Xeon cores, which other jobs shared. The scripts were not kept, so each row states its scenario.

### Audits in the pool simulator

These are virtual seconds of `PilotPool` in tests/support/faulty_hosts.py. A shard takes 8 s on one thread, and each worker has one core. Where two or three seeds ran,
their figures differed by at most 0.02 s, except in the rows that give two. "Local" workers are on the peer's machine. A repetition is an audit by a worker or by the verifier.

| Fix | Disabled by | Scenario | Without | With |
|---|---|---|---|---|
| [A remote host samples the peer's machine](bugs/peer-machine-samples-itself.md) | No `skipped` audits in `choose_samples` | 3 hosts of 4 workers, 4 local ones, 16 shards, fraction 0.01, 100 steps | Mean 8.16, longest 8.3; 15 repetitions | 8.40, 16.3; 18 |
| [A host's workers take turns](bugs/samples-skip-a-hosts-other-workers.md) | Equal `_get_confirmed_at`, and `is_next_worker` true | The same machines, each with one worker 1.3 times slower, 24 shards, fraction 0.02, 60 steps | 19.43, 32.1; 31 | 18.77, 32.1; 28 |
| [An overdue audit waits for its worker](bugs/delay-leaves-slower-worker-unsampled.md) | `is_next_worker` true | Two open steps, 1 remote and 2 local workers, one 1.3 times slower, 6 shards, fraction 1/6, 60 steps | 23.26, 32.3; 78 | 23.13, 32.3; 78 |
| [A slow host gets more time](bugs/slow-host-never-samples-peer-machine.md) | `extend_local_timeout` false | 4 local workers, 1 remote one that is 12 times slower, 4 shards, fraction 0.01, 200 steps | 9.90, 26.5; 13 | 11.65, 97.2; 16 |
| | | Fraction 0.1, 60 steps | 13.11, 27.3; 30 | 25.15, 97.3; 24 |
| [Independent audits of the newer step](bugs/newer-step-audited-on-its-own-machine.md) | `Eligibility` sees only the step's workers | 2 hosts of 2 workers with memory for one step, 4 local ones with memory for two, 8 shards, fraction 1, 30 steps | 16.60, 24.1; 161 | 16.74, 28.8; 136 |
| | | Fraction 0.05, 60 steps | 12.28, 24.3; 36 | 12.29, 24.3; 30 |
| [Equal bits within a CPU type](bugs/torch-audits-across-cpu-types.md) | Repetitions have no CPU type | 3 hosts of 1 worker, 3 shards, a deterministic custom model, fraction 1, 10 steps | 18.42, 24.0; 30 | 18.42, 24.0; 30 |
| | | Its low bits are random | 18.42, 24.0; 30 | 44.32, 50.1; 72 |
| [The verifier checks an overdue outlier](bugs/overdue-hosts-confirm-each-others-outlier.md) | No `_discard_overdue_repetition` | 2 overdue hosts of 2 workers, 2 shards, one step whose gradients have 8 more bits | 8.26; 2 repetitions | 24.27; 4 |
| [A retry ends no doubt](bugs/retry-ends-doubt-in-killed-workers-chunks.md) | No test of `attempt_count` | 3 hosts of 1 worker, 1 shard with one chunk that is rightly 30 times larger, and its worker is killed at the hold | 9.68; 0 | 17.68; 1 |
| That fix, and [the norm test at a restart](bugs/restarted-assignment-skips-the-whole-norm-test.md), each by itself | The same; no `check_delivered_terms` | 4 hosts of 2 workers, 8 ordinary shards, 40 steps with a kill each, two seeds with 33 restarts of the assignment | Means 16.88 and 19.33; 25 repetitions | The same |
| [A new verifier after a mismatch](bugs/outvoted-verifier.md) | No `replace_process` in `_finish_job` | One host of 3 workers scales its sums by 100, and a launch takes 1 s. The time until the verdict | 19.0 | 20.3 |
| | | One of 3 hosts flips a low bit, fraction 1/3. The sum of the next six steps, in two seeds | 99.5, 108.1 | 108.0, 108.1 |
| [Audits of new machines](bugs/excluded-host-returns-unaudited.md) | No host is excluded | 6 new machines of 1 worker in each step, 6 shards, 5 steps | 8.04; 0 | 16.04; 30 |
| | The saved steps count | The first step of a restarted peer, 3 hosts, 3 shards | 17.55; 1 | 16.67; 4 |
| [A credit's timeout](bugs/frozen-sender-keeps-its-credit.md) | No limit on silent polls | The set-up of its test, with a pause of 7 or 20 s. The sum of five steps | 53.8 | 53.8, and one more link |
| [Giving up the newer step](bugs/newer-steps-doubt-deadlocks-older-step.md) | | The set-up of its test. The time from the kill, or the pause, to the older step's end | Never, by its report | 8.1, or 17.9 |

### New epochs in the mesh model

These are virtual seconds of `ModelMesh` in tests/support/lab_model.py: three labs of 120 cores, 384 shards, and the times of the 355M model. A step without noise takes 20.8 s,
or 17.2 s with the gradient delay. Two figures are for a follower and for the leader as the affected lab.

| Fix | Scenario | Without | With |
|---|---|---|---|
| [An unfinished stream ends its epoch](bugs/unfinished-stream-commits-unchecked.md); "without" is the parent of f13027ab | Mean of 90 steps in three seeds, `noise` 0.1 | 22.40 | 22.40 |
| | `noise` 0.3 | 27.38 | 27.38 |
| | The step in which one lab stops after 10 sums (`StreamingLab`) | 57.5, 58.5 | 64.2, 64.9 |
| [A recovering peer starts new epochs](bugs/restore-forgets-unheard-retraction.md); "without" has no `_retract_inherited_steps` | The six steps around a power loss of 2 s. Mean of five moments within a step | 135.5, 136.2 | 151.0, 151.1 |
| | A power loss of 60 s | 148.2, 148.7 | 163.2, 164.2 |
| | 2 s, with the gradient delay | 126.5, 124.7 | 125.0, 124.0 |
| | 60 s, with the gradient delay | 139.9, 140.0 | 141.7, 141.9 |

One lab's retraction after half of a step made it take 31.2 or 31.6 s, and after three quarters 36.2 or 37.1 s.
In `start_failed_mesh` of tests/mesh/test_divergence.py, the withdrawal of a lasting failure repeated one assignment of 12 shards.

### Spill files, `export` and `fork`

The commands restore step 1 of a reference run of GPT-2 355M from the gradient that 4aa466f6 had stored, on ext4. The three commits ran in turn. For `fork`, the function that reads the cgroup's
memory limit returned 2,048 MiB, so the kernel enforced nothing.

| | Parent of eb26ff97 | eb26ff97, which checks spill files and hashes | 86621c8c |
|---|---|---|---|
| `export --no-tokenizer`, CPU-seconds | 13.5, 15.2, 14.9 | 18.9, 15.9, 17.2 | 15.8, 16.9, 17.1 |
| Its wall time, seconds | 7.8, 13.1, 9.2 | 10.5, 10.6, 11.8 | 10.8, 10.3, 15.1 |
| Its wall time for the demo's model | 0.8, 0.9, 1.3 | 1.1, 1.0, 0.8 | 0.7, 0.6, 0.7 |
| `fork`, CPU-seconds | 14.5, 12.5, 13.2 | 13.1, 13.6, 14.5 | 13.0, 14.0, 14.7 |
| Its wall time, seconds | 9.1, 10.3, 10.1 | 9.0, 9.6, 12.4 | 11.8, 10.2, 10.9 |
| Its largest resident set, MiB | 4,158, 4,151, 4,153 | 2,137, 2,084, 1,973 | 1,970, 2,135, 2,194 |

A lone peer with `--peer-memory 3GiB` and two workers ran six steps of that model once, with 4 sequences of 32 tokens. A wrapper timed its syncs, and sampled its spill files every 50 ms.

- The 311 syncs took 0.74 s together. That includes those of released files, on the reclaimer's thread. The two checks of each step covered 4 to 39 files, and took 0.6 to 100 ms each.
- Freed bytes that were not yet a hole peaked at 876 MB, of 5,673 MB in spill files at that moment. The files' own peak was 5,822 MB.

### Single operations

Times are the CPU time of one thread, and the median of five repetitions of a loop, with the files in the page cache.

| Operation | Demo's model, 0.7M | GPT-2 355M |
|---|---|---|
| `has_lost_claim` with one segment | 0.9 µs | 1.0 µs |
| `is_own_claim_corrupt` | 0.7 µs | 0.4 µs |
| A read of a freed segment's table, and `clear_own` | 11 µs | 170 µs |
| `encode_chunk` and the hash of its result, for all chunks | 0.54 ms | 0.33 s |
| `_check_weights_are_finite` | 0.30 ms | 0.19 s |
| One hash of the weights (three repetitions) | 0.56 ms | 0.28 s |
| `_compute_norm` for one shard, in six and four tasks of two shards | 0.30 to 0.34 ms, 2.2 to 2.8% of the task | 0.15 to 0.22 s, 0.4 to 0.6% |

| Operation that does not depend on the model | Cost |
|---|---|
| `Hello` between workers, without and with the session id | 173 and 218 bytes |
| An empty `withdrawn_failures`; a `failure_id` | 1 byte; 9 bytes |
| `_get_scale` of the outlier test | 0.3 µs |
| `EvidenceReplica`'s tick in a lone member with one exclusion | 2.2 µs |
| Its handling of a heartbeat that names 31 copies; its `_is_outdated` | 10 µs; 6 µs |
| `ForkTag`'s read of `identity`; `check_tag` | 22 µs; 0.16 µs |
| `_find_mesh_ids` for three members | 0.50 ms |
| The hash of a row of 1,025 tokens | 2.1 µs |
| `add_packed` of two wide sums of 4,096 values, before and after cd8c4212 | 154 and 158 µs; 118 and 116 µs |
| `read_record` of the log | 10 µs |
| `HeadComparison` for a link's first heartbeat; for a later one; `list_unresolved_contradictions` with 16 members | 12 µs; 0.2 µs; 2.3 µs |
| `check_mesh_identity` | 22 µs |
| `_thin_checkpoints` with six checkpoints | 0.34 ms |
| `is_snapshot_intact` at 355M parameters, three times, all threads | 1.40, 1.34 and 1.33 s |
| `get_curves` for 10,000 steps, of which 5,000 were missed: the first call without and with reads of the log; later calls | 7.8 and 69 ms; 3 ms |
| The test of `_is_evaluation_step` | 0.2 µs |
| `_compute_loss_weight` for 2,048 sequences, in two steps after an amendment from 1,024 to 2,500 tokens | 42 and 55 ms |
| `describe_files` for 1,000 files, three times, wall time | 0.33, 0.27 and 0.24 s |
| `check_parents` for 1,000 directories | 5.0 ms |
| `detect_reloads` with 1,575 modules | 0.95 ms |
| Reading and hashing the sources of 179 modules, 2.7 MB | 3.5 ms |
| `zero_` of 1,024 offsets | 0.5 µs |
| For examples/custom_model, after a first call: `create_engine`; `create_meta_modules` | 13 ms; 4.7 ms |
| `find_network_host` | 46 µs |
| `get_revocation_attributes` | 82 µs |
| The encoding of `ReceivingPaused` | 22 bytes |

### `prepare` by kind of record

CPU-seconds of `prepare --threads 1`, with the two commits in turn, so each figure has all fixes together. The tokenizer is a BPE of 2,048 tokens, and the text is from Python's
standard library. Unless stated, the input is 4,000 chats of four messages of 300 characters, and the template is ChatML with reasoning, calls and one further field.
The machine's load changed during the runs, so compare the figures of one row only.

| Records | 4aa466f6 | 86621c8c | Ratio of the medians |
|---|---|---|---|
| Ordinary chats | 3.3, 4.9, 5.1 | 6.5, 7.3, 7.2 | 1.4 |
| A greeting, a question and an answer | 2.9, 4.3, 4.2 | 5.5, 6.4, 6.1 | 1.5 |
| Two text parts a message, for a template that takes only strings | 3.7, 5.3, 5.1 | 7.5, 8.7, 8.9 | 1.7 |
| One call with `arguments` | 7.2, 7.6, 7.7 | 9.1, 9.4, 9.8 | 1.2 |
| Its `args` repeat them | 7.3, 7.4, 7.7 | 9.5, 9.8, 10.3 | 1.3 |
| It has only `args`, with a null | 7.3, 7.3, 8.0 | 10.0, 10.2, 10.1 | 1.4 |
| Empty `arguments` beside `extra_content` | 7.4, 5.4, 4.8 | 8.1, 5.6, 6.7 | 1.2 |
| One call after generation tags | 4.9, 4.3, 4.2 | 6.2, 7.0, 6.1 | 1.4 |
| Two unknown fields that the template prints | 4.6, 4.3, 4.7 | 6.8, 6.4, 7.0 | 1.5 |
| `reasoning_content`, repeated in a JSON string of `reasoning_details` | 7.8, 5.7, 5.9 | 8.0, 8.0, 7.9 | 1.3 |
| A prompt token that strips the whitespace of the answers | 3.2, 5.1, 4.4 | 6.7, 7.2, 4.3 | 1.5 |
| 4,000 text pairs of 1,200 characters | 3.3, 4.0, 3.5 | 4.8, 4.0, 4.5 | 1.3 |
| Their prompts end with such a token | 3.1, 5.0, 4.5 | 6.0, 6.4, 3.8 | 1.3 |
| Rendered chats as text, with `--keep-special-tokens` | 2.4, 3.9, 4.0 | 3.2, 4.0, 3.9 | 1.0 |
| 8,000 texts of 1,200 characters | 4.7, 3.9, 5.7 | 4.4, 4.5, 6.1 | 1.0 |
| `--part 1/2` of 2,000 such texts in 0.8 MB of gzip | 1.4, 1.7, 1.7 | 1.4, 2.0, 1.9 | 1.2 |
| 10 more chats for a corpus of 4,001 that 4aa466f6 wrote | 1.1, 1.3, 1.3 | 7.9, 8.0, 6.0 | 6.1 |

### A first start and an export with chats

The corpus is 40,000 of those ordinary chats, with 18.6M training tokens, and the model has the demo's size. The three columns ran in turn.

| CPU-seconds | 4aa466f6 | 86621c8c, corpus of format 4 | 86621c8c, format 5 |
|---|---|---|---|
| `reference --until-step 1` | 1.6, 1.6, 1.5 | 1.2, 1.7, 1.8 | 1.1, 1.7, 1.7 |
| `export` | 1.2, 1.1, 1.1 | 0.7, 1.1, 1.3 | 0.7, 1.0, 1.2 |

In one run of each format under `cProfile`, `record_provenance` took 80 ms for format 4, of which `_scan_answer_stop_ids` took 56, and 24 ms for format 5. `check_new_stream` took 19 and 16 ms.

### Commands and starts

Wall times in seconds, for a mesh of three peers on one machine and a model of the demo's size. The two commits ran in turn, so each figure has all fixes together.

| | 4aa466f6 | 86621c8c |
|---|---|---|
| `invite` | 0.5, 0.7, 1.4 | 0.7, 0.8, 1.0 |
| `invite --withdraw` of an unused token | 0.5, 0.8, 0.9 | 0.7, 0.8, 1.1 |
| `invite --withdraw` of a used token | 1.2, 1.2, 1.7 | 1.0, 1.4, 1.7 |
| `join` | 1.0, 0.9, 1.1 | 0.8, 0.8, 1.2 |
| `members add` | 0.8, 0.8, 2.6 | 0.6, 0.9, 1.5 |
| `credential --output` | 0.8, 0.8, 0.6 | 0.6, 1.5, 1.0 |
| `credential --revoke` | 0.8, 0.8, 0.5 | 0.7, 1.7, 1.1 |
| From the first start of the peers and of the only pilot to step 1 | 4.2, 3.6, 4.1 | 4.4, 4.3, 4.3 |
| From the start of that pilot and its peer, in a renamed directory, to the next step | 13.4, 13.8, 13.5 | 13.7, 14.3, 14.3 |

`reference --until-step 0` of examples/custom_model took 15.6, 11.1 and 11.9 s at the parent of 792148f9. At that commit, whose probes run in turn, it took 24.7, 17.2 and 15.2 s.
