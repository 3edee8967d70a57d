# A base model with another tokenizer was accepted after a start without steps

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** After `--until-step 0` and a change of `model.init_from`, `local` and `reference` fine-tuned on the ids of another tokenizer.
- **Cause.** The sources were compared with the base only in a new directory, but an identity without steps is replaced.
- **Fix.** A start that replaces the initial weights of such an identity compares the sources again, except those that an amendment drops.
- **Not covered.** An edit of a peer's run.toml before its first start is [another bug](base-edited-after-init-skips-the-tokenizer-check.md).
- **Cost.** One more read of the identity at each start with `init_from`.
- **Test.** tests/model/test_replaced_base.py.
