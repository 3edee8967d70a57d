# Three differing results confirmed a wrong sum (partly open)

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With the torch engine at `audit_fraction = 1`, each process of the peer's machine miscomputed in another way. 19 of 20 steps were wrong, and no host became suspect.
- **Cause.** Three differing results of one CPU type counted as a sign of a model that is not deterministic, so the tolerance between CPU types applied.
- **Fix.** That applies only to a custom model. A built-in one is repeated until two results have equal bits, as with the native engine.
- **Open.** For a custom model, varying small errors look like its own noise. Without the tolerance, a model with random low bits is repeated without end.
- **Cost.** The step waits for as long as such a fault lasts and no two healthy machines agree.
- **Test.** `test_three_differing_results_of_a_built_in_model_confirm_no_wrong_sum`. `test_three_differing_results_of_a_custom_model_confirm_nothing` is expected to fail.
