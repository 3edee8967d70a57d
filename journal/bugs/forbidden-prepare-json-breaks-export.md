# Status 403 for `prepare.json` broke a stored run's export

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](forbidden-mask-counts-as-absent.md).
- **Symptom.** `export` needed `--eos-token`, and `manifest` failed.
- **Cause.** The rule for a forbidden mask applied to every optional file.
- **Fix.** A forbidden JSON file counts as absent, as in 4aa466f6. It only describes the tokens, and a copy may lack it.
- **Cost.** From the diff, not timed: none. A forbidden JSON file no longer causes the request for an absent name.
- **Test.** `test_forbidden_prepare_state_counts_as_absent`.
