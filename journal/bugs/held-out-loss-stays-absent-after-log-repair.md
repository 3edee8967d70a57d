# `status` had no held-out loss after a repair of the log

- **Found by** the load driver's checker, which an independent tester (a model) wrote, with 16 peers.
- **Symptom:** a peer that started with that record corrupt showed none until the next evaluation, although it had fetched the record.
- **Cause:** the monitor read the record only at its start.
- **Fix:** it reads an absent record again for each status. While the record is lost, the value stays absent.
- **Cost:** none.
- **Test:** `test_held_out_loss_returns_with_the_repair_of_its_record`.
