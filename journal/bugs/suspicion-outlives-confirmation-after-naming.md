# A suspicion never ended once its host had got BURSTMESH_HOST

- **Found by** an independent tester (a model).
- **Symptom.** A repaired host got a given name without a reboot. It stayed suspect after its confirmation, and the pool stalled when it was alone.
- **Cause.** A suspicion applied by boot id, but ended only by failure domain or name.
- **Fix.** `is_same_host` and `is_related` in `pool/domains.py` decide both. A confirmation ends the suspicions of the same host, and deactivates those of absent related ones.
- **Cost.** None.
- **Test.** `test_a_suspicion_ends_when_the_host_is_confirmed_under_a_given_name`.
