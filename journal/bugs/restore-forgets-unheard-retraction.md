# A restore after a reboot forgot a retraction that no member had heard

- **Found by** a review of the code (a model). [An earlier entry](restart-forgets-retraction.md) took it for unfixable.
- **Symptom.** In the simulator, a lab retracted a step during a cut, and was restored from a backup. It then voted for the retracted sums.
- **Cause.** Only `hosts.json` and its copy in `/dev/shm` listed the retraction.
- **Fix.** A peer that starts without a provably current vote needs no list: it withdraws its earlier sums from every step that may have any. That ends with its recovery.
- **Cost.** After a reboot, a restore or a new member's start, each open step that has such a sum is exchanged again without streaming, and a complete one is computed again.
  At first that applied to all four steps, which [stopped the majority](recovering-peer-crash-loop-stalls-majority.md) during a crash loop.
  In that form, a computing lab's reboot cost [15 s in the mesh model](../cost-of-correctness-fixes.md#new-epochs-in-the-mesh-model), or under 2 s with the gradient delay.
- **Test.** `test_a_retraction_that_no_member_has_heard_outlasts_a_restore_after_a_reboot`.
