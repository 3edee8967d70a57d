# Three tests could fail under a long pause

- **Found by** a model that read the tests.
- **Symptom:** the tests of the CPU quotas and of a credential's renewal could fail although the product was right.
- **Cause:** a worker could compute and exit while its supervisor was paused, before its quota was set or its debt
  collected. The credential lasted 22 s, and so did each renewal.
- **Fix:** before and after its work, the stub worker waits until the supervisor has drained its output. The credential
  expires soon, but its renewal lasts for days. If it expires before its workers have connected, the set-up is repeated
  with a longer time. The assertions are unchanged.
- **Cost:** none.
- **Test:** `test_cpu_quota_limits_a_busy_worker`, `test_slow_worker_gets_a_tenth_of_its_quota_with_four_threads`,
  `test_renewal_keeps_workers_running_and_admits_a_later_job`.
