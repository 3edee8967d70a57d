# Amendments and forks

## The problem

At 5307996 nothing could change after step 1, not even `steps`. A diverged run repeated its error at
every start. The documented way out, export and `init_from`, restarted the data order and lost Adam's
moments. One pass over the target corpus takes four months, so no real run would have survived.

Only the chosen options below were built. The others were rejected on paper, for the reasons given.

## When an amendment commits

| Option | Outcome |
|---|---|
| In a record at least two steps before `from_step`, because step k+1 starts before k commits | The first plan. It fails in the three commonest cases: a finished run has no next record, and a fork or a stopped `local` mesh wants `from_step` to be the very next step. Each needed a second way to agree |
| In the record of `from_step` exactly | Records would be a function of the config alone. But the approvers must be up at that moment, weeks later, and operators get no confirmation before |
| **In the next record, whatever `from_step` is** | Chosen. One mechanism covers all cases |

The price is speculation. A peer works with the list that it expects the next record to hold: that of a
known record, else the leader's, else one that a majority approves. Step ids and plans carry a
`settings_id`, and work with another id is dropped. That is needed for safety: an owner that believes in
4 shards would take the sum of shards 0 to 3 of 8 for a finished chunk. Paxos preserves the list along
with the gradient, so a wrong expectation costs only the work on the steps whose settings differ.

A finished mesh has no leader, so there every peer counts approvals. A peer that was away and thinks the
run finished learns otherwise from any heartbeat with a later committed step.

## What a record holds

**Superseded in part:** an approval names its base step, not a list ([approvals.md](approvals.md#naming-the-state)).

- **The whole list, in every record**, not the new amendments in one. The first design indexed changes as
  the log does for members. Then one corrupt entry of a reference run would have silently lost an
  amendment. Now a snapshot's or a gradient's own record gives its settings, and there is no index.
  Abbreviated records keep only the batch size, so the archive stays small.
- **A list replaces the list.** With appending only, a cooldown committed for step 400,000 would have
  blocked any amendment of step 10,000, and a fork could not have dropped the amendment that ruined its
  parent. An approval names the list that its operator saw, so a stale one revokes nothing.
- **Inside `fingerprint`.** A twelfth field would have changed every record's hash: msgspec 0.23 ignores
  `omit_defaults` for array-like structs. Opaque bytes also keep the hash independent of later fields.
- **Digests, not locations.** Labs' paths differ, so approvals are compared by the digest of an added
  source. The record carries one approver's paths as a default for labs that did not approve.

## Numerics

State k includes the quantum exponents of step k+1, which depend on the batch size. Using the batch of
step k+1 would have made a state depend on an amendment that is not decided yet, and every change of
expectation would have needed a pass over the state. So the quantum uses the batch of step k. For the one
step after a change from B to B', it is off by sqrt(B'/B): a factor of 2 for a batch four times as large,
against a resolution of 16. That is computed, not measured.

`betas` and `eps` cannot be amended, since the bias correction and the stored quanta assume constants.
Workers get the batch size with each attempt, and the loss scale moved from the engine to the open stage,
so no worker is relaunched.

## Mixtures

**Superseded** for new runs by the Huffman tree of [numerics-version-3.md](numerics-version-3.md#mixtures).

| Option | Outcome |
|---|---|
| A seeded random draw | Proportions hold only on average, and a source's position needs all earlier draws |
| Largest remainder within each batch | The rounding error repeats in every step: a weight below 1 / (2 x batch) gets nothing |
| Greedy by the largest deficit | Exact, but sequential: a billion draws to find step 500,000 |
| **Sainte-Laguë order: draw j of a source is due at (j + 1/2) / weight** | Chosen. Exact after every period, independent of the batch size, and any draw is found in O(k log k) for k sources |

## Forks

A fork keeps its parent's fingerprint and records, so it reproduces the parent's checksums and `verify`
compares the two. What separates them is `fork_id` in the handshake. It lives in `founders.toml`, which
outlives a deleted data directory and reaches labs that join later, and in the data directory, so the
parent's data cannot be copied under a fork. It is a hash of the parent's id, the step and `--name`, not
a random number, because labs fork separately.

A lab that does not keep the step gets the log without a state. With an empty directory, enough such labs
could have formed a quorum at step 0.

## The last healthy step

The first rule took the last step whose loss was within 10% of the lowest running median. On a three-lab
run whose warm-up rose too high, it named step 92: one easy batch, long after the loss had left 3.4 for
4.4. Now the running median must be within that bound too.

## How it was checked

The simulator's operators approve lists by minorities and majorities, in time and too late, extend
finished runs, and fork. Its fake tokens and tags depend on the settings, so outdated work shows as a
wrong sum. 300 seeds on 3 and 5 peers, with 1,652 proposed lists, 283 forks and 300 extensions among
kills, partitions, disk damage and changes of members, gave no violation. It finds both planted bugs: a minority that amends, and tokens that survive an amendment.
It does not model the handshake, so only a test on real processes shows that fork and parent refuse each
other. A three-peer mesh that 5307996 ran to step 18 resumed to step 24 with the record hashes of
5307996's reference run, and was then amended and forked.
