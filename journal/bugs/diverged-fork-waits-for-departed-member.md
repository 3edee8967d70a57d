# A diverged fork waited for a departed member

- **Found by** an independent tester (a model).
- **Symptom:** with one computing lab and a gradient that was not finite, the peers never halted.
- **Cause:** a member whose key the fork refuses counted as a lab that could confirm the failure.
- **Fix:** absent members are not counted as computing labs.
- **Cost:** none.
- **Test:** `test_divergence_needs_no_confirmation_by_an_absent_member`.
