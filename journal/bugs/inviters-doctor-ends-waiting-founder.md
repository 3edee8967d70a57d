# The inviter's `doctor` ended a waiting founder's peer

- **Found by:** An independent tester (a model), in two ways.
- **Symptom:** The founder exited with "the inviter has withdrawn or replaced this token". The documented test of all links failed in a mesh that tokens had founded.
- **Cause:** `doctor` listened with the inviter's certificate, but without its invitations.
- **Fix:** It serves the guests whose tokens are bound. It holds the directory's lock and so cannot bind another, whose holder finds the inviter unreachable.
  A founder's `doctor` seeks the inviter for `--wait-s`.
- **Cost:** None is known.
- **Test:** `test_doctors_of_stopped_founders_check_all_links`, `test_inviters_doctor_leaves_an_unused_token_to_its_peer`.
