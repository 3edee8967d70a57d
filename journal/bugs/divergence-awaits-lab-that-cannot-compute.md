# A diverged run waited for the confirmation of a lab that cannot compute

- **Found by** an independent tester (a model).
- **Symptom.** The only computing lab found a gradient that is not finite. Another lab lacked a source's files, or the memory for an amended
  context length. No peer halted.
- **Cause.** `is_vote_only` came from peer.toml alone.
- **Fix.** A heartbeat also sets it while the pool has a `plan_error`, or after 10 s in which the corpus could not be read.
- **Cost.** If all other labs are in that state, one lab's faulty machines can halt a healthy run, as in any mesh with one computing lab. A
  restart continues it.
- **Test.** `tests/mesh/test_divergence.py`.
