# A pattern omitted a directory behind a dangling link

- **Found by** an independent tester (a model).
- **Symptom.** With `data/web` linked to an unmounted volume, `data/*/train.jsonl` silently gave half of the corpus.
- **Cause.** For a literal name, ENOENT from a dangling parent was taken for an absent child. Only a listing raised.
- **Fix.** For a new run, source or input, every parent that a pattern matches must resolve, whatever follows it.
- **Cost.** The parents are listed again, with one `stat` each.
- **Test.** `test_dangling_link_before_a_literal_name_is_an_error`.
