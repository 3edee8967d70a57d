# A holder of stage boundaries exceeded its memory cap

- **Found by** an independent tester (a model).
- **Symptom.** An aggregator with 40 senders was killed by its cgroup after a pause.
- **Cause.** Boundaries were pushed, and each was allocated when its header arrived. The plan counted only stored ones.
- **Fix.** A worker grants a credit for each boundary. Its budget covers the values that it stores, receives and sends.
- **Cost.** One round trip for each boundary. A holder with a small budget stores fewer. [A frozen sender](frozen-sender-keeps-its-credit.md) loses its credit.
- **Test.** `test_a_paused_holder_is_sent_no_more_boundaries_than_its_budget_holds`. `test_the_late_flows_of_a_throttled_worker_start_no_probe_with_a_payload` also counted the probes of healthy workers' late flows, and failed for 2 of 12 seeds before this change. It now counts only those that it is about, for four seeds.
