# The peer crashed when a running total began with partly delivered tasks

- **Found by** CI on a loaded machine, in `test_no_process_exceeds_the_smallest_cap_while_owners_die`. 4aa466f6 has it too.
- **Symptom.** After an aggregator and then workers were lost in one step, the peer ended with
  `InvariantError: a total of 115 lacks shards`. No wrong sum could result: the peer compares the shards of every complete chunk with
  its assignment's before it uses the chunk.
- **Cause.** A group delivered its first chunks and was dissolved, and its retries opened a running total. The peer's reducer marks a
  chunk as received from a new input if it already has all shards of that input. It did so once, for the total's first tasks. Further
  tasks then joined the total and stopped being inputs of their own. No input was pending for the marked chunks, so they completed
  without those tasks' shards.
- **Fix.** `Reducer.set_node` derives an input's pending chunks again whenever its shards grow. Only an open total grows, and it has sent
  nothing by then.
- **Cost.** One pass over the peer's incomplete chunks in each reconciliation that adds tasks to a total. It was not measured.
- **Tests.** `test_a_chunk_is_requested_from_an_input_that_gains_a_shard_which_the_chunk_lacks`,
  `test_a_total_that_opens_with_partly_delivered_retries_sends_all_chunks_of_later_tasks`.
- **On real processes.** A script killed a pilot's aggregator in the first round of each step, and both workers once the peer had
  received sums. Before the fix, the peer crashed in the third such step. After it, ten such steps committed and equalled the reference.
