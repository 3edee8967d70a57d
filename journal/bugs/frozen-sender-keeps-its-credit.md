# A frozen sender kept its credit for a stage boundary

- **Found by** a review of [the credits](checkpoint-holder-exceeds-cap.md) (a model); it was a known issue with an expected failure.
- **Symptom.** The holder stored fewer checkpoints until the link's timeout of 60 s.
- **Cause.** A credit had no timeout.
- **Fix.** The holder closes a link that has a credit and has carried nothing, in either direction, for 5 s. Only withdrawing the credit would let
  the resumed sender exceed the holder's budget.
- **Cost.** That sender dials again. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), that was one more link after a pause of 7 or 20 s, and five steps
  took 53.8 s with and without the fix.
- **Test.** `test_paused_sender_keeps_no_credit_for_a_boundary_after_its_step`.
