# A lone member lost its amendments with the end of its log

- **Found by** an independent tester (a model).
- **Symptom:** the last three records were zeroed, and one had committed a list that was no longer the lab's approval. The steps
  were trained again without it, and got other checksums.
- **Cause:** a start kept the amendments only of intact records that it discarded. The vote for the last step was dropped,
  since that step was no longer the next.
- **Fix:** a start treats the step and amendments of a lone member's last vote as discarded. The vote state keeps that
  fingerprint after the commit too, since a restart writes it without the accepted record. `amend` and `fork` read it as well.
- **Failed attempt:** taking that fingerprint from the accepted record left it empty after a restart of commit ce3ffbc. It now
  comes from the committed state.
- **Cost:** one more element in the vote state, which earlier releases ignore.
- **Test:** `test_lost_end_of_the_log_keeps_its_amendments`.
