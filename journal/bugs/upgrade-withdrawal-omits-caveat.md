# `upgrade --withdraw` reported success for a withdrawal that no member had

- **Found by** an independent tester (a model), as a lead; a test then reproduced it.
- **Symptom:** with a stopped peer the command printed only "Withdrew", although the other labs still counted the approval.
- **Cause:** unlike `amend --withdraw`, it did not ask the peer.
- **Fix:** it waits until a majority holds the withdrawal, and otherwise says that it may come too late.
- **Cost:** up to 20 s. The exit status stays 0, since the decision is saved.
- **Test:** `test_upgrade_command_waits_for_replication_or_reports_its_absence`.
