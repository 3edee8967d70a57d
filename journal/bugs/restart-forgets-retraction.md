# A restart forgot a retraction that no member had heard

- **Found by** a tester (a model).
- **Symptom.** One of two labs excluded a host during a cut, retracted three steps, and restarted. When the link returned, it voted for that host's sums.
- **Cause.** Epochs are only in memory. For the same reason, the first accusation after a restart could name an epoch that the others already had.
- **Fix.** A peer that starts with any recorded accusation retracts the three steps after its committed one. It adds a random number to their epochs,
  and does so again if a member's first heartbeat has a higher one. Storing the epochs would not cover an old disk whose evidence returns from another lab.
- **First attempt.** It counted only current exclusions and suspicions, so a `readmit` before the restart lost the retraction again.
- **An old or empty disk** names the wrong steps, so the four after the committed step of each member's first heartbeat are retracted too.
- **Other retractions** record no accusation: those for the peer's own fault, a tie with another lab, or a cancelled outlier's audit. A simulated cut and restart
  lost one too. So `hosts.json` also lists the last four steps that the lab has retracted for any reason, and a start repeats those that are uncommitted.
  The other members do not store that list: a link that could carry it carries the epoch first. A peer that may have been restored [needs no list](restore-forgets-unheard-retraction.md).
- **Cost.** Those steps, if they are still open and [have a sum of the earlier process](recovering-peer-crash-loop-stalls-majority.md), are exchanged again without streaming, even for an old exclusion.
- **Test.** `tests/simulator/test_retraction.py`.
