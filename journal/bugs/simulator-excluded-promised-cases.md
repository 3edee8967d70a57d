# The simulator excluded cases within the promises

- **Found by** a model's review of the simulator.
- **Symptom.** It never drew a fork from before several departures, with lost records or after the end of a lab's log; faults while a fork has departed members;
  a restored `hosts.json`; a new address while a member has none; a bit flip in a finished peer; or workers' faults and operators' actions during an extension.
- **Cause.** Its later phases needed every member, and the extension had its own, shorter list of faults.
- **Fix.** It draws all of these. The new seeds showed two errors of the simulated operators, and [one bug of the product](restore-loses-only-record-of-removal.md).
  They took a restored `members.toml` for a committed removal, and they approved an upgrade that restored files show as applied, which `upgrade` refuses.
- **Cost.** Each seed has another schedule than before.
- **Test.** `test_fork_from_before_two_departures`, `test_promises_hold_when_the_events_occur`, `test_restored_members_file_is_not_taken_for_a_committed_removal`,
  `test_restored_files_of_a_reverted_lab_cause_no_manual_upgrade`.
