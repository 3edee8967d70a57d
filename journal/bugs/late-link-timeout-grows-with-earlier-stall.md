# The timeout of a late link grows with an earlier stall in the same step

- **Found by** a tester (a model) of the fix for links that carry only heartbeats.
- **Symptom.** One of three peers was stopped, and another's links fell to 20 KB/s. The first returned after 25 s, and
  the healthy majority then waited 68 to 101 s more, until the slow transfer ended.
- **Cause.** `DeliveryMonitor` adds the time without a healthy majority to `_busy_s`, and takes that as the cost of
  repeating the step. With three equal labs, the timeout is 4.5 times the stall.
- **Status.** Open, and no fix was attempted for lack of time. Omitting that time is not enough: it also holds the
  transfer of a large gradient on healthy links, which would then time out whenever a member returns.
- **Test.** `test_the_delivery_timeout_does_not_grow_with_an_earlier_stall`, expected to fail.
