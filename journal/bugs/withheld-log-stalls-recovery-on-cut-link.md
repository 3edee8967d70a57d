# One cut link of the member with the longest log stalled every recovery

- **Found by** an independent tester (a model), as a regression of 89157b98.
- **Symptom:** the only member with the latest step had rebooted, and one of its links was cut, with no relay. All members were up, but no step committed in 60 s,
  and no status named a cause. It occurred with four restored members, and with three of which one had lost `data/`.
- **Cause:** that member served no step until its own links reached a recovery quorum. The others could not use its recovery reply before they held its steps.
- **Fix:** bace7c00 undid the withholding.
- **Cost:** a lagging member could copy an abandoned history again, until [a withholding that accepts the requester's quorum](lagging-member-copies-abandoned-history.md).
- **Test:** `test_majority_recovers_while_one_link_of_the_member_with_the_longest_log_is_cut`, whose two cases fail at 50489c63. Both cases also resume on real processes.
