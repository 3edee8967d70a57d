# A trial start of a new release lost a withdrawal

- **Found by** an independent tester (a model).
- **Symptom:** a lab withdrew an approval with its peer stopped, started the new release without reaching a majority, and
  went back to 123f9b9. The withdrawn change committed.
- **Cause:** the start deleted that release's approval files at once, and wrote keys into `approvals.json` for which it took
  the ledger for corrupt.
- **Fix:** those files stay until the data format is raised, and the ledger omits empty tables. A peer fills the newer
  tables only after it has reached a majority, or for the new `upgrade` command.
- **Cost:** none measured. No format changes.
- **Test:** `test_start_without_a_majority_leaves_the_files_that_the_earlier_release_reads`.
