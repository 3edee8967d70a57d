# After a verdict against one of two hosts, the other confirmed itself although it was contradicted

- **Found by** an independent tester (a model), as a lead. A simulated pool confirmed it.
- **Symptom.** A pool's only two hosts differed, so both were suspect. The one that was right was then excluded for another fault, such as a corrupt sum. The other confirmed itself, and its wrong sums were delivered.
- **Cause.** Every verdict counted as the explanation of that host's mismatches.
- **Fix.** Only a verdict that decides a mismatch frees the other party from needing another host.
- **Cost.** If one faulty host first differs and is then excluded for another fault, the healthy one waits until another host joins or an operator readmits it.
- **Test.** `tests/pool/test_two_faulty_hosts.py`.
