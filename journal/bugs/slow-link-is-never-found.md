# A slow link was never left out

- **Found by** an independent tester (a model), and in a run of 16 labs.
- **Symptom.** Steps of 0.2 s took 10 to 30 s again and again, beside idle workers, if the slow host was the only
  remote one, or if its link was very slow. An attempt behind a throttled aggregator was never moved.
- **Cause.** A verdict needed a faster echo from another remote host. A probe whose request waited behind weights was
  discarded. And a wait for weights never counted as a delay.
- **Fix.** A worker on the peer's host gives a second reference. A probe that does not
  reach a worker that keeps reporting counts as timed out. Without any verdict, an attempt that has waited long for
  weights moves to a spare that has them. If the cap holds only a window of weights, it moves to one that has finished an attempt promptly.
- **Cost.** A pool's remote hosts can all be left out if local workers end a step sooner without them.
- **Its own bugs** are in [local-echo-misjudges-remote-links.md](local-echo-misjudges-remote-links.md).
- **Test.** `tests/pool/test_slow_hosts.py`.
