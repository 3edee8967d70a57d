# A late approver never followed an upgrade that kept the protocol

- **Found by** an independent tester (a model).
- **Symptom:** one approver was down at the step, and the others had approved the next upgrade when it returned. It kept
  the old version, without a message.
- **Cause:** the others' new decisions had replaced the applied ones. Only a refused handshake reported their versions,
  and none was refused.
- **Fix:** the versions in linked members' heartbeats count too, unless that member has withdrawn an applied upgrade.
- **Cost:** none. If the others have upgraded twice and still accept the late peer, its lab starts the new program itself.
- **Tests:** `test_late_approver_follows_an_upgrade_that_keeps_the_protocol`,
  `test_member_that_has_withdrawn_does_not_count_before_its_restart`.
