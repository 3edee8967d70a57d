# A verdict on one faulty host let a second confirm itself

- **Found by** an independent tester (a model).
- **Symptom.** Three hosts gave three results, and the outlying one was excluded. The healthy one left, and wrong steps committed at `audit_fraction = 1`.
- **Cause.** The verdict ended the need for another host for all parties of the mismatch, although two still differed. Among clones it erased their suspicions.
- **Fix.** That happens only if the remaining results agree, and at most one accused host is left. Clones keep their suspicions.
- **Cost.** Those hosts wait for a further one.
- **Test.** `test_a_verdict_on_one_of_three_results_leaves_the_other_two_in_dispute`.
