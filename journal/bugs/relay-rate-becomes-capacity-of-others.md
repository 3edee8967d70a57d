# A slow relay's rate was reported as the capacity of the labs behind it

- **Found by** an independent tester (a model).
- **Symptom.** 9 to 19 Mbit/s for unlimited links behind a relay of 20 Mbit/s, and busy shares from those rates.
- **Cause.** A lab with one direct link cannot tell which end is full.
- **Fix.** `status` and the step metrics omit such a lab's capacity if its relay has measured one in the opposite direction. Plans
  still use the rate, which is what that lab achieves.
- **Cost.** A lab behind a full relay has no reported capacity even if its own link is slower still.
- **Test.** `test_full_relay_gives_no_capacity_to_the_labs_behind_it`.
