# A relay cut `join` after 60 s

- **Found by:** An independent tester (a model).
- **Symptom:** A file that took longer through a relay never arrived, since each attempt began it again.
- **Cause:** Each direction of a circuit had its own timeout, and a guest sends nothing after its request. By reading, the inviter also ended the founding,
  and with it the circuit, once its kernel had accepted the last file's last byte.
- **Fix:** Both directions postpone one timeout. A download lasts until the guest closes the connection.
- **Cost:** A guest that never closes delays the founding by up to 60 s. From the diff, not timed: the relay reschedules one timeout for each read, instead of creating one.
- **Test:** `test_circuit_ends_only_when_both_directions_are_silent`, `test_download_lasts_until_the_guest_has_closed`.
