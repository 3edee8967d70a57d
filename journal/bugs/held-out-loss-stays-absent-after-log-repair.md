# `status` had no held-out loss after a repair of the log

- **Found by** the load driver's checker, which an independent tester (a model) wrote, with 16 peers.
- **Symptom:** a peer that started with that record corrupt showed none until the next evaluation, although it had fetched the record.
- **Cause:** the monitor read the record only at its start.
- **Fix:** it reads an absent record again for each status. While the record is lost, the value stays absent.
- **Failed attempt:** the first fix also searched for that step again. Another tester measured 0.16 s for each status at step 50,000,
  between an amendment that adds evaluation and its first result.
- **Cost:** none.
- **Tests:** `tests/monitoring/test_lost_evaluation.py`.
