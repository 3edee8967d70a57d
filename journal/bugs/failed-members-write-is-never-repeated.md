# Failed writes beside `data/` were never repeated

**Found by** independent testers, which were models. A search for the same mistake found the third symptom.

**Symptoms.**

- A disk was full for seconds while a founder added a member. `members.toml` stayed old, and after a later loss of `data/`
  the founder committed step 1 again.
- After a failed write of `approvals.json`, `amend --pending` omitted a change that the peer had acknowledged.
- One failed write of a fetched manifest ruled out its server until the next start.

**Cause.** The first two writes bypassed the queue that repeats failed writes, and only logged a warning. The manifest
download took a local error for a bad file.

**Fix.** The node submits both files to its disk queue, so no later vote or promise overtakes them. Heartbeats carry the
approvals that are durable, and only those count as an acknowledgement. A full disk frees space in `data/` only if that is
the same file system. Only an invalid manifest rules out a server. The peer's other writes beside `data/` are metrics and
the timeline, on which no promise depends, and the upgrade's approval, which its poll repeats.

**Cost.** A peer does not vote while it cannot write its directory. One more field in heartbeats.

**Tests.** `test_failed_write_is_repeated_before_any_vote`, `tests/mesh/test_manifest_download.py`; the simulator's
`write_failure`.
