# Of two restored histories, only the longer one reported their contradiction

- **Found by** an independent tester (a model), on real processes. It was a regression of [the withholding of restored logs](lagging-member-copies-abandoned-history.md), and was never released.
- **Symptom:** the holder of the committed steps was copied, a second member restored a longer abandoned history, and the third lagged. Both logs stayed withheld, and only the stale peer's `status` named a contradiction.
- **Cause:** a shorter log cannot be compared with a longer one's head.
- **Fix:** a restored peer's heartbeat lists its opponents, and one whose own log is withheld names that peer in its `status`.
- **Cost:** the stall remains until an operator moves one `data/` away. Both directories are copies, so nothing shows which history is the later one.
  Without the withholding, the one that started first won, and the other's peer exited, even if it held the committed steps.
- **Test:** `test_both_of_two_restored_histories_report_their_contradiction`.
