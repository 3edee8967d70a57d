# The seed sweep passed with a protocol error, and named no seed

- **Found by** a model, in the summary of 500 seeds at 294389a.
- **Symptom:** "1 protocol errors, 0 violations". It was seed 1158.
- **Cause:** `corrupt_sum` had flipped a bit in a block's width. The reducer rightly rejected the malformed sum, and the
  pool ended the faulty worker. The product was not at fault, but the sweep would have passed any other protocol error too.
- **Fix:** the simulator records each corrupted payload, and a protocol error for any other message fails the seed.
- **The pool's sweep** still passed, with 16 protocol errors in 10,000 seeds. Each was the rejection of a sum that an injected flip had
  made malformed: 14 on receipt, and 2 in the sender's retained copy (seeds 269 and 794). Those payloads are recorded now, and any other
  protocol error fails a pool seed too.
- **Cost:** none.
- **Tests:** `tests/simulator/test_fault_coverage.py`.
