# A task without targets cleared a suspect host

- **Found by** an independent checker of the promises (a model), with a chat corpus whose long prompts filled a sequence.
- **Symptom.** A suspect host that miscomputed every loss passed its audit, and its later sums committed without one.
- **Cause.** With a loss mask, a task's loss and gradient can be 0 on any machine. Such a result also ended a host's turn for a sample, and cleared the peer's machine after a tie.
- **Fix.** Only a result with a nonzero gradient, or a nonzero loss for held-out shards, confirms a machine.
- **First attempt.** It still sampled such tasks, since a host that returns only zeros must not escape. The oldest host then took the verifier again and again:
  a tester (a model) saw exclusions after 11 to 48 steps with 6 hosts. A task is now skipped if the peer's own tokens have no target, and its loss is 0.
- **The first step** after a start trusts the median of its hosts, which one host sets if only its shards have targets. Such a step now audits its largest terms.
- **Test.** `tests/pool/test_tasks_without_targets.py`.
- **Follow-up.** A nonzero gradient of a task without targets or loss was never audited, since samples are chosen at the loss. It now requires an audit,
  except with a custom model: a tester (a model) showed that its auxiliary loss has such a gradient, so that is audited once its host is overdue. Test: `test_nonzero_gradient_of_a_task_without_targets_is_sampled`.
