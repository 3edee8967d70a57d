# A distant peer never recovered while the others trained

- **Found by** independent testers (models).
- **Symptom:** 87 snapshot downloads in 90 s over a 300 ms link, and still `recovering`.
- **Cause:** a reply counts once the voter holds its step, but each was replaced by a later one first.
- **Fix:** the earlier reply stays while the later one is ahead. That equals the loss of the later message, which
  recovery tolerates.
- **Cost:** such a peer still lags for as long as the others outrun it, and votes once they need it.
- **Test:** `test_voter_recovers_although_every_reply_is_ahead_of_it`.
