# One corpus from many jobs

`prepare` needed about a week for 2 TB on four cores. Its batches end by the count of all earlier
characters, and its files by the count of all earlier tokens, so no job knows where its files begin.

| Design | Why not, or what it costs |
|---|---|
| Cut the files by input position instead | No joining, but other files than before: a lab that prepares its copy again would get another digest than its run has. Not built |
| Every job reads all text, and tokenizes every Nth batch | N reads of 2 TB. Kept only within a file that cannot be entered in the middle |
| **Jobs store tokens with each passage's length and hash; the last one cuts them** | Twice the disk space for a while, and a serial copy |

On 110 MB of Python source (JSON Lines, gzip, Parquet and plain text; GPT-2's tokenizer; a busy shared
machine), the previous release, one job and four concurrent jobs wrote equal token files. Joining took
1.3 s of about 95 core-seconds, in one run. At that rate it takes 6 hours for 2 TB, so beyond about 25
jobs of 4 cores it is the longer phase. It could be spread over the jobs, once all indices exist.
A single job on 14 MB took 5.0, 5.2 and 4.8 s before, and 5.5, 4.9 and 4.8 s after, alternating.

## No locks

Cluster file systems often lack `flock`, and a lock file outlives a killed job. So every write is
idempotent: chunks are named by their text, indices by the plan, and a joining job saves only the final
state. Two jobs may join at once; one whose chunks vanish finds the corpus finished. A state file written
at the start, as a single job does, could replace the final one, so the directory of shares marks the
output as ours instead. Naming chunks by text also keeps most of them when one input is corrected.

The hash of a batch covered its text in one message, which no job has. It is now a hash of the passages'
hashes. Parts that were recorded before keep the old hash, so they are not tokenized again.

## Added inputs

A token file may be in use, so the last, short one is not refilled: added inputs begin a new sequence.
The files then differ from those of one command over all inputs. A lab that prepares its own copy repeats
the same commands. A glob may sort a new input before old ones, so `prepare.json` lists the inputs.

## Files as people save them

35 variants of a JSON Lines file, each as one job and as five, with and without `--skip-malformed`: jobs
and the single command always agreed, and none crashed. Six are refused without the option. Variants that
change the text give other tokens, on purpose.
