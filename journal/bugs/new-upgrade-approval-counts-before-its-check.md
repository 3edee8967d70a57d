# A new approval of an upgrade counted before its check

- **Found by** an independent tester (a model).
- **Symptom:** one lab's new program failed only in its peer's environment. The operator approved again, as the log advised.
  Two of four labs then upgraded, and no step committed.
- **Cause:** a decision without an announcement counted, and a running peer checked a new one only at its next 60 s interval.
- **Fix:** a peer adds its lab's open approval to its ledger only after it has announced the check's result. The
  announcement "not executable" holds for later approvals too, until the next announcement. `upgrade` waits until the
  members hold the decision, so that an operator can stop the peer once it returns.
- **Rejected:** to announce a state "unchecked". A peer that stops during the check would void a good approval.
- **Cost:** an approval reaches the others about 2 s later, and at most 7 s.
  A withdrawal is not delayed. `upgrade` takes up to 20 s longer. The fix [caused five bugs](replaced-upgrade-approval-still-counts.md).
- **Tests:** `test_late_approval_of_a_program_that_fails_in_the_peer_does_not_count`,
  `test_repeated_approval_of_a_failing_program_does_not_count`, `test_approval_enters_the_ledger_after_its_announcement`.
  An earlier test required that a repeated approval counts without an announcement, which is this bug;
  `test_latest_announcement_decides_whether_an_open_approval_counts` replaces it.
