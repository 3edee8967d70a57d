# A lagging peer could postpone a loss halt without end

- **Found by** a tester (a model) as a lead, and reproduced by a unit test.
- **Symptom.** Peers with a diverged loss kept waiting for a member that fetched the same items again and again.
- **Cause.** Any fetched item restarted the 300 s for which a lagging member is awaited, also after a restart of its peer.
- **Fix.** Heartbeats count the distinct items since the last commit, and only a new maximum is progress.
- **Cost.** A member that restarts during a download misses the halt if it needs over 300 s to get as far again.
- **Test.** `test_a_member_that_keeps_restarting_its_fetch_is_awaited_for_a_bounded_time`.
