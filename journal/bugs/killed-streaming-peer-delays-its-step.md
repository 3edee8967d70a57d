# A peer that is killed while it streams delays its step by over half

Open. In the timing simulation of eight labs, a kill 12 s into a step of 21.1 s makes it take 32.2 s. The test's limit is 31.6 s.

It took 30.0 s until the commit "Probe only slower labs, and distrust a pool's first timing". Before and after it, the shards move to four of
seven labs at 12.1 s, and the new epoch begins at 14.4 s. One of those four labs differs. Why that costs 2 s was not found.

Expiring the dead lab's hold 1.8 s sooner gives 31.9 s, so the wait for the hold is not the cause. Reverting that commit, and a lower
`REALLOCATION_SLACK`, were not tried. The second would send more gradients over slow links.
