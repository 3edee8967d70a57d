# A wiped founder confirmed a withdrawal as a majority of one

- **Found by** an independent tester (a model).
- **Symptom:** a mesh had grown from one member, which then lost `data/` and reached nobody. Its `amend --withdraw` of a
  committed amendment succeeded.
- **Cause:** the command counted the members of the peer's step, although `members.toml` named a later change. `upgrade` had the
  same count.
- **Fix:** both use `PeerStatus.reaches_majority`, which is false while the peer lacks a known change of members.
- **Cost:** such a withdrawal waits for the peer to catch up, or fails after 120 s. It is saved either way.
- **Test:** `test_founder_that_lacks_the_change_of_members_confirms_no_withdrawal`.
