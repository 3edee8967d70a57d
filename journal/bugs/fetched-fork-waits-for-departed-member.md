# A peer that fetched a fork's step waited for a departed member

- **Found by** an independent tester (a model).
- **Symptom.** After `fork --fetch` or the loss of `data/`, in a fork with a departed member, the peer stayed at
  "recovering: needs replies from 1 others, missing", until it was restarted.
- **Cause.** Its recovery began at step 0, where no member is absent, and kept that count.
- **Fix.** A recovery starts again whenever the absent members change.
- **Cost.** None.
- **Test.** `test_peer_that_fetches_the_forks_step_does_not_await_an_absent_member`.
