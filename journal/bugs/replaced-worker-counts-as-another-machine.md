# A faulty worker's successor counted as another machine

- **Found by** an independent tester (a model).
- **Symptom.** If a faulty worker was replaced before its verdict, its host computed again after a restart of the pilot. A pool's only host was excluded at its first fault.
- **Cause.** `choose_exclusion_keys` compared memory domains, which end with a host's last worker. So it took the successor for a clone.
- **Fix.** It compares machine ids.
- **Follow-up.** An unnamed host whose *pilot* was replaced before the verdict passed for a clone. In a pool with another host, a single machine with the same
  name and boot id that connected after the faulty one had left is now excluded with it. A clone that arrives just then needs `readmit`.
- **Kept.** A pool's only host still loses just the worker at its first fault, and is suspect. The guarantees promise that, and excluding it would stop the pool
  after one transient fault. `test_only_host_is_excluded_after_its_first_miscomputation` is expected to fail.
- **Cost.** None.
- **Test.** `test_the_successor_of_a_convicted_worker_is_no_other_machine`, `test_unnamed_host_whose_pilot_is_replaced_before_its_verdict_is_excluded`.
