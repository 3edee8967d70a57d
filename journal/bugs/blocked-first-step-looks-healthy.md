# A blocked first step looked healthy

- **Found by** an independent tester (a model).
- **Symptom:** the labs of a fork approved three different lists, and all reported `training` and "healthy". After any long stall, the next one was hidden for three times as long. A wait for a majority also counted as the latency of the exchange.
- **Cause:** without a measured step there was no timeout, and otherwise the last step's duration set it.
- **Fix:** a first step that waits for the disk, the corpus, a disputed digest or a fork's amendments is stalled after 10 s. The shorter of the last two steps counts. A step that waited for a majority has no latency.
- **Limits:** a first step with another cause can still take any time.
- **Cost:** after steps become over three times longer, two of them end as `stalled` instead of one.
- **Tests:** `test_first_step_is_stalled_only_by_a_cause_that_needs_an_operator`, `test_previous_stall_does_not_hide_the_next_one`, `test_step_that_waited_for_a_majority_has_no_latency`.
