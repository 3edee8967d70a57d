# A changed weight ended a healthy run as diverged

- **Found by** an independent tester (a model).
- **Symptom.** One flipped exponent bit in the shared weights made both attempts on a host fail, and the lone peer exited.
- **Cause.** Only sums and boundaries caused a check of the weights, and the attempts failed before their first.
- **Fix.** A worker hashes the weights before it reports a failure.
- **Cost.** One hash of the weights for each failure.
- **Test.** `test_range_errors_from_changed_weights_are_no_divergence`.
