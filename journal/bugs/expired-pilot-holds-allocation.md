# A pilot outlived its credential

- **Found by** an independent tester (a model).
- **Symptom:** with `--failure-timeout`, a pilot launched refused workers until that timeout. The systemd unit restarted
  a pilot with a revoked credential for ever.
- **Cause:** the expiry was tested only where outages are exempt from the timeout. The unit restarted after any failure.
- **Fix:** the expiry is tested whenever the pilot has no link on which a renewal could arrive. The unit does not
  restart after status 2.
- **Cost:** after a new credential, the unit must be started by hand.
- **Test:** `test_pilot_with_a_failure_timeout_exits_when_its_credential_expires`,
  `test_worker_unit_does_not_restart_with_an_invalid_credential`.
