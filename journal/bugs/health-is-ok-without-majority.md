# `/health` succeeded without a majority

- **Found by** an independent tester (a model).
- **Symptom:** it returned 200 with "no majority" in its body.
- **Cause:** members that paused at `--until-step` counted as voters there, but not in the description of the wait.
- **Fix:** both use `has_steps_left`.
- **Cost:** none.
- **Test:** `test_peer_is_unhealthy_while_the_others_pause_at_their_last_step`.
