# A recursive listing of the Hub omitted a directory

- **Found by** an independent tester (a model).
- **Symptom:** with huggingface-hub 0 or 1 and two patterns, `prepare` sometimes omitted `en.noclean` beside `en`, with status 0.
- **Cause:** if the root's listing is cached, that library fetches only the common prefix of the missing directories' names.
- **Fix:** a tree's listing first removes its root from the cache.
- **Cost:** each `**` pattern lists its tree again.
- **Test:** `test_tree_is_not_derived_from_the_listing_of_another_pattern`.
