# A chat mask with an unwritten part was accepted

- **Found by** an independent tester (a model).
- **Symptom.** A preallocating copy of a `.loss` file stopped after a tenth. A new run accepted it, and 3,570 of 4,000 conversations had no target.
- **Cause.** The check asked for one target in all masks together.
- **Fix.** A new run or source needs a target in each conversation. A mask must also have the hash that a `prepare.json` beside it records.
- **Still open.** In a copy without that file, a hole that leaves its conversation a target equals a prompt.
- **Cost.** The masks of a new chat source, a byte for each token, are read twice more. For 18.6M tokens, the test for targets took
  [16 to 19 ms](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats), and a first start with all fixes 1.7 CPU-seconds instead of 1.6. A mask that was edited on purpose
  needs its hash removed.
- **Test.** `test_conversation_without_a_target_is_refused`, `test_mask_with_a_hole_within_a_conversation_is_refused`.
