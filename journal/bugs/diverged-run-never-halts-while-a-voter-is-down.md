# The only computing lab of a diverged run does not halt while a voter is down

- **Found by** a tester (a model) of the fix for a diverged run with one computing lab.
- **Symptom.** Lab a computes, and b and c only vote. a was restarted while c was down, and the gradient was not finite.
  b exited with status 2. a waited with "no majority", and printed neither the divergence nor the rescue commands.
- **Cause.** `Divergence.check_step` knows which members only vote from the heartbeats that this process has received.
  Neither `is_vote_only` nor the verdict is relayed or stored, so a awaits c's confirmation and b does not.
- **Status.** Open, and no fix was attempted for lack of time. Heartbeats would have to relay the verdict.
- **Test.** `test_a_restarted_only_computing_lab_halts_while_a_voter_is_down`, expected to fail.
