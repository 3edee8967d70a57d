# A custom model with a large first stage took minutes to start

- **Found by** an independent tester (a model). No release has it.
- **Symptom:** with the stages [`LlamaModel`, head], 64M parameters and 151,936 ids, the peer used 390 s of CPU before step 1, instead of 79 s.
- **Cause:** the search for [a mask that bypasses a stage](mask-that-bypasses-a-stage-is-accepted.md) called the first stage with the whole vocabulary.
- **Fix:** it ends after the cost of 24 forward passes, as estimated from the parameter counts, so every machine reaches one verdict. It begins with the lowest and the highest ids.
  A first stage that is only an embedding, and keeps no varying tensor, still gets every id.
- **Open:** with an expensive scan, a bypass that only an id in the middle of the vocabulary shows.
- **Cost:** the tester's model now takes 95 s of CPU, in one run on a loaded machine.
- **Test:** `test_expensive_scan_covers_only_the_lowest_and_highest_ids`. Its middle id is expected to fail.
