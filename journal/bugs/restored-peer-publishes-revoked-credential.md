# A restored peer renewed and published a revoked `credential_file`

- **Found by** an independent tester (a model).
- **Symptom:** after a restore and a reboot, `publish_command` received a renewal of a revoked credential.
- **Cause:** the renewer started before the members' copy of the revocations was merged.
- **Fix:** it starts when the peer admits pilots.
- **Cost:** a rebooted peer renews nothing while it waits for the members, so the credential can expire in a long outage. Speed is not measured.
- **Test:** `test_credential_file_is_renewed_only_with_the_members_copy`.
