# `export` trusted whatever was at the run's paths

**Found by** independent testers (models). Each export exited with status 0.

| Symptom | Cause | Fix |
|---|---|---|
| After the corpus was prepared again, the export had the new tokenizer, and replaced the last right one | Nothing identified the tokenizer, and the corpus was not compared with the manifest | The first start records the tokenizer's digest in `provenance.json`. `export` compares that, and the corpus's sizes and ends |
| After a move, `export` took another run's tokenizer, and `verify --recompute` reported a false mismatch or recreated the old directory | Both used the locations of the last start | They use `run.toml`, `peer.toml` and the directory's own manifest |
| After an edit of the factory, two matrices were exported under each other's names | The layout came from the edited code | `export` compares the code with the fingerprint |
| While the corpus's server was down, the export had no tokenizer, and deleted the earlier export's | Any error was taken for a corpus without one | Only a pattern without matches is, and only if neither the provenance nor an earlier export shows a tokenizer |

- **Failed attempt.** The first fix treated all sources as one corpus. An independent tester (a model) deleted a
  dropped source: the export lost the added tokens of the intact ones, and a second export to one directory
  failed at the missing first source. Now each source is read separately, and an export whose tokenizer lacks the
  highest id in the manifest of an unreadable source is refused.
- **Failed attempt.** `fork` did not copy `provenance.json`. Another tester (a model) exported a replaced tokenizer
  from a fork, and a fork lost the stop tokens of a deleted base. It is now copied.
- **Cost.** One small file in a run's directory, outside `data/`, so no format changes. A stored run gets
  it at its next start; until then only its corpus is compared. An export after any edit of a custom
  model's code needs the original code.
- **Tests.** `tests/model/test_export_sources.py`, `test_tokenizer_variants.py`,
  `test_imported_module_is_compared_by_resumption_and_export`.
