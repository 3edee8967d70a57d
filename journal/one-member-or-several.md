# One member or several, for life

## The problem

Five known issues of commit 123f9b9 came from runs that changed to or from one member, and from how a lone member repaired itself.

- A backup from a run's lone period needs nobody's reply, so it commits a second history. No file tells it from a true lone member.
- After a lost gradient, a lone member moved its later records to `log-discarded`, and decided those steps again. Their
  amendments had to survive in a side file and in the vote. Where they did not, a reported step got another checksum.
- Steps before a change of members could not be discarded, so a second repair recomputed them against their hashes.
- A lost majority had no way out but `--trust-disk`, which helped only if enough disks remained.

## Options

| Option | Result |
|---|---|
| Keep growth in place, and notify old backups | What 123f9b9 did. The backup commits until a member can dial it |
| Refuse the change, and fork with other members | Chosen. Growth costs one fork and a restart |
| Record the fork's members as a change in its step | Not built: that record has another hash, and the start checks a pinned step against its record |
| Make them the founders, and ignore the parent's changes | Chosen. `RecordLog` omits changes up to `founding_step`, so no other code knows the difference |
| Mirror `log` byte for byte | Not built: archiving replaces the file, and two renames are not atomic, so offsets would differ |
| A second log of the same entries | Chosen. It only fills gaps, and each start writes it again. It costs a lone member one more fsync a step |

The id of such a fork covers its keys and its step's record hash. After a lost majority the remaining labs may hold
different histories, and must then refuse each other.

A lone member now drops no record, so recomputation is its only repair. It needed no new planner: as its own leader it
plans the step, and commits only the logged record. Where no record or hash is left, or the result differs, it exits and
names the fork. For that, a step is also forkable if a replay ends there.

## What it costs

- With the torch engine on another CPU type, a lone member used to train a lost step again, with another checksum. It now refuses.
- A file-by-file copy of a running lone member can hold a vote that is several steps ahead of its logs. It now needs a fork.
- `log` does not count a lone member's vote: the vote has no commit time, and a reader may see it before its fsync.
- The notices, and the reader of `log-discarded-amendments`, stay for stored runs.

## Wrong guesses

- The first refusal fired whenever the vote was ahead of the log. An existing test showed a case that 123f9b9 repaired:
  the lost record is the removal that left one member, and `members.toml` has its hash.
- An empty second log was renamed without a sync, so it stayed open for writing, and no read-only remount succeeded.
- A random-damage test failed on all 60 seeds, since its fake model was noisy on purpose. That is the case of another CPU type,
  and became its own test. With the exact model all 60 pass; six are in the suite.
- `init --founders` at first refused to join a lone run. `members add` gives the same error, so that was removed.
