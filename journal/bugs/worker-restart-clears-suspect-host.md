# A restart erased the evidence against a host

- **Found by** an independent tester (a model).
- **Symptom.** A suspect host was trusted again once its worker was replaced. A host whose worker lived for less than the audit bound was never overdue. After a restart of the peer, an excluded host computed again.
- **Cause.** Suspects and turns were kept by memory domain, which is the random beacon of a host's first process, and all evidence was only in memory.
- **Fix.** They are kept by failure domain, in `hosts.json`, which the disk queue writes. No sum leaves the pool while an exclusion or suspicion is unsaved. A machine that shares an accused host's name or boot id starts as a suspect, and so does every machine if the file is unreadable.
- **Cost.** A new file. A repaired host needs `burstmesh readmit`, with the peer stopped.
- **Test.** `tests/pool/test_evidence.py`, `test_a_host_stays_suspect_when_its_worker_is_replaced`, `tests/cli/test_readmit.py`.

## The first fix kept a suspicion forever after a reboot

- **Found by** an independent tester (a model), in that fix.
- **Symptom.** A repaired and rebooted host stayed in `suspect_hosts` after its confirmation. When it was later alone, the pool stalled without limit.
- **Cause.** A suspicion applied by name or boot id, but ended only by boot id.
- **Fix.** A confirmation also deactivates the suspicions of absent boot ids with that name. They stay in `hosts.json`, and apply again if that boot id returns, since it is then another machine.
- **Test.** `test_a_suspicion_ends_when_the_rebooted_host_is_confirmed`, `test_a_suspect_host_is_not_cleared_by_another_of_the_same_name`.
