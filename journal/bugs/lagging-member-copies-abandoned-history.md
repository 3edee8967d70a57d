# A lagging member copies an abandoned history

- **Found by** an independent tester (a model).
- **Symptom:** a mesh of three returned to its backups, and two members committed other steps. One of them then restored a backup of the abandoned history.
  The third copied that history from it, and the peer with the committed steps exited with status 2.
  [A silent form](abandoned-history-replaces-voted-step.md) replaces a reported step.
- **Cause:** the lagging member's head is in the common prefix, so it contradicts neither. A catch-up takes any member's records as committed.
- **Fix:** [the fence of a cold start](../log-slots-and-fence.md).
- **Test:** `test_lagging_member_copies_no_abandoned_history`, in the simulator and on real processes. Its simulated mesh now makes the cold start that follows every return to backups.

## Failed attempts

| Attempt | Why it failed |
|---|---|
| A peer serves nothing until it has recovered | Recovery compares only step numbers. The stale peer recovered from the others, and then served its history |
| A peer that distrusts its disk serves nothing until a recovery quorum shares its history, and a contradicting member's recovery reply does not count (89157b98) | Of 150 simulated meshes that were restored from backups of different ages, 9 more stalled. The holder's quorum included members that link to it only after they have fetched a change of members, which only it could serve |
| The same, but a member that lacks a change of members is served at once (77aaddd2, tested in 50489c63) | It fixed the reported case, in 30 simulated variants and on real processes. A second independent tester (a model) then found two regressions, so bace7c00 undid all three commits |

The confirmation had to be in the vote state: kept in memory, it left a new member that restarted before its recovery serving nothing.

The regressions each appeared in 2 of 2 runs on real processes:

- [One cut link of the member with the longest log stalled every recovery](withheld-log-stalls-recovery-on-cut-link.md).
- [After a reboot of the healthy member, `status` presented the abandoned history as the newest](withheld-logs-hide-contradiction.md).

Both stalls named no cause, and the first needs only ordinary faults. The old bug needs a restore of an abandoned backup, and the attempt left two ways to it:
a lagging member that lacks a change of members, and the silent form.

## The 400 simulated restores

Each mesh began with 2 to 5 members, most had changes of members, and all members were restored from random backups or wiped, and started within 3 s.
With and without the withholding, every mesh had the same outcome: 303 resumed, 92 stalled wholly or partly within 40 s, and 5 found a split history.
With it, they resumed a median of 0 s and at most 5 s later. The tester repeated the sweep at 50489c63, and classified the 97 by their statuses and backups:

| Count | Case | Verdict |
|---|---|---|
| 42 | A `members.toml` has a change after the end of every log | A deliberate refusal to vote. On real processes it stalls, and `fork` from the backup's step trains. [Now documented](../../docs/operations.md#restore-a-backup); with only `data/` restored, no message names that remedy |
| 29 | After `replace`, a peer does not start | The harness restored the old `members.toml`, but kept the new key |
| 11 | A member that was removed after the backups is needed | A documented limit: fork with other members |
| 10 | Old `members.toml` files lack a member's new key, address or admission | Documented, or the harness kept a new address. Judged by status only |
| 5 | A split history | In the two examined, all old members returned to before a join and decided that step again, while the joiner had a later backup. That exceeds the tolerated bad disks |

The attempt's simulator tests detected 5 of the tester's 9 mutations of it. Other test files were not run against them.

## A fourth attempt: the requester decides, and votes are compared

Commit 4d7b69fa has it, in about 210 source lines. Its source was not merged.

- A restored log is withheld until the recovery quorum of its holder, or of a neighbor that relays its heads, contradicts none of it.
- The vote state holds the inode and ctime of `data-id`, so that a reboot withholds nothing.
- Heartbeats report each vote. The highest vote of a recovered majority can contradict a restored log.

It fixed both reported cases on real processes. Of 150 simulated restores, the same 125 resumed with and without it, at most 6.5 s later.
Two independent testers (models) then found these regressions on real processes:

| Regression | Outcome |
|---|---|
| A lost vote stalled a mesh with one history, after the other two members had moved, or had rebooted and upgraded | Fixed in 57fdf4af, by counting only a recovered majority's votes |
| Two restored logs that contradict each other were both withheld | `status` named it, but the stall remained |
| Three of four members with one history stalled. One lacked an admission, the restored one had no direct link to the new member, and the fourth was down | Not fixed. A sketch served that neighbor too, which by reading lets through an abandoned history that admitted a key |
| `chmod -R` counted as a restore, so a lagging member could not catch up while the third was down | Not fixed |

The bug also remained in six forms: a volume snapshot; `mv` or `rsync` over the directory, which keep the inode and ctime; a backup of an earlier release;
an unrecovered neighbor that lacks a change of members; a voter that has rebooted; and an abandoned history that removed a member.
In the last one, two peers train on, and the holder of the committed steps shows only that it has no majority. Using only relayed quorums for it stalled 3 of 3 simulated meshes with one cut link.

So it stalled healthy majorities after ordinary operations, and protected against only some restores.
Untried: serving only the list of members to a neighbor that needs it for its links, and relaying heads over several hops.
