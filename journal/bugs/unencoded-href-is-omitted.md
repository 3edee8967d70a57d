# A file with `#` or `?` in an unencoded link was omitted

- **Found by** an independent tester (a model).
- **Symptom:** on npm's `serve`, `prepare` omitted `C#.jsonl` and exited with status 0.
- **Cause:** the server does not encode its hrefs, so the rest of the name was parsed as a fragment or a query.
- **Fix:** these characters are encoded where the href repeats the link's text or the directory's path.
- **Cost:** none.
- **Test:** `test_index_variants_give_the_local_files`.
