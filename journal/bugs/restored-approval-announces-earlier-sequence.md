# A restored approval's failed check was ignored

- **Found by** an independent tester (a model) that read the code; a test then reproduced it.
- **Symptom:** a lab repeats an approval of an upgrade, and is restored to the first one. If its program then failed, the
  members still counted the approval.
- **Cause:** the peer announced its file's sequence, and the members ignored any but their ledger's.
- **Fix:** a member's latest announcement holds for its open approval, also one with a later sequence.
- **Cost:** until a member has upgraded, a repeated approval counts only at the peers that the approver has reached since its check passed.
- **Test:** `test_latest_announcement_decides_whether_an_open_approval_counts`.
