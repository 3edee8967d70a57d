# Predictable long answers made every healthy task an outlier

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** Once answers of 100 targets had a low loss beside answers of 4, the verifier repeated all 150 tasks of 50 steps, and a step took 2.5 times as long.
- **Cause.** [The fix for short answers](short-answer-hides-a-wrong-loss.md) scaled a term's tested norm by 25, but capped the norm that sets the limit.
- **Fix.** [Neither norm is scaled](long-answers-raise-the-outlier-limit.md). Long answers whose summed loss is over 16 times the median [are still audited](long-answers-make-healthy-tasks-outliers.md).
- **Cost.** That of unscaled norms, [measured on four corpora](long-answers-make-healthy-tasks-outliers.md).
- **Test.** `test_a_low_loss_of_the_long_answers_does_not_make_a_task_an_outlier_among_its_copies`.
