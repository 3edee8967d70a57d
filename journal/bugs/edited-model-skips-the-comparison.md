# A model that was edited after a start without steps was not compared between processes

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** After `local --until-step 0` and an edit that left the embedding unseeded, `local` committed steps. `reference` refused the same config.
- **Cause.** The comparison ran only in a directory without an identity, but an identity without steps is replaced.
  Likewise, with `init_from`, such an identity suppressed a refusal by the other checks if the weights were unchanged.
- **Fix.** Every start without stored steps compares the processes. A refusal is suppressed only if the factory's fields are unchanged too.
- **Cost.** A restart before step 1, and `doctor` at that time, start the two processes again; not timed.
- **Tests.** The two tests with `edited_before_step_1` in tests/model/test_factory_state.py.
