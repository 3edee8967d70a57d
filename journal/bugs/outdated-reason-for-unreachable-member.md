# An unreachable member had no reason, or that of its previous outage

- **Found by** an independent tester (a model).
- **Symptom.** A paused member was shown with "no connection yet", and at its second pause with an old dial error.
- **Cause.** The only source was the last failed dial, which was never cleared. A silent link that is still open has none.
- **Fix.** The state of an open link comes first, and a member that is reachable loses its earlier errors.
- **Cost.** None.
- **Test.** `test_stall_has_no_speed_and_names_the_present_outage`.
