# Exclusions that only the copy of hosts.json held were lost

- **Found by** an independent tester (a model).
- **Symptom.** After a restore, a fork admitted a host that its parent excluded. A `readmit` of one host, or a deletion of the copy, let the next restore readmit other hosts.
- **Cause.** A start did not save what it took from the copy, `fork` read only the file, `readmit` deleted the copy, and only a change of the evidence wrote it.
- **Fix.** A start saves the merged evidence before any sum leaves the pool, and `fork` merges too. `readmit`, each start, and a peer that creates its directory in `/dev/shm` again write the copy.
- **Cost.** One write at each start.
- **Test.** `tests/pool/test_evidence_copy.py`, `tests/peer/test_restored_host_evidence.py`, `test_deleted_copy_of_the_host_evidence_is_written_with_the_next_vote_digest`.
