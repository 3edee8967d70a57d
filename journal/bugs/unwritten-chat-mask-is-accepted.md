# A chat mask with an unwritten part was accepted

- **Found by** an independent tester (a model).
- **Symptom.** A preallocating copy of a `.loss` file stopped after a tenth. A new run accepted it, and 3,570 of 4,000 conversations had no target.
- **Cause.** The check asked for one target in all masks together.
- **Fix.** A new run or source needs a target in each conversation. A hole within one conversation that leaves it a target still passes.
- **Rejected.** The hash in `prepare.json` is exact, but a lab may copy the token files without that file.
- **Cost.** The masks of a new chat source, a byte for each token, are read once more. Not measured.
- **Test.** `test_conversation_without_a_target_is_refused`.
