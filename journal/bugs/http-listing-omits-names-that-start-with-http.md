# Patterns on HTTP servers omitted, added and reordered files

- **Found by:** An independent tester (a model).
- **Symptom:** Names that begin with "http" or contain an apostrophe were omitted, Apache's sort links
  matched `*`, and non-ASCII names sorted before ASCII ones.
- **Cause:** fsspec finds links with regular expressions, and does not resolve or decode them.
- **Fix:** `data/http_index.py` uses `html.parser` and `urljoin`. Patterns and the order use decoded names.
  If a stored manifest does not fit that listing, but has the sizes of fsspec's, the stream uses fsspec's;
  the first block of each moved file decides between orders of equal sizes. A new run refuses such a
  manifest.
- **Cost:** A lab whose HTTP names differ from the manifest's lists twice at a start. A lab that joins an
  affected run needs its manifest.bin. URLs that a page has only as text no longer match. The manifest's
  format is unchanged.
- **Test:** `test_http_index.py`.
