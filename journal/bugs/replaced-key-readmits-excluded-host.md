# After a key replacement, the lab's excluded host computed again

- **Found by** an independent tester (a model).
- **Symptom:** a lab got a new key and a new directory. Its pool accepted the sums of a host that it had excluded, although the members held a copy of that exclusion.
- **Cause:** the copy is stored under the lab's name and key, and the peer read only that of its present key. `fork` dropped the others.
- **Fix:** the latest copy of any key with the lab's name counts, and `fork` keeps all of them. An earlier key's readmissions are ignored, since it may have leaked.
- **Cost:** A new lab that takes a former member's name inherits its exclusions; `readmit` ends them. With the copies of 16 labs, finding and comparing its own takes a peer
  [10 µs](../cost-of-correctness-fixes.md#single-operations) for each heartbeat.
- **Tests:** `test_lab_with_a_new_key_gets_the_exclusions_of_its_earlier_key`, `test_fork_keeps_the_copies_of_other_labs_exclusions`.
