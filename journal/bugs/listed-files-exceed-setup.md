# A long list of data files ended the peer when a worker connected

- **Found by** an independent tester (a model).
- **Symptom.** With over 16 MiB of paths in `data.files`, every start ended with an `InvariantError`.
- **Cause.** `Setup` carried the whole run config, although workers read no data.
- **Fix.** It omits `data` and `evaluation`. Each attempt already gets its held-out count with its tokens.
- **Cost.** None.
- **Test.** `test_a_worker_joins_a_run_whose_file_lists_exceed_the_limit_on_a_message`.
