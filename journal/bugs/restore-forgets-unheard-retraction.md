# A restore after a reboot forgot a retraction that no member had heard

- **Found by** a review of the code (a model). [An earlier entry](restart-forgets-retraction.md) took it for unfixable.
- **Symptom.** In the simulator, a lab retracted a step during a cut, and was restored from a backup. It then voted for the retracted sums.
- **Cause.** Only `hosts.json` and its copy in `/dev/shm` listed the retraction.
- **Fix.** A peer that starts without a provably current vote needs no list: it starts a new epoch of every step that its previous process may have sent sums of. That ends with its recovery.
- **Cost.** After a reboot, a restore or a new member's start, up to four steps are exchanged without streaming, and a complete one is computed again. In the
  [mesh model](../cost-of-correctness-fixes.md#new-epochs-in-the-mesh-model), whose steps take 21 s, one peer's reboot cost 15 s more. With `gradient_delay`, the difference was under 2 s.
- **Test.** `test_a_retraction_that_no_member_has_heard_outlasts_a_restore_after_a_reboot`.
