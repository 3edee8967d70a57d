# `status` blamed a resolved refusal

- **Found by** an independent tester (a model).
- **Symptom:** a dead member was reported with the reason for which it had once been refused.
- **Cause:** only an inbound link cleared the refusal.
- **Fix:** an outbound one does too.
- **Cost:** none.
- **Test:** `test_outbound_link_ends_an_earlier_refusal`.
