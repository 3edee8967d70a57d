# A holder of stage boundaries exceeded its memory cap

- **Found by** an independent tester (a model).
- **Symptom.** An aggregator with 40 senders was killed by its cgroup after a pause.
- **Cause.** Boundaries were pushed, and each was allocated when its header arrived. The plan counted only stored ones.
- **Fix.** A worker grants a credit for each boundary. Its budget covers the values that it stores, receives and sends.
- **Cost.** One round trip for each boundary. A holder with a small budget stores fewer, and a sender that freezes with a credit keeps that memory until its link closes.
- **Test.** `test_a_paused_holder_is_sent_no_more_boundaries_than_its_budget_holds`.
