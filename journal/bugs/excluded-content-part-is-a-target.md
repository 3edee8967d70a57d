# A content part with `"train": false` or `"weight": 0` was a target

- **Found by** an independent tester (a model), as a lead. The test reproduced it.
- **Symptom.** The part was trained on, with status 0.
- **Cause.** Only a message's own keys were checked, and a part lost all but its text.
- **Fix.** Such an answer is malformed. A message that is no target may have these keys.
- **Cost.** That refusal.
- **Test.** `test_lost_or_misplaced_text_is_refused`.
