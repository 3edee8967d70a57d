# A request that changes no training state ended a peer or a relay

- **Found by** an independent tester (a model), in three ways.
- **Symptom:** a guest's certificate of X.509 version 2 ended its inviter. A proxy's error in Latin-1 ended a peer at the next `status`.
  A standalone relay exited when it could not rewrite `members.toml`, and did not start again.
- **Cause:** any exception in the event loop is fatal, and these handlers caught only the expected types.
- **Fix:** a guest's session, a status request and a relay's check of a report each catch `Exception` once. The relay adopts a list in
  memory and repeats its write. A proxy's text is escaped. `control.sock` stays fatal, since its requests change decisions.
- **Cost:** a relay that restarts before its write succeeds has the earlier list, as if it had been down. Speed is not measured.
- **Test:** `test_malformed_certificate_is_refused`, `test_status_that_cannot_be_encoded_is_an_error_of_the_client_only`,
  `test_reason_phrase_of_the_proxy_is_escaped`, `test_report_with_a_malformed_certificate_closes_only_its_link`,
  `test_relay_forwards_on_a_full_disk_and_repeats_its_write`.
