# A suspect with a shared host name was trusted after its reboot

- **Found by** `burstmesh simulate --pool --seeds 10000`, in seed 6917. It has not been shown on real processes.
- **Symptom:** all machines had one name. A faulty one was in a mismatch, and rebooted before the verdict. Its next sum left the
  pool without an audit.
- **Cause:** while it was away, a healthy machine with that name was confirmed. `EvidenceLedger.add_confirmation` took that one for the
  suspect's successor and deactivated the suspicion, although both had been in the pool together.
- **Fix:** once two machines have had a name at the same time, a confirmation under that name deactivates no other machine's suspicion.
  The suspicion records that in `hosts.json`, so it also holds after the peer's restart.
- **Rejected, on paper:** deactivating it only for a machine that joined after the suspect had left. A new machine of the same image does that too.
- **Cost:** if such a suspect never returns with its boot id, its name stays suspect until `readmit`, as an excluded host's does. Each new machine
  with that name is audited until it has been confirmed.
- **Tests:** `tests/pool/test_rebooted_suspect.py`.
