# A host audited itself while another host's worker was starting

- **Found by** a rerun of an independent tester's (a model's) reproduction, after gradients had lengthened a worker's start check.
- **Symptom:** with `audit_fraction = 1`, 12 wrong steps committed while the healthy host's worker was connected, but not ready.
- **Cause:** a host counted only from its first report.
- **Fix:** a pool of one host counts a second one from its registration, like a host that has just left.
- **Rejected:** counting every registration. A host whose starts always fail would then stop all required audits.
- **Cost:** if that host never becomes ready, required audits wait for about 2 minutes, once.
- **Tests:** `tests/pool/test_starting_auditors.py`.
