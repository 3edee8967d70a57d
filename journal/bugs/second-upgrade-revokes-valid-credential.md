# A repeated upgrade revokes a valid credential (open)

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom:** a lab upgraded from 4aa466f6, went back, ran `credential --revoke-all --output FILE` there, and upgraded again. Every pilot with FILE was refused as revoked.
- **Cause:** 4aa466f6 draws a random generation, and lists none as replaced. Its order against the generation in the members' copy is unknown, so neither stays valid.
- **Why it stays:** a backup from before two such commands has the same file. To prefer the file would admit that backup's revoked credentials.
- **Wider case:** since [`join` draws a generation](join-admits-revoked-credential.md), a joined lab's first such command suffices. Another independent tester (a model) found that.
- **Rejected, on paper:** letting a generation of 4aa466f6 supersede a first one. If the lab runs the command twice there, and restores a backup from between them,
  the members' copy still has the first generation. The backup would win, and admit the credentials that the second command has revoked.
- **Test:** `test_generation_that_4aa466f6_draws_after_an_upgrade_stays_valid` is expected to fail in both cases.
