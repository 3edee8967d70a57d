# A new approval of an upgrade counts before its check (open)

- **Found by** an independent tester (a model).
- **Symptom:** one lab's new program failed only in its peer's environment. The operator approved again, as the log advised.
  Two of four labs then upgraded, and no step committed.
- **Cause:** a decision without an announcement counts, and a running peer checks a new one only at its next 60 s interval.
- **Not tried yet:** announcing a new decision as unchecked, and checking it at once. That needs a third state, or every plain
  upgrade would log that an approval does not count. A peer that stops during the check would also void a good approval, so it
  should rather add the decision to its ledger only after the check.
- **Test:** `test_repeated_approval_of_a_failing_program_does_not_count`, which is expected to fail.
