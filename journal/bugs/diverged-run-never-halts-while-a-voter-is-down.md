# The only computing lab of a diverged run does not halt while a voter is down

- **Found by** a tester (a model) of the fix for a diverged run with one computing lab.
- **Symptom.** Lab a computes, and b and c only vote. a was restarted while c was down, and the gradient was not finite.
  b exited with status 2. a waited with "no majority", and printed neither the divergence nor the rescue commands.
- **Cause.** `Divergence.check_step` knew which members only vote from the heartbeats that this process had received.
  Neither `is_vote_only` nor the verdict was relayed or stored, so a awaited c's confirmation and b did not.
- **Fix.** The vote state stores which members only vote. Heartbeats relay the verdict, so a peer that has lost its
  disk, or knows an older configuration, halts with the others.
- **Cost.** One more field in the vote state, which earlier releases ignore. A member that gets workers while it is down
  counts as one that only votes until it is heard again.
- **Tests.** `test_a_restarted_only_computing_lab_halts_while_a_voter_is_down`,
  `test_all_running_peers_halt_after_a_restart_without_one_voter`.
