# A lone member's lost record blocked new members, or training

- **Found by** independent testers (models).
- **Symptom:** `members add` was refused for good. If the record was the one that had made the member lone, the peer
  waited for it from a member that did not exist.
- **Cause:** a new member needed every record, and the members were derived from the log alone.
- **Fix:** a download may skip the records that its server has lost. A lost record matters only if no known change of
  members follows it. A lone member's `members.toml` stands in for the record of its step.
- **Incomplete first fix:** it missed [damage shortly before the change](damage-before-member-change-stalls-run.md), and
  [records that become corrupt while their server runs](running-server-with-corrupt-record-blocks-catch-up.md).
- **Cost:** the record stays lost: only the corpus and an earlier checkpoint could give it again. Members with such a
  gap ask for it every 10 s. `test_lone_peer_resumes_beside_a_corrupt_record` required the refusal, and now requires the
  members.
- **Test:** `test_lone_member_with_a_lost_record_adds_a_member`,
  `test_lone_member_trains_on_without_the_record_that_made_it_lone`.
