# A restored hosts.json readmitted an excluded host

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** after a restore, a host that had been excluded since the backup computed again, with no message.
- **Cause:** the file was the only record, and no other lab knows a pool's hosts.
- **Fix:** the peer keeps a copy beside its vote digest. A start adds what the file lacks, and logs that. `readmit` ends both.
- **Limit:** after a reboot or at another path no later record exists. Suspecting every host after each restore would stop
  every pool with one host. [An audit of a host's first task](excluded-host-returns-unaudited.md) finds a lasting fault.
- **Cost:** one write to `/dev/shm` for each change of the evidence.
- **Test:** `test_exclusion_outlasts_a_restore_until_the_operator_ends_it`.
