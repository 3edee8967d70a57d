# The timeout of a late link grows with an earlier stall in the same step

- **Found by** a tester (a model) of the fix for links that carry only heartbeats.
- **Symptom.** One of three peers was stopped, and another's links fell to 20 KB/s. The first returned after 25 s, and
  the healthy majority then waited 68 to 101 s more, until the slow transfer ended.
- **Cause.** `DeliveryMonitor` added the time without a healthy majority to `_busy_s`, and took that as the cost of
  repeating the step. With three equal labs, the timeout was 4.5 times the stall.
- **Rejected.** Omitting all of that time: it also holds the transfer of a large gradient on healthy links, which would
  then time out whenever a member returns.
- **Fix.** The time is recorded by the set of links that were pending. It counts unless each of those links ends at a lab
  that would be left out. Time without a reachable majority never counts.
- **Cost.** None. A stall of the remaining majority's own links still counts, since it looks like a long transfer.
- **Tests.** `test_the_delivery_timeout_does_not_grow_with_an_earlier_stall`, `..._lack_of_a_majority`, and for the
  rejected design `test_a_long_transfer_on_equal_links_does_not_time_out_when_a_member_returns`.
