# A diverged run never halted if the other members only voted

- **Found by** an independent tester (a model).
- **Symptom.** After a gradient that was not finite, all peers waited without end and reported that they were healthy.
- **Cause.** A halt needed failures from two labs whenever there were two members.
- **Fix.** Heartbeats say whether a lab is configured only to vote. If all other members are, one lab's failure halts
  the run, as for a lone member: two of its workers must agree, on different hosts if it has several. A member that
  is meant to compute, or has never been heard, is still awaited.
- **Cost.** In such a mesh, a fault of the only computing host halts the run. Nothing is lost, and a restart tries again.
- **Test.** `test_one_labs_failure_halts_the_run_only_if_no_other_lab_is_meant_to_compute`.
