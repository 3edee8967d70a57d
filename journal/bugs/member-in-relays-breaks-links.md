# A member's address in `relays` kept breaking the relayed links

- **Found by:** An independent tester (a model).
- **Symptom:** Two labs without an address had a link in 8 of 121 samples, and `init` counted two relays.
- **Cause:** A lab registered with that host by name and by address, and each registration closed the other, with its circuits.
- **Fix:** A peer stops dialling an entry at which the key of a member or of another registered relay answers, whatever the host's name. `status` and `doctor` name the entry.
  `init` refuses an equal address.
- **Cost:** The entry closes the circuits once after each start and change of members.
- **Test:** `test_member_among_the_standalone_relays_gets_one_registration`, `test_two_names_of_one_relay_get_one_registration`,
  `test_init_refuses_a_relay_at_the_address_of_a_member`.
  `init` now refuses the tester's set-up, so a copy of that reproduction writes the entry into `peer.toml` instead.
