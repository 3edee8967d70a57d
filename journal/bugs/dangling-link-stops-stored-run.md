# A dangling link stopped a stored run

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](pattern-omits-directory-behind-dangling-link.md).
- **Symptom.** A run whose pattern had always matched a stale link could not resume.
- **Cause.** Every listing checked the links.
- **Fix.** The check is among those of a new run, source or input. A stored run's manifest detects a missing file.
- **Cost.** A new run, source or input expands the pattern's directories once more: [5 ms](../cost-of-correctness-fixes.md#single-operations) for 1,000 local directories.
- **Test.** `test_dangling_link_stops_only_a_new_run`.
