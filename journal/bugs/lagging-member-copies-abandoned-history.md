# A lagging member copied an abandoned history (five forms open)

- **Found by** an independent tester (a model).
- **Symptom:** a mesh of three returned to its backups, and two members committed other steps. One of them then restored a backup of the abandoned history.
  The third copied that history from it, and the peer with the committed steps exited with status 2.
  [A silent form](abandoned-history-replaces-voted-step.md) replaced a reported step.
- **Cause:** the lagging member's head is in the common prefix, so it contradicts neither. A catch-up took any member's records as committed.
- **Fix:** `RestoredLog` withholds a restored log until a recovery quorum contradicts none of it, and a contradicting member's recovery reply does not count.
  It differs from the failed attempts in two ways:
  - The requester's quorum suffices. Each neighbor that reaches one relays its heads, so a cut link of the holder stalls nothing.
  - A reboot withholds nothing. The vote state holds the inode and ctime of `data-id` at the last recovery, which no copy of the files keeps.
- **Tests:** `test_lagging_member_copies_no_abandoned_history`, `test_restored_log_stays_withheld_until_the_majority_ends_its_peer` and `test_vote_state_tells_a_restore_from_a_reboot`.
  On real processes, the lagging member copied the history before the fix. With it, that member waited, the stale peer exited, and the other two trained on.
- **Cost:** 150 simulated meshes of 2 to 5 members were restored at random, many with a change of members or a cut link. The same 125 resumed within 25 s with and without the fix, a median of 0 s and at most 6.5 s later.
  Heartbeats and the vote state have new optional fields. While a neighbor is restored, a heartbeat also has one head for each reachable member.
  [Two restored logs that contradict each other](restored-logs-withhold-each-other.md) stall the mesh until one is moved away.

## Open forms

`test_rebooted_lagging_member_copies_no_abandoned_history` is expected to fail in the first three cases. An independent tester (a model) showed the last two on real processes.

| Case | Why it stays open |
|---|---|
| A volume snapshot is restored | It keeps the inode and ctime, so it looks like a reboot. Withholding after every reboot [hid the committed history](withheld-logs-hide-contradiction.md). Deleting `data/data-id` marks the restore |
| A neighbor has not recovered, and lacks a change of members that the restored log has | The log is served unless a reachable member contradicts it. Without that exception, 2 of 103 simulated restores stalled beside a cut link, since the quorum's links needed that change. `test_restored_mesh_recovers_beside_a_cut_link_while_one_member_lacks_a_new_address` shows it. Relaying heads over several hops is untried |
| An earlier release wrote the backup | Its vote state has no `data_id`, so it looks like a first start after an upgrade and a reboot |
| `mv` puts a directory back, or `rsync` overwrites one (`test_vote_state_reveals_a_restore_that_keeps_the_data_id`) | Both keep the inode and ctime. Before a reboot the outdated vote digest could reveal them, but by reading, that would extend the stall of two restored logs to these restores, and to each start whose digest is void for another reason |
| The abandoned history removed a member (`test_lagging_member_copies_no_abandoned_history_that_removed_a_member`) | The holder counts its quorum among its own members. An attempt used only relayed quorums while a neighbor lacks the holder's change of members. It stalled 3 of 3 simulated meshes with one history, in which a recovered member lacked a change, the others were moved, and one link was cut |

By reading, and without a test: a restored log is also served if it arrives while the others are deciding their first step after the common prefix, before any has reported its vote.
A peer without a usable directory in `/dev/shm` creates no `data-id`, and so recognizes no restore.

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
With and without the withholding of 77aaddd2, every mesh had the same outcome: 303 resumed, 92 stalled wholly or partly within 40 s, and 5 found a split history.
With it, they resumed a median of 0 s and at most 5 s later. The tester repeated the sweep at 50489c63, and classified the 97 by their statuses and backups:

| Count | Case | Verdict |
|---|---|---|
| 42 | A `members.toml` has a change after the end of every log | A deliberate refusal to vote. On real processes it stalls, and `fork` from the backup's step trains. [Now documented](../../docs/operations.md#restore-a-backup); with only `data/` restored, no message names that remedy |
| 29 | After `replace`, a peer does not start | The harness restored the old `members.toml`, but kept the new key |
| 11 | A member that was removed after the backups is needed | A documented limit: fork with other members |
| 10 | Old `members.toml` files lack a member's new key, address or admission | Documented, or the harness kept a new address. Judged by status only |
| 5 | A split history | In the two examined, all old members returned to before a join and decided that step again, while the joiner had a later backup. That exceeds the tolerated bad disks |

The attempt's simulator tests detected 5 of the tester's 9 mutations of it. Other test files were not run against them.

## A regression of the fix

A former lone member that had trained apart waited without end beside one restored member, since it learns of its contradiction only from a fetched record.
`test_founder_whose_own_steps_end_before_the_change_exits_with_instructions` showed it. A requester whose list has one member is now served. Only runs that an earlier release grew have one.
