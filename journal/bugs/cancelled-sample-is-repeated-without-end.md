# After a remote pilot left, the verifier repeated one sample without end

- **Found by** an independent tester (a model), in [an unreleased fix](peer-machine-confirms-itself-while-hosts-start.md).
- **Symptom.** The verifier repeated one task over 80 times in 15 s while no step was open, and the pool took no other sample.
- **Cause.** The sample was also an outlier of the peer's machine, so it waited for a remote worker and discarded the verifier's agreement. It kept that flag when other labs overtook its step.
- **Fix.** The end of an assignment ends that wait for all its audits.
- **Cost.** The wait itself remains. With outliers in every step, three labs made 37 to 39 steps in the 35 s after the pilot left, and 82 with the pilot.
- **Test.** `test_a_sample_that_waited_for_a_remote_worker_ends_after_its_step_is_cancelled`.
