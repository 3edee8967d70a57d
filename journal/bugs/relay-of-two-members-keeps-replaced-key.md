# A standalone relay of two members never followed a key replacement

- **Found by:** An independent tester (a model).
- **Symptom:** It kept the founders' list, and after the second replacement it refused the new key, so the run stalled.
- **Cause:** Removing a key takes two equal reports from listed keys, and a replaced member never reports the list that lacks it.
- **Fix:** Members also report the change that they have approved. In a list of two, the replaced key's approval counts as its report, so one leaked key
  still removes nobody. Reporting the committed list was rejected: the other member closes the link at the commit, so the old key may never learn of it.
- **Cost:** `MemberList` has a new optional field, which an earlier relay ignores. If the old key's peer is stopped before the relay has its approval, the relay needs a copy of `members.toml`.
- **Test:** `test_relay_of_two_members_follows_a_replacement_that_the_old_key_approves`.
