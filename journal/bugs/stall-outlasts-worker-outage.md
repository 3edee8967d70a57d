# After an outage of all pools, a step waited for a multiple of the outage

- **Found by** an independent tester (a model).
- **Symptom.** Outages of 25, 50 and 100 s were followed by stalls of 30, 97 and 246 s, although one lab had idle workers.
- **Cause.** The time without workers counted as that lab's overrun. The leader waited for a quarter of the inflated
  estimate before it repeated the others' shards, and began that wait again whenever the pool was briefly empty.
- **Fix.** An assignment's clock stops while the lab has no workers or cannot read its corpus. The wait for a lab
  without workers is at most 10 s, and a gap in another pool does not restart it.
- **Cost.** A pool that is often empty no longer looks slow for that, so its shards are repeated more often.
- **Test.** `test_the_stall_after_an_outage_of_all_pools_does_not_grow_with_the_outage`, and the simulator's `pool_outage`.
- **Replaced tests.** Two tests of `test_slow_labs.py` forbade any repeat under unbounded noise, which they drew from the
  generator that every message uses. Unrelated changes reshuffled it, until a lab drew 2.7 times another's time and was
  rightly repeated. The noise now has its own generator. Seed 0 then draws 31 s for one lab in step 1, beside 15 s for two others.
  The leader repeats it 14 s after those have finished, as at commit ce3ffbc. It cannot know that the lab needs only 2.5 s more, since a hung pool
  may report the same. Any finite timeout does so for some draw, here for 3 of 40 seeds. The tests require exactly that repeat, at a cost below 2% of the step, and no other.
