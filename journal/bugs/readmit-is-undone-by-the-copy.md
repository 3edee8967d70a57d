# The copy of hosts.json undid a readmission

- **Found by** an independent tester (a model). It came from [the copy that reveals a restore](restored-host-evidence-readmits-excluded-host.md).
- **Symptom.** `readmit` ran with another `/dev/shm` than the peer's, and reported success. The next start excluded the host again. Likewise, a copy whose last write had failed restored suspicions that had ended.
- **Cause.** Whatever the file lacked counted as lost in a restore.
- **Fix.** The file records each readmission with a random id, and a start applies to the copy those that it lacks. The file also counts its saves, and a copy with a lower count adds no suspicion.
- **Cost.** Two fields in `hosts.json`.
- **Test.** `tests/pool/test_evidence_copy.py`.
