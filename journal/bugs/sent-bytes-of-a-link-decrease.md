# A link's total of sent bytes decreased

- **Found by** an independent tester (a model).
- **Symptom.** After lost packets the total fell, even below 0. Prometheus takes that for a reset.
- **Cause.** The kernel's unacknowledged bytes include the overhead of TLS, and the count from which they are subtracted does not.
- **Fix.** A link keeps the maximum.
- **Cost.** None.
- **Test.** `test_acknowledged_bytes_of_a_link_never_decrease`.
