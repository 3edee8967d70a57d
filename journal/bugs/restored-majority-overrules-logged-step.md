# A restored majority commits over a step in a reachable member's log (open)

- **Found by** an independent tester (a model).
- **Symptom:** all three backups had state 20, and one live backup had also logged step 21, with an amendment. The two others committed
  another step 21. The third exited with `InvariantError: the record of step 21 does not chain`.
- **Cause:** a heartbeat's `committed_step` is that of the state, so no member learns of a step that another has only logged.
- **Changed:** the holder exits with status 2, names the split and a remedy, and keeps its log. The two records remain.
- **Considered, and not built:**
  - Heartbeats name the log's head, and a leader proposes no other record while its holder is reachable. After a reboot of all members,
    healthy disks look like restored ones, and the leftover log of an abandoned history looks like this one. So one such log would stall
    a healthy mesh. A timeout on that wait only delays the second record.
  - The others fetch the holder's record and compute it again. That covers the amendment, but neither another CPU type nor an
    abbreviated record, and one member's leftover log would then decide the step. It is the next thing to try.
- **Cost:** none.
- **Tests:** `test_member_whose_log_contradicts_the_majority_exits_with_a_remedy_and_stalls_nobody`.
  `test_restored_majority_commits_no_other_record_than_a_reachable_member_has_logged` is expected to fail.
