# A peer that started during a slow command exited with status 2

- **Found by** an independent tester (a model).
- **Symptom:** `amend` held the directory's lock while each fsync took 5 s. A starting peer exited with "is in use by another burstmesh process".
- **Cause:** the peer waited 15 s for the lock, since it took a longer holder for another peer that was starting.
- **Fix:** it recognizes such a peer by `starting.sock`. For any other holder it logs a line, and waits 300 s, as a command does for a peer.
- **Cost:** beside a holder that has neither socket and never ends, the refusal takes 300 s instead of 15.
- **Test:** `test_starting_peer_waits_for_a_slow_command_but_not_for_a_slow_start`.
