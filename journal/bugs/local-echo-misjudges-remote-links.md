# A local echo misjudges remote links (open)

- **Found by** an independent tester (a model), in the fix for [slow links that were never found](slow-link-is-never-found.md).
- **Symptom:** the only remote host, 150 ms away, stayed left out after its link had recovered, and steps took 2.6 s
  instead of 1.35 s. Commit ce3ffbc readmits it. Also, three remote hosts that were all slow got no verdict.
- **Cause:** that fix compares the only remote host with a local echo, against which any distant link is slow, and one
  small echo's latency is extrapolated to a step's traffic. A round probes two flows, so a third slow host is the reference.
- **Why the fix stays:** without it, the same host made steps of 0.1 s take 19 s for as long as its link was slow.
- **Not tried yet:** subtracting the link's round trip from an echo. A slow link's queue also raises the round trip.
- **Tests:** `test_the_only_remote_host_returns_if_it_is_distant` and `test_three_slow_hosts_beside_local_workers_are_found`,
  which are expected to fail.
