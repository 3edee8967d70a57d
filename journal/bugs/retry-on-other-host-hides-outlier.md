# An outlier committed if another host computed its last chunks

- **Found by** an independent tester (a model).
- **Symptom.** A worker computed a gradient 1,000 times too large, and died after its first sums had reached the peer. The step committed without an audit.
- **Cause.** The task's norm counted for the retry's healthy host too. Two hosts then exceeded the previous step, which passes for a real spike.
- **Fix.** Only shards that one machine has computed alone are evidence of a spike, or a reference against which a host is convicted.
- **Cost.** A real spike is audited if fewer than two hosts have such a shard.
- **Test.** `test_a_host_that_completes_an_outlier_is_no_evidence_of_a_real_spike`.
