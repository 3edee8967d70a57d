# A moderately slow link often got no verdict

- **Found by** an independent tester (a model). Commit ce3ffbc has it too.
- **Symptom.** In one run of four, a host at 8 Mbit/s got no verdict, and every step took 4 s instead of 0.2 s.
- **Cause.** A round of probes ended as soon as its prober's report was overdue at all, and dropped that echo. The queue of the
  slow link itself delays those reports.
- **Fix.** A round waits for every prober until it has been silent for a whole timeout.
- **Cost.** A frozen prober delays the next round by that timeout.
- **Test.** `test_a_link_is_slow_if_its_queue_delays_all_messages_of_its_prober`.
