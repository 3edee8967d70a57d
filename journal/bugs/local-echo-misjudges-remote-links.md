# A local echo misjudged remote links

- **Found by** an independent tester (a model), in the fix for [slow links that were never found](slow-link-is-never-found.md).
  The last two rows were found while fixing the first two.

| Symptom | Cause | Fix |
|---|---|---|
| The only remote host, 150 ms away, stayed left out after its link had recovered. Commit ce3ffbc readmits it | Its round trip counted as transfer time, and was extrapolated to a step's traffic. A round also gave up on a prober whose answer took longer than a report interval | An empty probe precedes each echo, and its duration is subtracted. Rounds wait for a host with a verdict. After a backoff, an idle link is allowed TCP's slow start |
| Three slow remote hosts beside local workers got no verdict | A round probes two flows, so the third slow host was the reference | Every round has a local echo. It counts if the step would end sooner without all remote hosts, since it does not cross the peer's link |
| The last of four slow hosts beside a fast one got no verdict | A timed-out echo shows at most eight tasks' time of traffic | Consecutive timeouts add up their bytes and durations |
| A shaped link lost its verdict now and then, which cost a step of about 7 s | The shaper's burst exceeded a small model's echo | A success is repeated behind one step's weights before the verdict ends |

- **Failed attempt.** Subtracting the round trip alone did not readmit the host, because no round waited for its result.
- **Cost.** A recovered host returns one probe timeout later. Each success on an idle link sends it one window of weights.
  A link that is both distant and slow can lose its verdict wrongly, at intervals that double.
- **Not tested on real links:** slow start. The real runs had a proxy that adds the delay, and the simulator delays the echoes.
- **Tests.** `tests/pool/test_slow_hosts.py`.
