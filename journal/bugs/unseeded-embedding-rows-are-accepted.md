# A custom model with a few unseeded embedding rows was accepted

- **Found by** an independent tester (a model).
- **Symptom.** A lone peer committed step 1 with a loss of 9.236, and `reference` with 9.118. Nothing was logged.
- **Cause.** The first start compared only the logits of one sequence between processes, and that sequence used none of those rows.
- **Fix.** In a new run, the two new processes also hash all initial parameters. The peer [compares its own with theirs](initial-weights-depend-on-earlier-calls.md).
  The error also names uninitialized memory (`torch.empty`), which has the same symptom.
- **Failed attempt.** Creating the weights twice in one process [broke ordinary factories](check-overwrites-a-pretrained-table.md).
- **Cost.** One hash of the weights in each of the two processes; not timed.
- **Test.** `test_factory_with_an_unseeded_embedding_row_is_refused`.
