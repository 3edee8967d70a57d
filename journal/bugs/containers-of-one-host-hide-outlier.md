# Two containers of one faulty host passed for a real spike

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** If they computed a whole assignment, gradients of 30 times the previous norm were delivered without an audit.
- **Cause.** `find_outliers` counted machines, and each container is one.
- **Fix.** It counts failure domains.
- **Cost.** A pool of containers or clones with one boot id audits a real spike, as a pool of one machine does.
- **Test.** `test_two_containers_of_a_faulty_host_are_no_evidence_of_a_real_spike`.
