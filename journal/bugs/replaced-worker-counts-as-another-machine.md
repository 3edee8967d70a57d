# A faulty worker's successor counted as another machine

- **Found by** an independent tester (a model).
- **Symptom.** If a faulty worker was replaced before its verdict, its host computed again after a restart of the pilot. A pool's only host was excluded at its first fault.
- **Cause.** `choose_exclusion_keys` compared memory domains, which end with a host's last worker. So it took the successor for a clone.
- **Fix.** It compares machine ids.
- **Limit.** An unnamed host whose *pilot* is replaced before the verdict cannot be told from a clone. It is suspect until an audit confirms it.
- **Cost.** None.
- **Test.** `test_the_successor_of_a_convicted_worker_is_no_other_machine`.
