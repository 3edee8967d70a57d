# A restored hosts.json readmitted an excluded host

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** after a restore, a host that had been excluded since the backup computed again, with no message.
- **Cause:** the file was the only record, and no other lab knows a pool's hosts.
- **Fix:** the peer keeps a copy beside its vote digest. A start adds what the file lacks, and logs that. `readmit` ends both.
- **Limit:** after a reboot or at another path, a lone member has no later record. Its directory then equals, bit for bit, that of a peer that was
  stopped at the time of the backup and moved, and the host answers as it did before its fault. The moved peer must use that healthy host, and the
  restored one must exclude it, so no peer can do both. Suspecting every host after each start without `/dev/shm` would stop
  every pool with one host. [An audit of a host's first task](excluded-host-returns-unaudited.md) finds a lasting fault.
- **Cost:** one write to `/dev/shm` for each change of the evidence.
- **Test:** `test_exclusion_outlasts_a_restore_until_the_operator_ends_it`.
