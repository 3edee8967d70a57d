# Long answers make healthy tasks outliers (open)

- **Found by** independent testers (models), in unreleased fixes.
- **Symptom.** With a loss mask, the median shard can have under a sixteenth of the targets of some others. The verifier then repeats each task with such a shard, and its step waits.
- **Cause.** Those shards' loss really is over 16 times the median shard's, and the guarantees promise that no such error commits. Only a repetition shows whether it is one.
- **Failed attempts.** Each unit that depends on the targets [let an outlier commit](long-answers-raise-the-outlier-limit.md): the task's median shard, its longest answer, and the mean per target.
- **Rejected.** Idle hosts could repeat these tasks at twice the work. But then [two hosts with one fault confirm each other's outlier](overdue-hosts-confirm-each-others-outlier.md).
  They take an audit only once the verifier is late, after twice a task's duration and a timeout.
- **Test.** `test_healthy_tasks_with_one_very_long_answer_are_only_sampled` is expected to fail.

The costs are for three hosts with 16 shards each and synthetic tokens, from one run each on a loaded machine. Commit 9ccd8752 scaled the norms by the targets.
The chats are packed into sequences of 512 tokens, and their prompts and answers have log-normal lengths with σ = 1.

| Corpus | Steps | Verifications at 9ccd8752, and now | Holds | Seconds a step |
|---|---|---|---|---|
| Chats, median answer of 120 tokens | 60 | 24, 23 | 2, 2 | 0.25, 0.29 |
| Chats, median answer of 8 tokens | 60 | 23, 20 | 1, 1 | 0.28, 0.28 |
| 80% of the answers have 100 targets, of which 98 are predictable. The others have 2 | 30 | 12, 13 | 0, 0 | 0.24, 0.29 |
| 80% have 1 target, and the others 480 | 30 | 11, 90 | 0, 31 | 0.36, 0.88 |
