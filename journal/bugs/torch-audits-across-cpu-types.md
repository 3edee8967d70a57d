# With the torch engine, audits can exclude a healthy host of another CPU type (open)

- **Found by** an independent tester (a model).
- **Symptom.** In `"mixed"` precision, a host with AVX2 beside a peer with AVX-512 was excluded after 24 to 40 steps at `audit_fraction =
  1`. Chunks that the verdict ignores also began a dispute, which held the sums in 12 of 14 audited steps of a wider model.
- **Cause.** [The tolerance](../gradient-projections.md) was measured at step 1. With trained weights, the tester measured distances of 0.3
  to 0.4 in chunks with 2^-9 of the largest norm, and up to 1.4 in smaller ones. `Audit.compare_chunk` lacked the verdict's exemption of
  negligible chunks.
- **Fix.** Only of the disputes: `compare_chunk` has that exemption, which changes no verdict.
- **Rejected.** By reasoning, not by a run: a wider tolerance across CPU types, or one for the whole task. A halved, zeroed or permuted
  small chunk has a distance of 0.5 to 1.4 too, so a faulty host that is found now would pass. Only a repetition on the host's own CPU type
  separates the two. That needs the type in `Registration`, and either a second such host or a verifier that emulates it.
- **Cost.** None known.
- **Test.** `tests/pool/test_torch_audits.py`, where the exclusion is an expected failure.
