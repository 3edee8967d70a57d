# An incomplete listing made `prepare` omit files

**Found by** an independent tester (a model). `prepare` exited with status 0.

| Symptom | Cause | Fix |
|---|---|---|
| After one 503 for a page of a Hub listing, or with two patterns, 40 or 70 of 100 documents | huggingface-hub 0 and 1 cache a listing page by page, and a retry or another thread took that for the whole directory | Calls that use the cache hold one lock, and a failure clears it |
| An HTTP index whose connection closed early gave 70 of 100 | Without a length or chunks, that looks like the page's end | Unless it has `</html>`, a second request must list the same files |

- **Cost.** Hub directories are listed one at a time. An index that is always cut at one point still passes.
- **Tests.** `test_failed_page_does_not_truncate_a_hub_listing`, which can fail only under those versions, as among
  the oldest dependencies; `test_index_without_a_length_is_not_cut_off_silently`.
