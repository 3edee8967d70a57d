# A paused verifier was not replaced while workers finished its audits

- **Found by** an independent tester (a model), as a lead of a load run. The pool simulator shows it.
- **Symptom.** With a paused verifier, a lab committed 2 steps in 100 s. Each audit waited for it, until a worker took that audit over.
- **Cause.** Each new audit restarted the verifier's timeout of 60 s, so shorter audits kept it for good. In three of 42 simulated pools, that lasted for all 500 s.
- **Fix.** A new audit restarts the timeout only if the verifier has reported since the previous one began. Those three pools now replace it within 100 s.
- **Limit.** A verifier that reports but computes nothing is still replaced only once an audit lasts 60 s, since a slow one looks the same.
- **Cost.** No work is added. A launch that takes over 60 s is now repeated, with twice the timeout, also if its audit has changed.
- **Test.** `test_a_paused_verifier_is_replaced_although_workers_finish_its_audits`.
