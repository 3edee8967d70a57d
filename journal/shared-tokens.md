# Labs without a corpus, and tokens between labs

## Problem

Every lab needed 1.3 TB of tokens or a server, even one that only votes, although a step of the recipe has 2M tokens. And when a plan moved shards,
their new lab read a remote corpus again. Binding shards to labs late would make that the usual case.

## Options

| Option | Verdict |
|---|---|
| Members serve byte ranges, and the lab checks blocks against its manifest | It trusts nobody, and needs no second reader. But a block is 32 sequences long, so a step would move 134 MB or more in place of 8.4, and late binding could not reuse it |
| The leader reads the step, and broadcasts it with the plan | The leader may have no copy, and its uplink would carry 16 times the bytes |
| Fixed groups of rows, like chunks | A lab with a remote corpus would read whole groups at both ends of its range |
| Any set of rows, requested when a plan or a repetition needs it | Chosen. Plans come a step ahead, so that is the read-ahead, and nothing is pushed |

The first three were rejected by reasoning. Tokens travel as the pool's int32 rows, which carry the masks and the loss weight: 16-bit ids would save
0.26 MB of a lab's 0.5 MB, beside hundreds of MB of sums.

A lab without a copy is only a lab whose own read always fails, so a missing file or a corrupt block gets the same repair. A server sends only rows that it has read itself.
Otherwise two digests could come from one read. For the same reason a repetition for another lab reads its rows again.

The per-step store of rows replaced three caches: the contribution's tokens and hashes, and the corpus's remote rows and loss weights. A masked read
now returns the whole batch that it has read for the weight.

## What failed

- A conflict of two digests was first remembered by its fetch. In the simulator the good member then left, a revised plan asked for another range, and the faulty
  member's rows were accepted alone. A member now stays disputed until another confirms one of its digests.
- Labs first announced in heartbeats which remote rows they had read. Real runs still made 1.01 to 1.08 requests a sequence, since a plan is often revised within 50 ms,
  before any heartbeat. The plans already say who reads: the first lab to which a shard was assigned. That also removed the announcement.
- Waiting for the second digest with a timeout alone would cost that timeout in every short step, if a member's disk hangs. It is now awaited once a minute.
- A corrupt block used to stop its peer. That would take away one of two copies, so the peer now stops only if no member can read the rows.
- Alternating runs cannot resolve 3% on a shared machine, and neither could two meshes at once: the one that started second always won.

## Measurements

Five labs, of which two or all have the corpus. The real runs are `benchmarks.mesh_corpus`, on three cores of a machine with a load of 40.

| Method | Five copies | Two copies | Ratio |
|---|---|---|---|
| Real, alternating, tokens/s | 21,720; 25,017; 27,216; 25,568 | 23,872; 23,544; 26,653; 24,005 | 0.985 of the means |
| Real, both at once on 32 idle cores, twelve pairs; mean tokens/s | 27,464 | 27,161 | 0.944, 0.974, 0.981, 0.981, 0.986, 0.993, 0.995, 0.995, 0.995, 1.000, 1.003, 1.021 |
| Real, both at once, tokens/s | 13,816; 13,997; 14,238 | 14,249; 12,766; 15,214 | 1.03, 0.91, 1.07. Equal meshes: 1.02 |
| The real mesh code with modelled pools and the recipe's times, three seeds, seconds a step | 23.77; 24.15; 23.88 | 23.78; 24.17; 23.86 | 0.999 to 1.001 |
| The same with `gradient_delay = 1` | 18.63; 17.98; 17.75 | 18.62; 18.02; 17.76 | 0.998 to 1.001 |

For a step of 2,048 sequences, a server spends 7 ms of CPU on hashes and 5 ms on replies to 16 labs. A lab spends 3 ms on its 128 rows.

Without sampled audits, three labs with a remote corpus made 1.002 requests a sequence in each of three runs of 150 steps. The excess is the gate's repetitions.

## What remains

- With masks, each lab that has a remote copy still reads the whole batch. One reader could pass on the count of targets.
- For late binding, some lab must read the unassigned shards ahead. `TokenSupply.set_needs` takes any range, and `StepRows.readers` says whom the others ask.
- `export` in a lab without a copy needs `--tokenizer`, if the tokenizer lies in the corpus.
