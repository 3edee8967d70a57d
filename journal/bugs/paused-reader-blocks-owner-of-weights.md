# A suspended worker kept its healthy neighbor from computing

- **Found by** two independent testers (models).
- **Symptom.** No step committed until a suspended job on the host resumed: after a restart of the peer, or when the neighbor had to return to the older of two open steps.
- **Cause.** The suspended reader held a shared lock on the neighbor's weights, and the neighbor waited for the exclusive one without a timeout.
- **Fix.** After 5 s the owner claims the segment anyway, under a new claim number. A reader that finds another number discards its results and reports that, instead of corrupt weights. If its step is still open, the peer disconnects it without an accusation.
- **Rejected,** by reading. A new segment: the locked one's pages still count against the owner's cgroup, so it would exceed its cap. An exit of the owner: a job with `--worker-id` has no pilot that replaces it.
- **Cost.** Up to 5 s each time. A reader that resumes in the same open step ends, and its pilot or launcher replaces it.
- **Test.** `tests/pool/test_paused_readers.py`. Without the readers' check, it accuses the healthy host.
