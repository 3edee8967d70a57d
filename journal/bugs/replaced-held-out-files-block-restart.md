# A peer needed files that no step would read again

- **Found by:** An independent tester (a model).
- **Symptom:** Once the first held-out files, which an amendment had replaced, were deleted, every start
  ended with status 2. A dropped first source had the same effect.
- **Cause:** `Corpus` opened all of the run's first splits.
- **Fix:** A split that no step after the committed one uses may fail to open. A later read of it is an
  outage.
- **Failed attempt:** The first fix trusted the directory's own log. An independent tester (a model) showed that a
  peer that was down during the drop could not start. A peer with other members now also counts later amendments
  in its log, its run.toml and its approval. If they are not yet in effect, it reports the files as an outage.
- **Cost:** A directory without a committed step, such as a wiped one, cannot know the mesh's step. It
  starts without files that its run.toml drops at any step, and reports them when a step reads them.
- **Test:** `test_dropped_splits.py`.
