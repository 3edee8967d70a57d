# An echo that timed out ended a slow link's verdict

- **Found by** a tester (a model) as a lead, and reproduced in simulated time at 60 and 80 Mbit/s.
- **Symptom.** The verdict ended and returned a few seconds later, up to twice in 70 steps. Meanwhile the host got attempts and overdue audits, for which a step waited.
- **Cause.** A trial's echo was compared with another host's echo of the same round. The step's weights delayed that one 20 to 40 times, so even a timeout seemed to be within a quarter of its rate.
- **Fix.** Under a verdict, an echo that has timed out is compared with the best rate of the latest rounds.
- **Cost.** None measured.
- **Not reproduced** on real links of 12, 30 and 60 Mbit/s with a tiny model.
- **Test.** `test_an_echo_that_times_out_does_not_end_a_verdict_beside_a_loaded_reference`.
