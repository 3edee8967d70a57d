# A suspect with a shared host name is trusted after its reboot (open)

- **Found by** `burstmesh simulate --pool --seeds 10000`, in seed 6917. It has not been shown on real processes.
- **Symptom:** all machines have one name. A faulty one is in a mismatch, and reboots before the verdict. Its next sum leaves the
  pool without an audit.
- **Cause:** while it is away, a healthy machine with that name is confirmed. `EvidenceLedger.add_confirmation` takes that one for the
  suspect's possible successor and deactivates the suspicion, although both had been in the pool together.
- **Not tried yet:** deactivating a suspicion only for a machine that joined after the suspect had left.
- **Test:** `tests/pool/test_rebooted_suspect.py`, which is expected to fail.
