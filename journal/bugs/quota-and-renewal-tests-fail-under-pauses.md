# Three tests could fail under a long pause

- **Found by** a model that read the tests.
- **Symptom:** the tests of the CPU quotas and of a credential's renewal could fail although the product was right.
- **Cause:** a worker could compute and exit while its supervisor was paused, before its quota was set or its debt
  collected. The credential lasted 22 s, and so did each renewal.
- **Fix:** before and after its work, the stub worker waits until the supervisor has drained its output. The credential
  lasts an hour, and the test makes it expire by signing it again. Another test shows that a renewed link outlasts its
  first expiry, and a third advances the expiry timers of a real peer's links, with and without renewal.
- **First attempt:** the credential expired in real time, and a set-up that had missed it was repeated.
- **Cost:** none.
- **Test:** `test_cpu_quota_limits_a_busy_worker`, `test_slow_worker_gets_a_tenth_of_its_quota_with_four_threads`,
  `test_renewal_keeps_workers_running_and_admits_a_later_job`, `test_renewed_link_outlasts_its_first_expiry`,
  `test_only_renewed_workers_outlast_the_expiry_of_their_links`.
