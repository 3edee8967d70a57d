# Shards that two labs delivered counted as useful in both

- **Found by** our own reading of the accounting.
- **Symptom:** the useful share of core time was too high in a step whose shards were repeated on another lab.
- **Cause:** a pool counts every sum that it delivers, and does not learn which the chunks' owners have used.
- **Fix:** heartbeats also carry the number of delivered shards. What exceeds the step's shards counts as repeated, in the
  labs that the plan does not credit with them.
- **Rejected, on paper:** scaling by the plan's credited shards alone. The plan credits the last lab, also if the first one
  finished first, so both would then count as repeated.
- **The first attempt was incomplete:** a tester showed that a lab with a late link is missing from the step's last plan.
  What such a lab delivers now counts as repeated, unless it is the previous step's time, reported late.
- **Retractions,** found by a model's reading: a pool that delivered a step's shards again counted both deliveries. It now counts a shard
  once for each step.
- **If the new plan gave a lab fewer shards** than it had delivered, the difference still counted as useful. A heartbeat's total names no step, so such shards looked like another step's
  that arrive early or late. Heartbeats now also carry the count of each recent step, and what exceeds the lab's assignment in the last plan is repeated.
- **Cost:** one number in a heartbeat, and a pair for each of about three steps.
- **Tests:** `test_shards_that_two_labs_deliver_are_useful_once`, `test_shards_that_are_delivered_again_for_their_step_are_useful_once`, `test_retracted_shards_that_move_to_another_lab_are_useful_once`.
